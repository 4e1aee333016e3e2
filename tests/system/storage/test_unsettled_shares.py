"""Data that has yet to reach its place counts only for what it survives where it is."""

import subprocess
import time
from contextlib import ExitStack

import expect
import pytest
from catalog.small_halls import happens
from membership.test_maintenance import await_trains
from membership.test_membership import edit

from storage.test_declared_survival import SOON, declared, destroy, losses_survived
from storage.test_survival import light, on, recorded
from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import paths_in, sleep_until, wait_for


def floor_of(count, domain):
    return declared("survive", count, domain) | declared("at_least", count, domain)


def holders_of_constants(hall, dark):
    name = f"runs/r{dark:04}/constants00.*"
    return [node for node in hall.spec.nodes("storage") if any(hall.folders[node].glob(name))]


def on_slow_disks(rig, **changes):
    spec, disks = light(rig, frames=44, **changes), SlowDisks(rig.folder)
    wrappers = {node: disks.wrapper(node) for node in spec.nodes("storage")}
    return rig.start(spec, dark=False, wrappers=wrappers), disks


def await_a_margin(hall):
    wait_for("a node's loss to be survived", lambda: losses_survived(hall, "node") == 1, 90)


def lose_another_once_that_is_claimed(rig, hall, run):
    """The run's only range stays open until then."""
    await_a_margin(hall)
    destroy(hall, "storage-2")
    hall.cli("run", "stop").ok()
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()


def test_a_node_refills_the_open_range_and_counts_for_it_only_then(rig):
    hall = rig.start(light(rig, storage=4, trains_per_file=4096), dark=False)
    run = hall.record()
    await_trains(run, 10)
    faults.kill(hall, "storage-3")
    hall.revive("storage-3")
    await_a_margin(hall)

    destroy(hall, "storage-1")
    hall.revive("storage-1")
    lose_another_once_that_is_claimed(rig, hall, run)


def test_a_node_that_is_back_empty_does_not_count_for_a_moving_range(rig):
    hall, disks = on_slow_disks(rig, storage=4, trains_per_file=256, extra_toml=SOON)
    run = recorded(hall, 50)
    with ExitStack() as slow:
        for node in hall.spec.nodes("storage"):
            slow.enter_context(disks.capped(node, 100e3))
        sleep_until(destroy(hall, "storage-1") + 4)
        hall.revive("storage-1")
        if not happens(lambda: losses_survived(hall, "node") == 1, 10):
            slow.close()
            await_a_margin(hall)
        faults.kill(hall, "storage-2")
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()


@pytest.mark.parametrize("drained", ["storage-0", "storage-3"])
def test_a_node_that_has_lost_files_does_not_count_when_their_range_moves(rig, drained):
    hall, disks = on_slow_disks(rig, storage=4, trains_per_file=256)
    run = recorded(hall, 50)
    await_a_margin(hall)
    with ExitStack() as slow:
        slow.enter_context(disks.capped("storage-0", 100e3))
        for file in (hall.folders["storage-0"] / f"runs/r{run.run:04}").iterdir():
            if file.suffix == ".h5" or file.name.startswith("parity"):
                file.unlink()
        hall.cli("verify", run.run)
        for node in hall.spec.nodes("storage")[1:]:
            slow.enter_context(disks.capped(node, 100e3))
        wait_for("the damage to be noticed", lambda: losses_survived(hall, "node") == 0)
        drain = subprocess.Popen(hall.cli.argv("drain", drained), env=hall.cli.env)
        rig.stack.callback(drain.wait)
        rig.stack.callback(drain.kill)
        if not happens(lambda: losses_survived(hall, "node") == 1, 8):
            slow.close()
            await_a_margin(hall)
        faults.kill(hall, "storage-1")
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()


def test_a_node_that_refills_does_not_count_when_it_leaves_status_unanswered(rig):
    hall, disks = on_slow_disks(rig, storage=3, trains_per_file=256)
    recorded(hall, 50)
    destroy(hall, "storage-0")
    with disks.capped("storage-0", 20e3):
        hall.launch("storage-0")
        wait_for("its refill", lambda: hall.cli.status()["storage-0"].get("exposed_runs"))
        for _ in range(3):
            time.sleep(0.5)  # For the coordinator to hear it again.
            with faults.paused(hall, "storage-0"):
                assert losses_survived(hall, "node") != 1


def test_a_hall_that_has_lost_trains_says_so_when_its_nodes_are_back(rig):
    hall = rig.start(light(rig, storage=3), dark=False)
    run = recorded(hall, 10)
    destroy(hall, "storage-0", "storage-1")
    hall.revive("storage-0", "storage-1")
    expect.warning(hall, f"storage has lost part of run {run.run}", timeout_s=60)
    assert losses_survived(hall, "node") == -1


def test_no_run_starts_before_its_constants_meet_a_raised_floor(rig):
    hall, disks = on_slow_disks(rig, storage=5, trains_per_file=1)
    recorded(hall, 30)
    hall.record_when_ready("--dark", "--trains", 30).wait()
    recorded(hall, 30)
    with ExitStack() as slow:
        for node in hall.spec.nodes("storage"):
            slow.enter_context(disks.capped(node, 300e3))
        edit(rig, hall, hall_keys=floor_of(3, "node"))
        hall.cli("reload").ok()
        start = hall.cli("run", "start", "--trains", 1)
        assert "too few copies" in start.text or len(holders_of_constants(hall, 2)) >= 4, start
    hall.record_when_ready("--trains", 1).wait()
    assert len(holders_of_constants(hall, 2)) >= 4


def test_a_drain_that_leaves_too_few_nodes_for_the_aim_is_refused(rig):
    hall = rig.start(light(rig, storage=3, hall_keys=declared("survive", 2, "node")), dark=False)
    recorded(hall, 5)
    reply = hall.cli("drain", "storage-2", timeout_s=30)
    assert reply.code == 3 and "any two storage nodes" in reply.text
    assert losses_survived(hall, "node") == 2


def test_a_drain_is_refused_for_an_aim_of_nodes_beside_one_of_machines(rig):
    hall = rig.start(light(rig, **on(0, 1, 2)), dark=False)
    recorded(hall, 5)
    edit(rig, hall, hall_keys=declared("survive", 2, "node"))
    hall.cli("reload").ok()
    recorded(hall, 5)
    assert hall.cli("drain", "storage-2", timeout_s=30).code == 3


def test_constants_for_one_machine_are_raised_to_a_floor_of_two_nodes(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 3)))
    edit(rig, hall, hall_keys=floor_of(2, "node"))
    hall.cli("reload").ok()
    hall.record_when_ready("--trains", 1).wait()
    assert len(holders_of_constants(hall, 1)) >= 3
    wait_for("a spare copy", lambda: len(holders_of_constants(hall, 1)) == 4)


def test_constants_that_lie_in_one_rack_spread_before_a_run_must_survive_it(rig):
    hall = rig.start(light(rig, hall_keys=floor_of(2, "machine"), **on(*range(6))))
    recorded(hall, 5)

    def racks_with(dark):
        return {int(node[-1]) // 5 for node in holders_of_constants(hall, dark)}

    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[:5]}\nb = {hosts[5:]}\n"  # They have five copies.
    edit(rig, hall, hall_keys=floor_of(1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    run = hall.record_when_ready("--trains", 5)
    assert racks_with(1) == {0, 1}
    run.wait()
    dark = hall.record_when_ready("--dark", "--trains", 5)
    dark.wait()
    recorded(hall, 5)
    assert racks_with(dark.run) == racks_with(1) == {0, 1}
    assert len(holders_of_constants(hall, 1)) >= 3


def test_a_node_that_is_back_empty_does_not_count_for_verdicts_that_come_later(rig):
    hall = rig.start(light(rig, storage=4, trains_per_file=4096), dark=False)
    run = hall.record()
    with faults.paused(hall, *hall.spec.nodes("control")):
        logs = f"data/storage-1/runs/r{run.run:04}/*.log"
        wait_for("its first pieces", lambda: paths_in(hall.folder, logs))
        time.sleep(2)
        destroy(hall, "storage-1")
        hall.launch("storage-1")
        time.sleep(2)
    hall.await_up()
    await_trains(run, 10)
    lose_another_once_that_is_claimed(rig, hall, run)


def test_constants_keep_their_copies_for_two_machines_when_a_run_for_a_rack_uses_them(rig):
    hall = rig.start(light(rig, hall_keys=floor_of(2, "machine"), **on(*range(6))))
    recorded(hall, 5)
    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[::2]}\nb = {hosts[1::2]}\n"
    edit(rig, hall, hall_keys=floor_of(1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    recorded(hall, 5)
    assert not happens(lambda: len(holders_of_constants(hall, 1)) < 3, 20)


def test_a_run_that_begins_after_one_loss_survives_the_next(rig):
    hall = rig.start(light(rig, storage=5, extra_toml="[recovery]\nrepair_after_s = 600\n"))
    expect.at_rest(hall)
    first, second, *_ = holders_of_constants(hall, 1)
    destroy(hall, first)
    run = recorded(hall, 5)
    destroy(hall, second)
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()


def test_no_run_starts_while_all_nodes_with_a_modules_constants_are_away(rig):
    hall = rig.start(light(rig, storage=7, extra_toml="[recovery]\nrepair_after_s = 600\n"))
    recorded(hall, 1)
    expect.at_rest(hall)
    holders = holders_of_constants(hall, 1)
    faults.kill(hall, *holders)

    def refusal():
        start = hall.cli("run", "start", "--trains", 1)
        assert start.code == 3, start
        return start.err

    wait_for("the reason", lambda: "only on storage nodes that do not answer" in refusal())
