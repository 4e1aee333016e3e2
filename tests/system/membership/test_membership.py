"""Nodes are added, drained, moved and removed while the beam is on."""

import http.client
import json
import os
import signal
from contextlib import closing
from dataclasses import replace

import device_halls
import expect
import pytest
from device_halls import SERVERS
from halls import need_privileges

from membership.test_maintenance import await_trains, finish, stop
from trainline_check.rig.disks import filled, small_disk
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for

COUNTS = {"builder": "builders", "storage": "storage", "control": "control"}


def edit(rig, hall, **changes):
    hall.spec = replace(hall.spec, **changes)
    hall.spec.write(hall.cli.config, rig.base_port)


def add(rig, hall, role):
    """As an operator would: one more in the file, and `up`."""
    count = getattr(hall.spec, COUNTS[role])
    node = f"{role}-{count}"
    hosts = hall.spec.hosts and {**hall.spec.hosts, node: HOME}
    edit(rig, hall, hosts=hosts, **{COUNTS[role]: count + 1})
    hall.revive(node)
    return node


def drain_and_destroy(hall, node):
    assert hall.cli("drain", node).one() == {"node": node, "drained": True}
    kill(hall, node)
    hall.wipe(node)


def kill(hall, node):
    os.killpg(hall.pids[node], signal.SIGKILL)
    wait_for(f"{node} to end", lambda: hall.cli.status()[node]["state"] == "down")


def figure(hall, node, name):
    return hall.cli.status()[node][name]


def etcd_members(hall):
    port = figure(hall, "control-0", "ports")[2]
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=5)) as etcd:
        etcd.request("POST", "/v3/cluster/member/list", "{}")
        return json.load(etcd.getresponse())["members"]


def test_added_nodes_take_their_share_of_the_run(rig):
    hall = rig.start(apart=["frontend-0"])
    run = hall.record()
    await_trains(run)
    builder, storage, _ = (add(rig, hall, role) for role in COUNTS)
    await_trains(run, 8 * hall.spec.builders)
    assert figure(hall, builder, "accepted_trains") >= 4
    assert figure(hall, storage, "written_bytes") > 0
    assert not expect.warnings(hall)
    finish(hall, run)
    # Only with the new node's parity can the run be read without an old node.
    kill(hall, "storage-0")
    expect.reads_back(hall, run)


def test_a_drained_builder_gets_no_train_until_the_drain_is_cancelled(rig):
    hall = rig.start()
    run = hall.record()
    await_trains(run)
    hall.cli("drain", "builder-1").ok()
    stop(hall, "builder-1")
    hall.revive("builder-1")
    await_trains(run, 15)
    assert figure(hall, "builder-1", "drained")
    assert figure(hall, "builder-1", "accepted_trains") == 0
    hall.cli("drain", "builder-1", "--cancel").ok()
    wait_for("it to build again", lambda: figure(hall, "builder-1", "accepted_trains"))
    finish(hall, run)


def test_runs_keep_their_redundancy_when_a_drained_storage_node_is_destroyed(rig):
    hall = rig.start(apart=["frontend-0"])
    old = hall.record(seconds=3)
    old.wait()
    run = hall.record()
    await_trains(run, 24)
    drain_and_destroy(hall, "storage-1")
    # At once, so that no repair can have made up for a drain that ended early.
    kill(hall, "storage-2")
    await_trains(run)
    hall.cli("run", "stop").ok()
    for recording in (old, run):
        expect.reads_back(hall, recording)
        expect.complete(recording)


def test_both_storage_nodes_of_a_mirror_are_replaced_by_new_ones(rig):
    hall = rig.start(rig.spec(storage=2))
    run = hall.record()
    await_trains(run, 20)
    refusal = hall.cli("drain", "storage-0")
    assert refusal.code == 3 and "add one first" in refusal.err
    for old in ("storage-0", "storage-1"):
        add(rig, hall, "storage")
        drain_and_destroy(hall, old)
    finish(hall, run, without=["storage-0", "storage-1"])


def test_a_storage_node_is_not_drained_onto_a_full_disk(rig):
    need_privileges()
    disk = rig.folder / "hall/data/storage-0"
    rig.stack.enter_context(small_disk(disk, 200 << 20))
    hall = rig.start()
    with filled(disk):
        wait_for("it to notice", lambda: figure(hall, "storage-0", "free_bytes") == 0)
        refusal = hall.cli("drain", "storage-1")
        assert refusal.code == 3 and "not enough room" in refusal.err
    assert not figure(hall, "storage-1", "draining")


def test_new_control_nodes_carry_the_run_and_the_devices_alone(rig):
    hall = rig.start(device_halls.spec(rig, device_halls.counters(3, 30)))
    hall.await_up(SERVERS)
    run = hall.record()
    add(rig, hall, "control")
    add(rig, hall, "control")
    for old in ("control-0", "control-1"):
        await_trains(run)
        drain_and_destroy(hall, old)
    # Two of five would have no quorum, had the drained members not left.
    kill(hall, "control-2")
    await_trains(run, 20)
    for index in range(3):
        hall.cli("set", f"LOAD/{index}", "setpoint", 7).ok()
    finish(hall, run)


def test_a_drained_control_node_votes_again_when_the_drain_is_cancelled(rig):
    hall = rig.start()
    run = hall.record()
    node = hall.leader()
    other = next(name for name in hall.spec.nodes("control") if name != node)
    hall.cli("drain", node).ok()
    assert hall.cli("drain", other).code == 3
    stop(hall, node)
    hall.revive(node)
    assert figure(hall, node, "drained")
    hall.cli("drain", node, "--cancel").ok()
    wait_for("it to rejoin", lambda: not figure(hall, node, "drained"))
    hall.await_up([node])
    kill(hall, other)
    await_trains(run, 20)
    finish(hall, run)


@pytest.mark.parametrize("node", ["builder-1", "storage-1", "control-1"])
def test_a_node_moves_to_another_host(rig, node):
    hall = rig.start(apart=[node])
    run = hall.record()
    await_trains(run, 20)
    drain_and_destroy(hall, node)
    hall.wrappers = {}
    edit(rig, hall, hosts={**hall.spec.hosts, node: HOME})
    hall.revive(node)
    if node == "control-1":
        kill(hall, "control-0")
    else:
        work = "accepted_trains" if node == "builder-1" else "written_bytes"
        wait_for("it to get work", lambda: figure(hall, node, work))
    await_trains(run, 20)
    assert not [text for text in expect.warnings(hall) if "reload" in text]
    finish(hall, run)


def test_nodes_leave_the_configuration_only_when_drained_or_down(rig):
    hall = rig.start(rig.spec(control=5))
    run = hall.record()
    await_trains(run, 20)
    full = hall.spec
    fewer = {"builders": full.builders - 1, "storage": full.storage - 1, "control": 3}
    builder, storage = full.nodes("builder")[-1], full.nodes("storage")[-1]
    edit(rig, hall, **fewer)
    expect.warning(hall, "trainline reload")
    refusal = hall.cli("reload")
    assert refusal.code == 3 and storage in refusal.err

    edit(rig, hall, **vars(full))
    for node in (builder, storage):
        hall.cli("drain", node).ok()
    for node in ("control-3", "control-4"):
        kill(hall, node)
    edit(rig, hall, **fewer)
    assert sorted(hall.cli("reload").one()["reloaded"]) == sorted(hall.spec.nodes())
    for node in (builder, storage):
        stop(hall, node)
    wait_for("the dead members to go", lambda: len(etcd_members(hall)) == 3)
    kill(hall, "control-1")
    await_trains(run, 20)
    finish(hall, run)


def test_reload_names_the_nodes_that_have_another_file_or_cannot_use_theirs(rig):
    hall = rig.start(dark=False)
    copy = hall.folder / "other.toml"
    replace(hall.spec, builders=hall.spec.builders + 1).write(copy, rig.base_port)
    own, hall.cli.config = hall.cli.config, copy
    stale = hall.cli("reload")
    assert stale.code == 1 and "copy this one" in stale.err
    own.write_text("[hall]\nbuilder = 5\n")
    broken = hall.cli("reload")
    assert broken.code == 1 and "hall.builder: unknown key" in broken.err
    expect.flawless(hall, hall.record(seconds=1))
