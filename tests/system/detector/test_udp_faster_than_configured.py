"""A detector that speeds up in a run still has `buffer_s` of buffer."""

import pytest
from tagged_detector import TaggedDetector, misplaced

from trainline_check.rig import faults


@pytest.mark.parametrize(
    ("rate_hz", "paused"), [(1, None), (1, "builder-0"), (10, "frontend-0"), (10, "frontend-1")]
)
def test_a_detector_that_speeds_up_to_100_hz_loses_no_train(rig, rate_hz, paused):
    detector = TaggedDetector(rig, 2, rate_hz, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    detector.period_s = 0.01
    detector.await_triggers(100)
    with faults.paused(hall, *filter(None, [paused])):
        detector.await_triggers(100)
    detector.await_triggers(200)
    hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))
    rows = detector.ledger(run)
    assert len(rows) >= 400
    assert [row for row in rows if row["outcome"] != "complete"] == []
