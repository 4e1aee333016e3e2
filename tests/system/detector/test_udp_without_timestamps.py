"""A detector whose headers do not tell the time."""

import time

import h5py
import pytest
from extra_data import RunDirectory
from extra_data.validation import RunValidator
from tagged_detector import FIRST, TaggedDetector, whole

from trainline_check.rig.waiting import wait_for

TRUSTED = {"udp_train_id": "frame_number", "trust_frame_counter": True}


def stored_after(detector, run, trigger):
    wait_for("later trains", lambda: len(detector.sent_at) > trigger)
    detector.hall.cli("run", "stop").ok()
    return detector.stored(run)


def test_no_run_starts_on_a_small_offset_with_neither_counters_nor_timestamps(rig):
    def id_of(trigger, module):
        return FIRST + trigger + (module == 0)

    counters = [1, 100_001, 200_001]
    detector = TaggedDetector(rig, 3, 100, 2, counters=counters, id_of=id_of, has_stamps=False)
    detector.expect_refusal("frontend-0 gets its train IDs")


def test_a_sender_with_no_ids_either_is_refused_unless_its_counter_is_trusted(rig):
    keys = {"udp_train_id": "frame_number"}
    detector = TaggedDetector(rig, keys=keys, has_stamps=False, is_understood=False)
    detector.expect_refusal("detector.trust_frame_counter")


def test_a_trigger_that_comes_nearly_a_period_early_is_kept(rig):
    detector = TaggedDetector(rig, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    detector.pauses[early := len(detector.sent_at) + 15] = -0.09
    assert early in {tags[0][0] for tags in stored_after(detector, run, early + 10).values()}


def test_a_short_burst_shifts_no_later_train(rig):
    detector = TaggedDetector(rig, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    short = len(detector.sent_at) + 10
    detector.frames = lambda trigger: 3 if trigger == short else 4
    stored = list(stored_after(detector, run, short + 15).values())
    assert all(tags == whole(tags[0][0]) for tags in stored)
    assert whole(short - 1) in stored and whole(short + 1) in stored


def test_a_long_burst_shifts_no_later_train(rig):
    detector = TaggedDetector(rig, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    long = len(detector.sent_at) + 10
    detector.frames = lambda trigger: 5 if trigger == long else 4
    stored = list(stored_after(detector, run, long + 15).values())
    assert stored and all(tags == whole(tags[0][0]) for tags in stored)


def test_a_module_that_misses_a_trigger_is_left_out(rig):
    detector = TaggedDetector(rig, 3, rate_hz=2, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    missed = len(detector.sent_at) + 4
    detector.misses = lambda trigger, module: (trigger, module) == (missed, 1)
    stored = stored_after(detector, run, missed + 8)
    assert all(tags == stored[train, 0] for (train, _), tags in stored.items())
    assert whole(missed + 4) in stored.values()


def test_a_module_that_is_as_late_as_its_counter_is_ahead_is_kept_if_that_is_declared(rig):
    def id_of(trigger, module):
        """Module 2 sends the burst of three triggers ago, with the others' frame numbers."""
        return FIRST + trigger - 3 * (module == 2)

    detector = TaggedDetector(
        rig, 3, keys={"arrival_tolerance_s": 0.5}, id_of=id_of, has_stamps=False
    )
    assert 2 in {module for _, module in detector.stored(detector.start_run("--trains", 10))}


def time_error(detector, run, trigger):
    stored_after(detector, run, trigger + 10)
    (row,) = (it for it in detector.ledger(run) if it["train_id"] == FIRST + trigger)
    return abs(row["triggered_at"] - detector.sent_at[trigger])


def test_trigger_times_are_right_just_after_a_short_pause_at_a_low_rate(rig):
    detector = TaggedDetector(rig, rate_hz=2, buffer_s=2, has_stamps=False)
    run = detector.start_run()
    detector.pauses[trigger := len(detector.sent_at) + 4] = 0.3
    assert time_error(detector, run, trigger) < 0.15


def test_trigger_times_are_right_when_the_rate_more_than_doubles_with_no_timestamps(rig):
    detector = TaggedDetector(rig, has_stamps=False)
    run = detector.start_run()
    detector.await_saved(run)
    detector.period_s = 0.04
    assert time_error(detector, run, len(detector.sent_at) + 30) < 0.15


def test_a_train_that_was_held_up_has_the_time_of_its_trigger(rig):
    detector = TaggedDetector(rig, has_stamps=False)
    run = detector.start_run()
    held = len(detector.sent_at) + 10
    detector.misses = lambda trigger, module: time.sleep(2 * (trigger == held))
    detector.await_triggers(40)
    detector.hall.cli("run", "stop").ok()
    detector.hall.cli("run", "wait", run["run"]).ok()
    began = min(sent - trigger / 10 for trigger, sent in enumerate(detector.sent_at))
    for row in detector.ledger(run):
        late = row["triggered_at"] - began - (row["train_id"] - FIRST) / 10
        assert abs(late) < 0.5


@pytest.mark.parametrize(
    ("keys", "has_stamps", "unverified"),
    [(TRUSTED, False, True), (TRUSTED, True, False), ({}, False, False)],
)
def test_trains_that_no_header_ties_to_a_trigger_are_unverified(rig, keys, has_stamps, unverified):
    detector = TaggedDetector(rig, 2, keys=keys, has_stamps=has_stamps)
    hall, run = detector.hall, detector.start_run()
    stored_after(detector, run, len(detector.sent_at) + 10)

    summary = hall.cli("run", "show", run["run"]).one()
    assert summary["unverified"] == ("unverified" in str(summary["warnings"])) == unverified
    rows = [row for row in detector.ledger(run) if row["outcome"] == "complete"]
    assert rows and all(row.get("unverified", False) == unverified for row in rows)
    folder = hall.folder / f"fetched-{run['run']}"
    RunValidator(str(folder)).validate()
    sealed = [it for home in hall.folders.values() for it in home.glob("runs/*/*.h5")]
    assert sealed
    for path in [*sealed, *folder.glob("*.h5")]:
        with h5py.File(path) as file:
            assert file.attrs.get("unverified", 0) == unverified
    assert (RunDirectory(folder, inc_suspect_trains=False).train_ids == []) == unverified
    if unverified:
        ledger = RunDirectory(folder)["HLS_DAQ/LEDGER/0:output", "ledger.unverified"].series()
        assert all(ledger[row["train_id"]] for row in rows)


def test_a_run_that_began_with_timestamps_calls_no_train_complete_without_them(rig):
    detector = TaggedDetector(rig, 2, keys=TRUSTED)
    run = detector.start_run()
    detector.await_saved(run)
    detector.has_stamps, changed = False, len(detector.sent_at)
    stored = stored_after(detector, run, changed + 25)

    assert not run["unverified"]
    assert max(tags[0][0] for tags in stored.values()) <= changed + 2
    assert "no longer gives timestamps" in detector.ledger(run)[-1]["reason"]
