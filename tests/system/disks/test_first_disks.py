"""A hall that has stored runs in `data_dir` gets its first disks."""

import shutil

import expect
import pytest
from storage.test_exposure import claims, figures
from storage.test_survival import light, recorded, restart

from disks.test_whose_disks import mount
from trainline_check.rig import injected
from trainline_check.rig.waiting import paths_in, wait_for


@pytest.mark.parametrize("part", ["runs", "runs/r0002"])
def test_runs_that_were_moved_to_a_disk_and_left_a_link_stay(rig, part):
    hall = rig.start(light(rig, storage=3, trains_per_file=4))
    run = recorded(hall)
    hall.cli("down").ok()
    for node in hall.spec.nodes("storage"):
        old, new = hall.folders[node] / part, hall.folder / "a" / node / part
        new.parent.mkdir(parents=True)
        old.symlink_to(old.rename(new))
    restart(rig, hall, hall_keys={"disks": ["a"]})
    later = recorded(hall)
    expect.at_rest(hall)
    for each in (run, later):
        expect.reads_back(hall, each)
    assert not expect.warnings(hall)
    restart(rig, hall, hall_keys={"disks": ["b"]})
    wait_for("the files to move", lambda: not paths_in(hall.folder, "a/*/runs/*/*-S*"))
    expect.reads_back(hall, run)


def test_no_node_gives_up_a_file_for_which_another_has_only_a_link(rig):
    hall = rig.start(light(rig, storage=3, trains_per_file=64))
    run = recorded(hall)
    hall.cli("down").ok()
    file = hall.stored_files(run.run)[0]
    other = next(it for it in hall.spec.nodes("storage") if it != file.parts[-4])
    moved = file.rename(hall.folders[other] / "runs/r0002" / file.name)
    # The other node takes its .h5 name away.
    hidden = moved.rename(moved.with_name(f"module{file.name.split('-')[2][-2:]}-S00000.sealed"))
    file.symlink_to(hidden)
    hall.start()
    expect.warning(hall, "a link or mount shows its files of run 2", other, timeout_s=60)
    expect.at_rest(hall)
    assert hidden.exists()
    expect.reads_back(hall, run)


@pytest.mark.parametrize("lost", ["data", "a"])
def test_constants_lie_both_in_data_dir_and_on_a_disk_that_the_nodes_share(rig, lost):
    mount(rig, "a")
    hall = rig.start(light(rig, storage=3))
    before = paths_in(hall.folder, "data/*/runs/*/constants*")
    restart(rig, hall, hall_keys={"disks": ["a"]})
    run = recorded(hall)
    wait_for("copies", lambda: len(paths_in(hall.folder, "a/*/runs/*/constants*")) == len(before))
    expect.at_rest(hall)
    assert not expect.warnings(hall) and all(path.exists() for path in before)
    hall.cli("down").ok()
    injected.ended(*hall.spec.nodes())
    for runs in (hall.folder / lost).glob("storage-*/runs/r0001"):
        shutil.rmtree(runs)
    hall.start()
    expect.reads_back(hall, run)


def test_new_runs_do_not_depend_on_data_dir_and_old_ones_are_not_claimed_to_survive_it(rig):
    mount(rig, "a", "b", "c")
    hall = rig.start(light(rig, storage=3))
    restart(rig, hall, hall_keys={"disks": list("abc")})
    run = recorded(hall)
    wait_for("the constants to move", lambda: not paths_in(hall.folder, "data/*/runs/*/constants*"))
    wait_for("the count", lambda: any(figures(hall, "ranges_on_shared_disks")))
    assert not claims(hall, "disk")
    hall.cli("run", "delete", 1, "--yes").ok()
    wait_for("the claim", lambda: claims(hall, "disk"))
    hall.cli("down").ok()
    injected.ended(*hall.spec.nodes())
    shutil.rmtree(hall.folder / "data")
    hall.start()
    expect.reads_back(hall, run)
