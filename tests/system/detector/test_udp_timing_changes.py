"""Trains are kept, with their own times, whatever the triggers and the control nodes do."""

import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def stop(detector, run):
    """{trigger: its time in the ledger} of the saved trains."""
    detector.hall.leader()
    detector.hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))
    saved = (row for row in detector.ledger(run) if row["outcome"] == "complete")
    return {row["train_id"] - FIRST: row["triggered_at"] for row in saved}


def least_error(detector, times, triggers):
    errors = [abs(times[it] - detector.sent_at[it]) for it in triggers if it in times]
    assert errors, "none was saved"
    return min(errors)


def await_pause(hall):
    wait_for("the pause", lambda: "no train has come" in hall.cli("status").text)


def test_trains_are_kept_if_the_rate_changes_while_the_control_nodes_are_down(rig):
    detector = TaggedDetector(rig, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, *hall.spec.nodes("control")):
        detector.period_s, changed = 0.06, len(detector.sent_at)
        detector.await_triggers(180)
    assert least_error(detector, stop(detector, run), range(changed + 85, changed + 140)) < 1


@pytest.mark.parametrize("ids_count_on", [False, True])
def test_trains_are_kept_if_a_pause_ends_while_the_control_nodes_are_down(rig, ids_count_on):
    detector = TaggedDetector(rig, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    silent = set(range(len(detector.sent_at) + 1, 10_000)) if ids_count_on else set()
    detector.frames = lambda trigger: 0 if trigger in silent else FRAMES
    detector.is_on = ids_count_on
    await_pause(hall)
    with faults.paused(hall, *hall.spec.nodes("control")):
        silent.clear()
        detector.is_on, resumed = True, len(detector.sent_at)
        detector.await_triggers(80)
    assert least_error(detector, stop(detector, run), range(resumed, resumed + 40)) < 0.6


def test_a_few_trains_between_two_pauses_are_kept_while_the_ids_count_on(rig):
    detector = TaggedDetector(rig, buffer_s=6)
    run = detector.start_run()
    detector.await_saved(run)
    last = len(detector.sent_at) + 1
    shots = range(last + 22, last + 25)
    detector.frames = lambda it: FRAMES if it <= last or it in shots or it > last + 95 else 0
    detector.await_triggers(105)
    assert least_error(detector, stop(detector, run), shots) < 2


def test_the_first_train_after_a_short_pause_has_its_own_time_with_no_timestamps(rig):
    detector = TaggedDetector(rig, buffer_s=20, has_stamps=False)
    run = detector.start_run()
    detector.await_saved(run)
    firsts = range(len(detector.sent_at) + 10, len(detector.sent_at) + 60, 20)
    detector.pauses |= dict.fromkeys(firsts, 0.4)
    detector.await_triggers(70)
    times = stop(detector, run)
    assert any(times[it] - times[it - 1] > 0.3 for it in firsts if {it - 1, it} <= set(times))


def test_trains_between_a_gap_and_a_pause_keep_their_time_in_a_control_outage(rig):
    detector = TaggedDetector(rig, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    silent = set(range(len(detector.sent_at) + 1, 10_000))
    detector.frames = lambda trigger: 0 if trigger in silent else FRAMES
    await_pause(hall)
    with faults.paused(hall, *hall.spec.nodes("control")):
        silent.clear()
        resumed = len(detector.sent_at)
        detector.pauses[resumed + 12] = 2
        detector.await_triggers(40)
    assert least_error(detector, stop(detector, run), range(resumed, resumed + 10)) < 1
