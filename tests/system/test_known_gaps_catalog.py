"""Open bugs of catalogs that part and meet again. See the README's known issues."""

import itertools
import shutil
from collections import Counter
from contextlib import suppress

import expect
from halls import need_privileges
from test_known_requests import known
from test_one_catalog import CONTROL, lose_two_disks_and_mark_the_third, members, samples
from test_stale_catalog import copy_folders, put_back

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


@known("a survivor asks only the control nodes whether there is another cluster")
def test_a_sole_survivor_that_is_cut_off_serves_no_second_catalog(rig):
    hall = rig.start(tiny(rig), dark=False, apart=CONTROL)
    record(hall)
    lose_two_disks_and_mark_the_third(hall)

    def two_leaders_serve():
        status = hall.cli.status()
        return sum(status[it]["state"] == "up" and status[it]["leader"] for it in CONTROL) > 1

    pairs = [pair for pair in itertools.permutations(CONTROL, 2) if "control-0" in pair]
    with rig.network.cuts(pairs):
        hall.launch(*hall.spec.nodes())
        assert not happens(two_leaders_serve, 20)


@known("a dark run is kept only for the runs that the catalog lists")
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
    hall.cli("run", "delete", dark, "--yes")
    hall.revive(*LOW)
    wait_for("the merge", lambda: "forgotten" in samples(hall))
    assert happens(lambda: hall.cli("verify", run).code == 0, 5), hall.cli("verify", run).text


@known("recover skips only 100 run numbers, and a merge keeps one run of each number")
def test_a_merge_keeps_all_runs_when_over_a_hundred_were_forgotten(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    record(hall)
    faults.kill(hall, *LOW, "storage-2")
    runs = hall.folders["storage-2"] / "runs"
    shutil.copytree(runs / "r0001", runs / "r0101")  # Uses up the numbers, as 100 runs would.
    hall.revive("storage-2")
    wait_for("a high number", lambda: record(hall, "--sample", "forgotten") > 101, 10)
    record(hall, "--sample", "last")
    told = samples(hall)
    recover_without(hall, HIGH)
    record(hall, "--sample", "meanwhile")
    hall.revive(*HIGH)
    wait_for("the merge", lambda: "last" in samples(hall))
    assert Counter(samples(hall)) == Counter([*told, "meanwhile"])


@known("a merge takes the tunings of one side")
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


@known("a client is answered before any storage node has copied the change")
def test_a_confirmed_change_outlasts_a_crash_that_destroys_the_control_disks(rig):
    hall = rig.start(tiny(rig), dark=False)
    run = record(hall, "--sample", "old")
    with faults.paused(hall, *LOW):  # Widens the moment before they copy it.
        edit = hall.cli("run", "edit", run, "--sample", "new")
        hall.kill_everything()
    for node in CONTROL:
        hall.wipe(node)
    hall.start()
    assert edit.code != 0 or samples(hall) == ["new"]


@known("etcd's data of release 0.3.1 has no note of its address")
def test_a_copy_of_an_older_hall_does_not_call_the_addresses_of_the_original(rig):
    need_privileges()  # For a second block of ports.
    hall = rig.start(tiny(rig), dark=False)
    hall.kill_everything()
    copy, port = rig.configure(hall.spec, folder="copy"), rig.base_port + 2000
    copy.spec.write(copy.cli.config, port)
    notes = shutil.ignore_patterns("address")
    shutil.copytree(hall.folder / "data", copy.folder / "data", ignore=notes)
    copy.launch(*CONTROL)

    def has_the_originals_peers():
        with suppress(TypeError):  # An etcd that is starting lists null.
            return any(peer < port for node in CONTROL for peer in members(port, node))

    assert not happens(has_the_originals_peers, 15)


@known("a merge cannot lengthen a run whose last range has left the catalog")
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
    assert hall.cli("run", "list").lines()[0]["last_train"] >= max(beyond)
