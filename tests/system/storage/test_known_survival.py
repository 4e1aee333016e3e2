"""Open bugs of declared protection. See docs/known-issues.md."""

import pytest

from storage.test_survival import light, on, recorded
from trainline_check.rig import faults


class BrokenPromiseError(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


def require(holds, text):
    if not holds:
        raise BrokenPromiseError(text)


@known("a change needs more copies than the loss of the fullest machine leaves")
def test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 0)), dark=False)
    recorded(hall, 5)
    faults.kill(hall, "storage-0", "storage-3")
    start = hall.cli("run", "start", "--trains", 5)
    require("not yet safe" not in start.text, start.text)
    start.ok()
