"""A run that went on in two catalogs keeps what either of them saved."""

import shutil
import subprocess

import archives
from test_known_gaps_catalog import LOW, record, tiny
from test_one_catalog import CONTROL, samples
from test_stale_catalog import copy_folders

from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for

RESTORED = [*CONTROL, *LOW]


def saved(hall):
    return {row["train_id"] for row in hall.cli("ledger", 1).lines() if row["outcome"] != "lost"}


def end_run_after_a_backup(hall, trains, *options):
    """Returns the run's last train."""
    hall.cli("run", "start", *options).ok()
    wait_for("a train", lambda: saved(hall))
    with faults.paused(hall, *RESTORED):
        copy_folders(hall, RESTORED)
    wait_for("more trains", lambda: len(saved(hall)) > trains)
    hall.cli("run", "stop").ok()
    return hall.cli("run", "wait", 1).one()["last_train"]


def free(hall):
    archives.free(hall, 1)
    for node in hall.spec.nodes("storage"):
        subprocess.run(["mount", "-o", "remount,size=2G", hall.folders[node]], check=True)


def go_on_from_the_backup(hall, end):
    """Returns trains that were saved beyond `end`. Only storage-2, which stays down, knows it."""
    record(hall, "--sample", "forgotten")
    hall.kill_everything()
    for node in RESTORED:
        shutil.rmtree(hall.folders[node], ignore_errors=True)  # It may be a mount point.
        shutil.copytree(hall.folder / f"old-{node}", hall.folders[node], dirs_exist_ok=True)
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-2"))
    return wait_for("the run to go on", lambda: {it for it in saved(hall) if it > end}, 30)


def merge(hall):
    hall.revive("storage-2")
    wait_for("the merge", lambda: "forgotten" in samples(hall))


def keeps_trains_beyond(hall, end):
    told = saved(hall) | go_on_from_the_backup(hall, end)
    hall.cli("run", "stop").ok()
    merge(hall)
    wait_for("the trains of both sides", lambda: told <= saved(hall), 90)


def is_whole(hall):
    hall.cli("run", "wait", 1, timeout_s=120).ok()
    wait_for("the run to be whole", lambda: hall.cli("verify", 1).code == 0, 60)


def test_a_merge_keeps_trains_beyond_the_end_of_a_dark_run(rig):
    hall = rig.start(tiny(rig, storage=3), dark=False)
    keeps_trains_beyond(hall, end_run_after_a_backup(hall, 60, "--dark", "--trains", 1000))
    last = max(saved(hall))
    assert hall.cli("fetch", 1, rig.folder / "last", "--trains", f"{last}:{last}").one()["trains"]


def test_a_merge_keeps_trains_beyond_the_end_of_a_freed_run(rig):
    hall, archive = archives.start(rig, rate_hz=10, trains_per_file=256)
    end = end_run_after_a_backup(hall, 60)
    free(hall)
    keeps_trains_beyond(hall, end)
    is_whole(hall)
    wait_for("the archive", lambda: listed(hall, 1)["archived"], 90)
    assert hall.cli("verify", archive / "r0001").one()["trains"] == len(saved(hall))


def test_a_merge_keeps_sealed_trains_that_the_other_side_calls_lost(rig):
    """With one module, the parity that storage-2 keeps is enough to give them."""
    hall = rig.start(tiny(rig, storage=3, trains_per_file=8), dark=False)
    end = end_run_after_a_backup(hall, 24)
    told = saved(hall)
    go_on_from_the_backup(hall, end)
    hall.cli("run", "wait", 1)
    called_lost = told - saved(hall)
    merge(hall)
    wait_for("trains that were called lost", lambda: called_lost & saved(hall), 90)


def test_a_run_that_both_sides_have_freed_in_part_is_archived_after_a_merge(rig):
    hall, archive = archives.start(rig, rate_hz=10, trains_per_file=8)
    end = end_run_after_a_backup(hall, 16)
    told = saved(hall)
    free(hall)
    go_on_from_the_backup(hall, end)
    hall.cli("run", "wait", 1)
    told |= saved(hall)
    archives.shrink_disks(hall)
    run = listed(hall, 1)
    later = run["last_train"] - run["first_train"] + 1 - ((end - run["first_train"]) // 8 + 1) * 8
    wait_for("the later ranges to be freed", lambda: listed(hall, 1)["freed_trains"] >= later > 0)
    merge(hall)
    wait_for("the archive", lambda: listed(hall, 1)["archived"], 90)
    assert told <= saved(hall)
    is_whole(hall)
    assert hall.cli("verify", archive / "r0001").one()["trains"] == len(saved(hall))
