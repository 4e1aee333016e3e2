"""Whatever the control nodes' disks and addresses, a hall has one catalog, and it is its own."""

import json
import shutil
import time
import urllib.request
from dataclasses import replace

from halls import need_privileges

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

CONTROL = ["control-0", "control-1", "control-2"]


def start(rig, **changes):
    hall = rig.start(rig.spec(modules=1, builders=2, **changes), dark=False)
    hall.cli("run", "start", "--trains", 1, "--wait", "--sample", "lysozyme").ok()
    return hall


def members(base_port, node):
    """As this node's etcd lists them, by peer port. Empty if it is not running."""
    port = base_port + 3 + 10 * int(node[-1])
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://127.0.0.1:{port}/members", timeout=5) as answer:
            return {int(it["peerURLs"][0].rpartition(":")[2]): it["id"] for it in json.load(answer)}
    except OSError:
        return {}


def await_one_cluster(base_port):
    def agree():
        first, *others = (members(base_port, node) for node in CONTROL)
        ports = {base_port + 3 + 10 * index for index in range(len(CONTROL))}
        return set(first) == ports and all(other == first for other in others)

    wait_for("one cluster of the three control nodes", agree, 90)


def samples(hall):
    answer = wait_for("the list of runs", lambda: hall.cli("run", "list").out, 90)
    return [json.loads(line)["sample"] for line in answer.splitlines()]


def lose_two_disks_and_mark_the_third(hall):
    hall.kill_everything()
    for node in CONTROL[1:]:
        hall.wipe(node)
    (hall.folders["control-0"] / "etcd/sole-survivor").touch()


def test_a_sole_survivor_that_comes_late_joins_the_others(rig):
    hall = start(rig)
    lose_two_disks_and_mark_the_third(hall)
    hall.revive(*hall.spec.nodes()[1:])
    hall.revive("control-0")
    await_one_cluster(rig.base_port)
    assert samples(hall) == ["lysozyme"]
    assert not (hall.folders["control-0"] / "etcd/sole-survivor").exists()


def test_a_sole_survivor_gives_way_to_a_cluster_that_was_founded_during_its_pause(rig):
    hall = start(rig)
    lose_two_disks_and_mark_the_third(hall)
    hall.revive("control-0")
    with faults.paused(hall, "control-0"):
        hall.launch(*hall.spec.nodes()[1:])
        hall.await_up(CONTROL[1:])
    await_one_cluster(rig.base_port)
    assert samples(hall) == ["lysozyme"]


def test_control_nodes_that_were_dropped_while_the_hall_was_down_lose_their_votes(rig):
    hall = start(rig, control=4)
    hall.cli("down").ok()
    hall.spec = replace(hall.spec, control=3)
    hall.spec.write(hall.cli.config, rig.base_port)
    hall.start()
    await_one_cluster(rig.base_port)


def test_a_drained_control_node_does_not_keep_the_last_one_from_carrying_on(rig):
    hall = start(rig)
    hall.cli("drain", "control-2").ok()
    faults.kill(hall, "control-1")
    hall.wipe("control-1")
    hall.launch("control-1")
    hall.await_up(["control-1"])
    assert samples(hall) == ["lysozyme"]


def test_a_drained_control_node_does_not_join_again_as_it_starts(rig):
    hall = start(rig)
    hall.cli("drain", "control-2").ok()
    log = hall.folders["control-2"] / "node.log"
    starts = log.read_text().count("etcd: starting")
    for _ in range(10):
        faults.kill(hall, "control-2")
        hall.revive("control-2")
    assert log.read_text().count("etcd: starting") == starts > 0


def test_a_changed_bit_in_etcds_store_is_not_believed(rig):
    hall = start(rig, control=1, hall_keys={"redundancy": False})
    store = hall.folders["control-0"] / "etcd/member/snap/db"
    hall.cli("run", "edit", 1, "--comment", "a later entry").ok()
    wait_for("etcd's store to have the run", lambda: b"a later entry" in store.read_bytes())
    hall.cli("down").ok()
    store.write_bytes(store.read_bytes().replace(b"lysozyme", b"mysozyme"))
    hall.start()
    assert samples(hall) == ["lysozyme"]


def test_a_copy_of_a_hall_does_not_call_the_addresses_of_the_original(rig):
    need_privileges()  # For a second block of ports.
    hall = start(rig)
    hall.kill_everything()
    copy = rig.configure(hall.spec, folder="copy")
    copy.spec.write(copy.cli.config, rig.base_port + 2000)
    shutil.copytree(hall.folder / "data", copy.folder / "data")
    copy.launch(*CONTROL)

    def all_ask_for_a_survivor():
        status = copy.cli.status()
        return all("sole-survivor" in str(status[node]["warnings"]) for node in CONTROL)

    wait_for("the copy to wait for its operator", all_ask_for_a_survivor, 60)
    until = time.monotonic() + 3
    while time.monotonic() < until:
        assert not any(members(rig.base_port + 2000, node) for node in CONTROL)
        time.sleep(0.1)
