"""Bugs of the detector's input that are still open. See the README's known issues."""

import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig.waiting import wait_for


def stored_after(detector, run, trigger):
    wait_for("later trains", lambda: len(detector.sent_at) > trigger)
    detector.hall.cli("run", "stop").ok()
    return detector.stored(run)


@pytest.mark.xfail(reason="only arrivals show it, and it looks like a slower path")
def test_a_small_offset_is_left_out_with_neither_counters_nor_timestamps(rig):
    def id_of(trigger, module):
        return FIRST + trigger + (module == 0)

    counters = [1, 100_001, 200_001]
    detector = TaggedDetector(rig, 3, 100, 2, counters=counters, id_of=id_of, has_stamps=False)
    assert not misplaced(detector.stored(detector.start_run("--trains", 50)))


@pytest.mark.xfail(reason="with no timestamps, it looks like two trains that were held up")
def test_one_burst_of_twice_the_length_after_a_pause_is_not_stored(rig):
    detector = TaggedDetector(rig, keys={"udp_train_id": "frame_number"}, has_stamps=False)
    run = detector.start_run()
    long = len(detector.sent_at) + 10
    detector.pauses[long] = 2
    detector.frames = lambda trigger: FRAMES * (1 + (trigger == long))
    assert long not in {tags[0][0] for tags in stored_after(detector, run, long + 10).values()}


@pytest.mark.xfail(reason="with no timestamps, it looks like one burst of twice the length")
def test_a_trigger_that_comes_nearly_a_period_early_is_kept(rig):
    detector = TaggedDetector(rig, keys={"udp_train_id": "frame_number"}, has_stamps=False)
    run = detector.start_run()
    detector.pauses[early := len(detector.sent_at) + 15] = -0.09
    assert early in {tags[0][0] for tags in stored_after(detector, run, early + 10).values()}


@pytest.mark.xfail(reason="with no timestamps, it is the same as a module whose IDs are behind")
def test_a_module_that_is_as_late_as_its_counter_is_ahead_is_kept(rig):
    def id_of(trigger, module):
        """Module 2 sends the burst of three triggers ago, with the others' frame numbers."""
        return FIRST + trigger - 3 * (module == 2)

    detector = TaggedDetector(rig, 3, id_of=id_of, has_stamps=False)
    assert 2 in {module for _, module in detector.stored(detector.start_run("--trains", 10))}


def time_error(detector, run, trigger):
    stored_after(detector, run, trigger + 10)
    (row,) = (it for it in detector.ledger(run) if it["train_id"] == FIRST + trigger)
    return abs(row["triggered_at"] - detector.sent_at[trigger])


@pytest.mark.xfail(reason="the trains that show a pause come later than its first can wait")
def test_trigger_times_are_right_just_after_a_short_pause_at_a_low_rate(rig):
    detector = TaggedDetector(rig, rate_hz=2, buffer_s=2, has_stamps=False)
    run = detector.start_run()
    detector.pauses[trigger := len(detector.sent_at) + 4] = 0.3
    assert time_error(detector, run, trigger) < 0.15


@pytest.mark.xfail(reason="with no timestamps, a high rate looks like trains that catch up")
def test_trigger_times_are_right_when_the_rate_more_than_doubles_with_no_timestamps(rig):
    detector = TaggedDetector(rig, has_stamps=False)
    run = detector.start_run()
    detector.await_saved(run)
    detector.period_s = 0.04
    assert time_error(detector, run, len(detector.sent_at) + 30) < 0.15
