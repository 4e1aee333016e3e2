"""A stored file that cannot be opened is replaced, and is never given up before that."""

import expect
import pytest
from membership.test_maintenance import await_trains

from storage.test_survival import light, recorded
from trainline_check.rig import faults, injected
from trainline_check.rig.preloads import BadInodes
from trainline_check.rig.waiting import paths_in, wait_for


def start(rig, **changes):
    inodes = BadInodes(rig.folder)
    hall = rig.start(light(rig, **changes), dark=False, wrappers={"storage-0": inodes.wrapper})
    rig.stack.enter_context(injected.lasting("disk"))
    return hall, inodes


def files(hall, pattern):
    return sorted(paths_in(hall.folder, f"*/storage-0/runs/*/{pattern}"))


def await_whole(hall, run):
    wait_for("the run to be whole", lambda: hall.cli("verify", run.run).code == 0)


@pytest.mark.parametrize(
    ("pattern", "keys"), [("*.h5", {}), ("ledger*", {}), ("*.h5", {"disks": list("abc")})], ids=str
)
def test_a_file_that_cannot_be_opened_is_rebuilt_and_kept(rig, pattern, keys):
    hall, inodes = start(rig, storage=3, modules=6, hall_keys=keys)
    await_whole(hall, run := recorded(hall))
    inodes.spoil(victim := files(hall, pattern)[0], "open")
    hall.cli("verify", run.run)
    wait_for("it to be set aside", lambda: files(hall, f"{victim.name}.aside-*"))
    await_whole(hall, run)
    faults.kill(hall, "storage-1")
    expect.reads_back(hall, run)


def test_a_file_that_cannot_even_be_moved_is_rebuilt_beside_it(rig):
    hall, inodes = start(rig, storage=3, modules=6)
    await_whole(hall, run := recorded(hall))
    inodes.spoil(files(hall, "*.h5")[0], "open", "stat", "rename")
    assert hall.cli("verify", run.run).code == 1
    wait_for("its warning", lambda: "neither opened nor moved" in hall.cli("status").text)
    faults.kill(hall, "storage-1")
    expect.reads_back(hall, run)


def test_an_only_copy_is_found_again_when_the_error_passes(rig):
    hall, inodes = start(rig, storage=1, hall_keys={"redundancy": False})
    await_whole(hall, run := recorded(hall))
    (order,) = inodes.spoil(files(hall, "*.h5")[0], "open")
    assert hall.cli("verify", run.run).code == 1
    wait_for("repair to fail", lambda: "too few pieces" in hall.cli("status").text)
    order.unlink()
    await_whole(hall, run)
    expect.reads_back(hall, run)


def test_a_run_goes_on_past_a_broken_open_file_and_gets_it_back(rig):
    hall, inodes = start(rig, storage=1, trains_per_file=1024, hall_keys={"redundancy": False})
    await_trains(run := hall.record())
    (order,) = inodes.spoil(files(hall, "module*.log")[0], "open")
    wait_for("a new file", lambda: files(hall, "module*.sealed"))
    await_trains(run)
    order.unlink()
    hall.cli("run", "stop").ok()
    run.wait()
    await_whole(hall, run)
    expect.reads_back(hall, run)
