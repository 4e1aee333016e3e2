"""Bugs of the detector's input that are still open."""

import numpy as np
import pytest
from tagged_detector import FIRST, TaggedDetector


@pytest.mark.xfail(reason="the map of IDs to times keeps the configured period", strict=False)
def test_trigger_times_follow_a_rate_that_is_five_percent_off(rig):
    detector = TaggedDetector(rig, period_s=1 / 10.5)
    run = detector.start_run("--trains", 40)
    detector.stored(run)
    rows = detector.ledger(run)
    errors = [row["triggered_at"] - detector.sent_at[row["train_id"] - FIRST] for row in rows]
    assert np.quantile(np.abs(errors), 0.9) <= 0.015
