"""Open bugs of catalogs that part and meet again. See the README's known issues."""

import shutil
from collections import Counter
from contextlib import suppress

import expect
from test_known_requests import known
from test_one_catalog import CONTROL, samples

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

LOW, HIGH = ["storage-0", "storage-1"], ["storage-2", "storage-3"]


def tiny(rig, **changes):
    return rig.spec(**{"modules": 1, "frames": 4, "builders": 1, "storage": 2} | changes)


def happens(probe, within_s):
    with suppress(TimeoutError):
        return wait_for("it", probe, within_s)
    return False


def record(hall, *options):
    run = hall.record_when_ready("--trains", 5, *options)
    run.wait()
    return run.run


def recover_without(hall, absent):
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    hall.launch(*(rest := [node for node in hall.spec.nodes() if node not in absent]))
    expect.warning(hall, "trainline recover", timeout_s=30)
    hall.cli("recover").ok()
    hall.await_up(rest)


@known("recover skips only 10,000 run numbers, and a merge keeps one run of each number")
def test_a_merge_keeps_all_runs_when_over_ten_thousand_were_forgotten(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    record(hall)
    faults.kill(hall, *LOW, "storage-2")
    runs = hall.folders["storage-2"] / "runs"
    shutil.copytree(runs / "r0001", runs / "r10001")  # Uses up the numbers, as runs would.
    hall.revive("storage-2")
    wait_for("a high number", lambda: record(hall, "--sample", "forgotten") > 10_001, 10)
    record(hall, "--sample", "last")
    told = samples(hall)
    recover_without(hall, HIGH)
    record(hall, "--sample", "meanwhile")
    hall.revive(*HIGH)
    wait_for("the merge", lambda: "last" in samples(hall))
    assert Counter(samples(hall)) == Counter([*told, "meanwhile"])


@known("a client does not wait for the copies of storage nodes that are silent")
def test_a_change_made_while_all_storage_is_silent_outlasts_the_control_disks(rig):
    hall = rig.start(tiny(rig), dark=False)
    run = record(hall, "--sample", "old")
    with faults.paused(hall, *LOW):
        edit = hall.cli("run", "edit", run, "--sample", "new")
        hall.kill_everything()
    for node in CONTROL:
        hall.wipe(node)
    hall.start()
    assert edit.code != 0 or samples(hall) == ["new"]
