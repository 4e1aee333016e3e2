"""The storage nodes of one machine keep their files on different disks, so any one can be lost."""

import random
import re
import shutil
from collections import defaultdict
from glob import glob

import expect
import pytest
from halls import need_privileges
from membership.test_maintenance import await_trains, stop
from membership.test_membership import add, edit
from storage.test_survival import MACHINE, await_claim, light, on, recorded, restart

from trainline_check.rig import faults, injected
from trainline_check.rig.disks import small_disk
from trainline_check.rig.waiting import wait_for


def start_on(rig, disks, **changes):
    return rig.start(light(rig, storage=3, modules=6, hall_keys={"disks": list(disks)}, **changes))


def shared(hall):
    """The disks, runs and ranges of which several nodes have files."""
    nodes = defaultdict(set)
    for path in glob("?/storage-*/runs/*/*-S*", root_dir=hall.folder):
        disk, node, _, run, name = path.split("/")
        nodes[disk, run, re.search(r"-S(\d+)", name)[1]].add(node)
    return [place for place, found in nodes.items() if len(found) > 1]


def change_disks(rig, hall, disks):
    edit(rig, hall, hall_keys={"disks": list(disks)})
    nodes = hall.spec.nodes("storage")
    for node in nodes:
        stop(hall, node)
        hall.revive(node)

    def have_left():
        status = hall.cli.status()
        return all(len(status[node].get("disks", [])) == len(disks) for node in nodes)

    wait_for("the old disks to empty", have_left)


def survives_disk(hall, disk, *runs):
    wait_for("the files to move apart", lambda: not shared(hall))
    expect.at_rest(hall)
    hall.cli("down").ok()
    injected.ended(*hall.spec.nodes())
    shutil.rmtree(hall.folder / disk)
    hall.start()
    for run in runs:
        expect.reads_back(hall, run)


@pytest.mark.parametrize(("before", "after"), [("abc", "bcd"), ("abcd", "bcd")])
def test_any_disk_can_be_lost_after_one_was_replaced_or_removed(rig, before, after):
    hall = start_on(rig, before, trains_per_file=4)
    run = recorded(hall)
    change_disks(rig, hall, after)
    survives_disk(hall, "b", run)


def test_any_disk_can_be_lost_after_a_node_was_added(rig):
    hall = start_on(rig, "abcd", trains_per_file=4)
    add(rig, hall, "storage")
    survives_disk(hall, "b", recorded(hall))


def test_files_that_already_share_a_disk_are_found_and_moved_apart(rig):
    hall = start_on(rig, "a", trains_per_file=4)
    run = recorded(hall)
    assert shared(hall)
    restart(rig, hall, hall_keys={"disks": list("abc")})
    survives_disk(hall, "a", run)


def test_a_leaving_disk_gives_up_pieces_from_beyond_the_end_of_their_run(rig):
    """Those are left to chance by a stop, so an empty file of a later range stands for them."""
    hall = start_on(rig, "abc")
    run = recorded(hall)
    folder = next(hall.folder.glob(f"a/storage-*/runs/r{run.run:04}/*.h5")).parent
    (folder / "module00-S00007.log").touch()
    change_disks(rig, hall, "bcd")
    assert len(list(hall.folder.glob("[bcd]/*/runs/*/module00-S00007.*"))) == 1


def test_a_run_that_fills_disks_of_less_than_a_file_each_is_sealed(rig):
    need_privileges()
    keys = {"hall_keys": {"disks": list("abc")}, **on(0, 1, 2)}
    spec = rig.spec(noise=True, modules=2, rate_hz=40, trains_per_file=1024, **keys)
    for node in spec.nodes("storage"):
        for disk in "abc":
            rig.stack.enter_context(small_disk(rig.folder / "hall" / disk / node, 50_000_000))
    hall = rig.start(spec, dark=False)
    run = hall.record()
    run.wait(120)
    assert run.history.listed["end_cause"] == "storage_full"
    hall.cli("verify", run.run).ok()


def test_a_run_whose_files_each_fit_on_a_disk_is_accepted(rig):
    need_privileges()
    keys = {"hall_keys": {"disks": list("abc")}, **on(0, 1, 2)}
    spec = rig.spec(noise=True, modules=6, builders=2, trains_per_file=1024, **keys)
    for node in spec.nodes("storage"):
        for disk in "abc":
            rig.stack.enter_context(small_disk(rig.folder / "hall" / disk / node, 80_000_000))
    hall = rig.start(spec, dark=False)
    wait_for("the start", lambda: hall.cli("run", "start", "--trains", 400).code == 0, 20)


@pytest.mark.parametrize("seed", range(3))
def test_any_disk_can_be_lost_after_changes_in_random_order(rig, seed):
    chance = random.Random(seed)
    hall = start_on(rig, "abcde")
    disks = list("abcde")

    def replace_a_disk():
        disks[chance.randrange(len(disks))] = "f"
        change_disks(rig, hall, disks)

    def remove_a_disk():
        disks.remove(chance.choice(disks))
        change_disks(rig, hall, disks)

    def drain_a_node():
        node = chance.choice(hall.spec.nodes("storage"))
        hall.cli("drain", node).ok()
        hall.cli("drain", node, "--cancel").ok()

    changes = [replace_a_disk, remove_a_disk, drain_a_node, lambda: add(rig, hall, "storage")]
    runs = record_through(hall, chance.sample(changes, len(changes)))
    for node in hall.spec.nodes("storage"):
        survives_nodes(hall, [node], runs)
    survives_disk(hall, chance.choice(disks), *runs)


@pytest.mark.parametrize("seed", range(3))
def test_any_machine_can_be_lost_after_changes_in_random_order(rig, seed):
    chance = random.Random(seed)
    machines = [0, 0, 1, 2, 3]
    hall = rig.start(light(rig, modules=6, **on(*machines)))

    def add_a_node():
        machines.append(chance.choice(machines))
        edit(rig, hall, **on(*machines))
        hall.revive(hall.spec.nodes("storage")[-1])

    def move_a_node(drain=False):
        index = chance.randrange(len(machines))
        node = f"storage-{index}"
        if drain:
            hall.cli("drain", node).ok()
        stop(hall, node)
        if drain:
            hall.wipe(node)
        machines[index] = chance.choice([it for it in machines if it != machines[index]])
        edit(rig, hall, **on(*machines))
        hall.revive(node)

    changes = [add_a_node, move_a_node, lambda: move_a_node(drain=True)]
    runs = record_through(hall, chance.sample(changes, len(changes)))
    for run in runs:
        await_claim(hall, run, MACHINE)
    for machine in sorted(set(machines)):
        nodes = [f"storage-{index}" for index, it in enumerate(machines) if it == machine]
        survives_nodes(hall, nodes, runs)


def survives_nodes(hall, nodes, runs):
    faults.kill(hall, *nodes)
    for run in runs:
        expect.reads_back(hall, run)
    hall.revive(*nodes)


def record_through(hall, changes):
    """One run before the changes, and one during all but the last."""
    runs = [recorded(hall), hall.record_when_ready()]
    for change in changes[:-1]:
        await_trains(runs[1])
        change()
    hall.cli("run", "stop").ok()
    runs[1].wait()
    changes[-1]()
    for run in runs:
        wait_for("verify to pass", run.verified)
    return runs
