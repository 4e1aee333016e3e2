"""An open bug of trigger times in a control outage. See the README's known issues."""

import pytest
from tagged_detector import FRAMES, TaggedDetector
from test_udp_timing_changes import await_pause, least_error, stop

from trainline_check.rig import faults


@pytest.mark.xfail(reason="the newest timing is carried back to the gap's end", strict=False)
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
