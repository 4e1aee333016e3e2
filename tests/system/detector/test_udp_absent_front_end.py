"""With no front-end to ask, the clock does not tell which trains a detector has sent."""

import time

from tagged_detector import FIRST, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_trains_after_a_pause_that_no_front_end_reported_are_kept(rig):
    detector = TaggedDetector(rig, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, "frontend-0"):
        detector.is_on = False
        time.sleep(9)  # Longer than the buffer, and than a silent node is waited for.
    wait_for("the pause", lambda: "no train has come" in hall.cli("status").text)
    resumed = FIRST + len(detector.sent_at)
    detector.is_on = True
    detector.await_triggers(40)
    hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    assert not misplaced(stored)
    assert any((train, 0) in stored for train in range(resumed, resumed + 30))
