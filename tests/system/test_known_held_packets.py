"""Bugs with held-up packets that are still open."""

import time

import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="it looks like a detector that has stopped", strict=False)
def test_a_run_that_is_stopped_while_packets_are_held_up_has_their_trains(rig):
    detector = TaggedDetector(rig)
    detector.start_run()
    held = len(detector.sent_at) + 20

    def frames(trigger):
        time.sleep(2 if trigger == held else 0)
        return FRAMES

    detector.frames = frames
    wait_for("the hold-up", lambda: len(detector.sent_at) > held)
    detector.hall.cli("run", "stop").ok()
    assert detector.hall.cli("run", "list").one()["last_train"] >= FIRST + held
