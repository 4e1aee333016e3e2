"""Open bugs of declared protection. See docs/known-issues.md."""

import expect
import pytest

from storage.test_declared_survival import destroy
from storage.test_survival import light, on, recorded
from storage.test_unsettled_shares import holders_of_constants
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


@known("constants are kept for one loss, and a run does not wait for their repair")
def test_a_run_that_begins_after_one_loss_survives_the_next(rig):
    hall = rig.start(light(rig, storage=5, extra_toml="[recovery]\nrepair_after_s = 600\n"))
    expect.at_rest(hall)
    first, second, *_ = holders_of_constants(hall, 1)
    destroy(hall, first)
    run = recorded(hall, 5)
    destroy(hall, second)
    fetch = hall.cli("fetch", run.run, rig.folder / "fetched")
    require("constants for module" not in fetch.text, fetch.text)
    fetch.ok()
