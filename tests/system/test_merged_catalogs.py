"""Two catalogs that have parted lose nothing when they meet again."""

import shutil
from collections import Counter

from test_known_gaps_catalog import HIGH, LOW, record, recover_without, tiny
from test_one_catalog import CONTROL, samples
from test_stale_catalog import copy_folders, put_back

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_dark_run_that_is_deleted_after_recover_is_kept_for_a_forgotten_run(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    faults.kill(hall, *LOW)
    dark = record(hall, "--dark")
    record(hall)  # So that the builder has the constants.
    faults.kill(hall, *HIGH)
    hall.revive(*LOW)
    run = record(hall, "--sample", "forgotten")
    recover_without(hall, LOW)
    hall.cli("run", "delete", dark + 1, "--yes").ok()
    hall.cli("run", "delete", dark, "--yes").ok()
    hall.revive(*LOW)
    wait_for("the merge", lambda: "forgotten" in samples(hall))
    wait_for("the run to be whole", lambda: hall.cli("verify", run).code == 0, 60)


def test_a_merge_keeps_all_runs_when_over_a_hundred_were_forgotten(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    record(hall)
    faults.kill(hall, *LOW, "storage-2")
    runs = hall.folders["storage-2"] / "runs"
    shutil.copytree(runs / "r0001", runs / "r0101")  # Uses up the numbers, as 100 runs would.
    hall.revive("storage-2")
    wait_for("a high number", lambda: record(hall, "--sample", "forgotten") > 101, 60)
    record(hall, "--sample", "last")
    told = samples(hall)
    recover_without(hall, HIGH)
    record(hall, "--sample", "meanwhile")
    hall.revive(*HIGH)
    wait_for("the merge", lambda: "last" in samples(hall))
    assert Counter(samples(hall)) == Counter([*told, "meanwhile"])


def test_a_merge_keeps_the_changes_of_tuning_of_both_sides(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    record(hall)
    faults.kill(hall, *LOW)
    hall.cli("tune", "--region", "inner=0,0:8,0:8").ok()
    record(hall, "--sample", "forgotten")
    recover_without(hall, HIGH)
    hall.cli("tune", "--region", "outer=0,8:16,8:16").ok()
    hall.revive(*HIGH)
    wait_for("the merge", lambda: "forgotten" in samples(hall))
    tuning = hall.cli("tune").ok().out
    assert "inner" in tuning and "outer" in tuning


def test_a_merge_keeps_the_trains_that_were_saved_beyond_the_other_sides_end(rig):
    hall = rig.start(tiny(rig, storage=3), dark=False)
    restored = [*CONTROL, *LOW]

    def saved():
        rows = hall.cli("ledger", 1).lines()
        return {row["train_id"] for row in rows if row["outcome"] != "lost"}

    hall.cli("run", "start").ok()
    wait_for("a train", saved)
    with faults.paused(hall, *restored):
        copy_folders(hall, restored)
    wait_for("more trains", lambda: len(saved()) > 60)
    hall.cli("run", "stop").ok()
    end = hall.cli("run", "wait", 1).one()["last_train"]
    record(hall, "--sample", "forgotten")
    hall.kill_everything()
    put_back(hall, restored)
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-2"))
    beyond = wait_for("the run to go on", lambda: {it for it in saved() if it > end}, 30)
    hall.cli("run", "stop").ok()
    hall.revive("storage-2")
    wait_for("the merge", lambda: "forgotten" in samples(hall))
    wait_for("the trains beyond the end", lambda: beyond <= saved(), 90)
