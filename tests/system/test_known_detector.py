"""Bugs of the detector's input that are still open."""

import numpy as np
import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def stop_after(detector, trigger):
    wait_for("later trains", lambda: len(detector.sent_at) > trigger)
    detector.hall.cli("run", "stop").ok()


@pytest.mark.xfail(reason="only the control nodes compare the modules' IDs", strict=False)
def test_an_offset_that_begins_while_no_control_node_answers_is_left_out(rig):
    detector = TaggedDetector(rig, 3, buffer_s=2)
    run = detector.start_run()
    since = len(detector.sent_at) + 20
    detector.id_of = lambda trigger, module: FIRST + trigger + 3 * (module == 0 and trigger > since)
    wait_for("some trains", lambda: len(detector.sent_at) > since - 10)
    faults.pause(detector.hall, 3, *detector.hall.spec.nodes("control"))
    stop_after(detector, since + 50)
    assert not misplaced(detector.stored(run))


@pytest.mark.xfail(reason="with no timestamps, it looks like trains that catch up", strict=False)
def test_bursts_of_twice_the_length_are_not_stored_with_neither_ids_nor_timestamps(rig):
    detector = TaggedDetector(rig, keys={"udp_train_id": "frame_number"}, has_stamps=False)
    run = detector.start_run()
    since = len(detector.sent_at) + 10
    detector.frames = lambda trigger: 2 * FRAMES if trigger > since else FRAMES
    stop_after(detector, since + 10)
    assert max(tags[0][0] for tags in detector.stored(run).values()) <= since


@pytest.mark.xfail(reason="the map of IDs to times keeps the configured period", strict=False)
def test_trigger_times_follow_a_rate_that_is_five_percent_off(rig):
    detector = TaggedDetector(rig, period_s=1 / 10.5)
    run = detector.start_run("--trains", 40)
    detector.stored(run)
    rows = detector.ledger(run)
    errors = [row["triggered_at"] - detector.sent_at[row["train_id"] - FIRST] for row in rows]
    assert np.quantile(np.abs(errors), 0.9) <= 0.015
