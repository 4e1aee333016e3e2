"""What a run, a reader or a deletion does with constants that do not fit, or no longer do."""

import expect
import pytest
from gain_stages import UNKNOWN
from udp_scenes import HIGH_GAIN, Scenes, level, planes

from trainline_check.rig.waiting import wait_for

PEDESTAL, GAIN = planes(3000, 14000, 15000), planes(508, -17.8, -1.42)


def counting_in_two_cells(rig):
    detector = Scenes(rig, level(3000 + 2 * 508), cells=(0, 1))
    detector.take(pedestal=PEDESTAL[:, :, None].repeat(2, 2), gain=GAIN)
    run = detector.hall.cli("run", "start", "--processing", "photons").one()
    wait_for("a train", lambda: detector.hall.cli("run", "show", run["run"]).one()["complete"])
    return detector, run


@pytest.mark.parametrize(("flags", "cells"), [(HIGH_GAIN, (0, 1)), (0, (2, 3))])
def test_no_complete_train_has_only_unknown_counts(rig, flags, cells):
    detector, run = counting_in_two_cells(rig)
    detector.cells = cells
    detector.show(level(3800, flags=flags))
    detector.hall.cli("run", "stop").ok()
    detector.hall.cli("run", "wait", run["run"])
    assert UNKNOWN not in detector.medians(run)
    assert "has no constants for" in detector.hall.cli("ledger", run["run"]).text


def test_a_train_with_one_cell_that_has_no_constants_keeps_its_other_counts(rig):
    detector, run = counting_in_two_cells(rig)
    detector.cells = (1, 2)
    expect.warning(detector.hall, "has no constants for", "cell 2", timeout_s=30)
    detector.show(level(3000 + 3 * 508))
    detector.hall.cli("run", "stop").ok()
    detector.hall.cli("run", "wait", run["run"])
    assert detector.medians(run) == {2, 3, UNKNOWN}
