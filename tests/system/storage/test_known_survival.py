"""Open bugs of declared protection. See docs/known-issues.md."""

import subprocess
from contextlib import ExitStack

import pytest
from catalog.small_halls import happens
from membership.test_maintenance import await_trains
from membership.test_membership import edit

from storage.test_declared_survival import SOON, declared, destroy, losses_survived
from storage.test_survival import light, on, recorded
from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import sleep_until, wait_for


class BrokenPromiseError(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


def require(holds, text):
    if not holds:
        raise BrokenPromiseError(text)


@known("the verdicts' layouts are believed until their range is sealed")
def test_no_loss_is_claimed_while_a_wiped_node_lacks_its_pieces_of_the_open_range(rig):
    hall = rig.start(light(rig, storage=4, trains_per_file=4096), dark=False)
    run = hall.record()
    await_trains(run, 10)
    saved = max(run.history.heard())
    destroy(hall, "storage-1")
    hall.revive("storage-1")
    if happens(lambda: losses_survived(hall, "node") == 1, 15):
        faults.kill(hall, "storage-2")
        fetch = hall.cli("fetch", run.run, rig.folder / "fetched", "--trains", f":{saved}")
        require(fetch.code == 0, fetch.text)


@known("a moving range's former arrangement is believed, though one of its nodes is back empty")
def test_no_loss_is_claimed_while_a_wiped_node_lacks_its_share_of_a_moving_range(rig):
    spec = light(rig, frames=44, storage=4, trains_per_file=256, extra_toml=SOON)
    nodes, disks = spec.nodes("storage"), SlowDisks(rig.folder)
    hall = rig.start(spec, dark=False, wrappers={node: disks.wrapper(node) for node in nodes})
    run = recorded(hall, 50)
    with ExitStack() as slow:
        for node in nodes:
            slow.enter_context(disks.capped(node, 100e3))
        sleep_until(destroy(hall, "storage-1") + 4)
        hall.revive("storage-1")
        if not happens(lambda: losses_survived(hall, "node") == 1, 10):
            return
        faults.kill(hall, "storage-2")
    fetch = hall.cli("fetch", run.run, rig.folder / "fetched")
    require(fetch.code == 0, fetch.text)


@known("an aim that does not cover a run's floor is ignored")
def test_a_run_that_survives_two_machines_is_raised_to_a_rack(rig):
    keys = declared("survive", 2, "machine")
    hall = rig.start(light(rig, hall_keys=keys, **on(*range(6))), dark=False)
    recorded(hall, 5)
    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[:3]}\nb = {hosts[3:]}\n"
    edit(rig, hall, hall_keys=declared("survive", 1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    require(happens(lambda: losses_survived(hall, "rack") == 1, 10), "it survives no rack")


@known("only aims of machines and racks refuse a drain")
def test_a_drain_that_leaves_too_few_nodes_for_the_aim_is_refused(rig):
    hall = rig.start(light(rig, storage=3, hall_keys=declared("survive", 2, "node")), dark=False)
    recorded(hall, 5)
    with subprocess.Popen(hall.cli.argv("drain", "storage-2")) as drain:
        has_ended = happens(lambda: drain.poll() is not None, 10)
        drain.kill()
    require(has_ended, "it neither ends nor is refused")
    assert drain.returncode == 3


@known("a change needs more copies than the loss of the fullest machine leaves")
def test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 0)), dark=False)
    recorded(hall, 5)
    faults.kill(hall, "storage-0", "storage-3")
    start = hall.cli("run", "start", "--trains", 5)
    require("not yet safe" not in start.text, start.text)
    start.ok()


def floor_of(count, domain):
    return declared("survive", count, domain) | declared("at_least", count, domain)


def holders_of_constants(hall, dark):
    name = f"runs/r{dark:04}/constants00.*"
    return [node for node in hall.spec.nodes("storage") if any(hall.folders[node].glob(name))]


@known("a start does not wait for its constants to be raised to its floor")
def test_no_train_is_saved_before_its_constants_meet_a_raised_floor(rig):
    spec = light(rig, frames=44, storage=5, trains_per_file=1)
    nodes, disks = spec.nodes("storage"), SlowDisks(rig.folder)
    hall = rig.start(spec, dark=False, wrappers={node: disks.wrapper(node) for node in nodes})
    recorded(hall, 30)
    hall.record_when_ready("--dark", "--trains", 30).wait()
    recorded(hall, 30)
    for node in nodes:
        rig.stack.enter_context(disks.capped(node, 300e3))
    edit(rig, hall, hall_keys=floor_of(2, "node"))
    hall.cli("reload").ok()
    if hall.cli("run", "start", "--trains", 1).code == 3:
        return
    wait_for("its train", lambda: hall.cli("run", "show", 4).one()["complete"], 60)
    require(len(holders_of_constants(hall, 2)) >= 3, "its constants have too few copies")


@known("shared constants get the floor that ranks highest, which need not cover the others")
def test_constants_keep_the_floor_of_two_machines_when_a_run_for_a_rack_uses_them(rig):
    hall = rig.start(light(rig, hall_keys=floor_of(2, "machine"), **on(*range(6))))
    recorded(hall, 5)
    assert len(holders_of_constants(hall, 1)) >= 3
    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[:3]}\nb = {hosts[3:]}\n"
    edit(rig, hall, hall_keys=floor_of(1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    recorded(hall, 5)
    require(not happens(lambda: len(holders_of_constants(hall, 1)) < 3, 20), "a copy is deleted")
