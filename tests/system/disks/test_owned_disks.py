"""Each disk of a machine is one storage node's."""

import shutil

import expect
from membership.test_maintenance import await_trains
from membership.test_membership import add
from storage.test_missing_shares import LATE
from storage.test_survival import recorded

from disks.test_several_disks import disks_of, sealed_in
from disks.test_shared_disks import change_disks, shared, start_on
from trainline_check.rig import injected
from trainline_check.rig.waiting import paths_in, wait_for


def owners(hall):
    return {name: disk.get("owner") for name, disk in disks_of(hall).items()}


def users(hall):
    """Each disk with each node that has files on it."""
    return {path.parts[-5:-3] for path in paths_in(hall.folder, "?/storage-*/runs/*/*[0-9].*")}


def test_a_node_whose_only_disk_goes_uses_no_other_and_no_train_is_lost(rig):
    # A share that has gone to the other nodes for good would not come back to the new disk.
    hall = start_on(rig, "abc", trains_per_file=1024, extra_toml=LATE)
    dealt = owners(hall)
    run = hall.record()
    await_trains(run)
    with injected.lasting("disk"):
        (hall.folder / "a").rename(hall.folder / "away")
        (hall.folder / "a").touch()
        await_trains(run, 30)
        assert not shared(hall)
        expect.warning(hall, dealt["a"], "none of its disks can be used")
        hall.cli("run", "stop").ok()
        expect.reads_back(hall, run)
        expect.complete(run)
    (hall.folder / "a").unlink()
    (hall.folder / "a").mkdir()
    wait_for("the new disk to be filled", lambda: users(hall) == set(dealt.items()))
    wait_for("verify to pass", run.verified)


def test_a_replaced_disk_moves_only_its_own_files(rig):
    hall = start_on(rig, "abc", trains_per_file=4)
    recorded(hall)
    dealt, others = owners(hall), sealed_in(*hall.folder.glob("[bc]/storage-*"))
    change_disks(rig, hall, "bcd")
    assert users(hall) == {("b", dealt["b"]), ("c", dealt["c"]), ("d", dealt["a"])}
    assert others.items() <= sealed_in(*hall.folder.glob("[bc]/storage-*")).items()


def test_a_new_node_gets_a_disk_of_the_node_that_has_two(rig):
    hall = start_on(rig, "abcd", trains_per_file=4)
    run = recorded(hall)
    dealt = owners(hall) | {"d": add(rig, hall, "storage")}
    wait_for("the deal", lambda: owners(hall) == dealt)
    wait_for("the files to move", lambda: users(hall) <= set(dealt.items()))
    expect.reads_back(hall, run)


def test_a_run_closes_after_a_power_cut_that_took_a_disk(rig):
    hall = start_on(rig, "abc")
    run = hall.record("--trains", 40)
    await_trains(run)
    hall.kill_everything()
    shutil.rmtree(hall.folder / "a")
    (hall.folder / "a").touch()
    hall.start()
    expect.reads_back(hall, run)
