"""Bugs of the detector's input that are still open. See the README's known issues."""

import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig import faults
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


@pytest.mark.xfail(reason="builders take trains that the catalog has put off for too early")
def test_a_pause_that_ends_while_the_control_nodes_are_down_costs_no_train(rig):
    detector = TaggedDetector(rig, buffer_s=2)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    detector.is_on = False
    wait_for("the pause", lambda: "no train has come" in hall.cli("status").text)
    resumed = len(detector.sent_at)
    with faults.paused(hall, *hall.spec.nodes("control")):
        detector.is_on = True
        detector.await_triggers(45)
    assert (FIRST + resumed + 5, 0) in stored_after(detector, run, resumed + 60)


@pytest.mark.xfail(reason="the catalog keeps the pace that the trains had before")
def test_a_rate_that_changes_while_the_control_nodes_are_down_costs_no_train(rig):
    detector = TaggedDetector(rig, buffer_s=1, period_s=0.109)
    hall, run = detector.hall, detector.start_run()
    detector.await_triggers(30)
    with faults.paused(hall, *hall.spec.nodes("control")):
        detector.period_s, late = 0.1, len(detector.sent_at) + 125
        detector.await_triggers(145)
    assert (FIRST + late, 0) in stored_after(detector, run, late + 30)
