"""Open bugs of declared protection. See docs/known-issues.md."""

import pytest
from catalog.small_halls import happens
from membership.test_membership import edit

from storage.test_declared_survival import declared, losses_survived
from storage.test_survival import light, on, recorded
from trainline_check.rig import faults


class BrokenPromiseError(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


def require(holds, text):
    if not holds:
        raise BrokenPromiseError(text)


@known("an aim that does not cover a run's floor is ignored")
def test_a_run_that_survives_two_machines_is_raised_to_a_rack(rig):
    keys = declared("survive", 2, "machine")
    hall = rig.start(light(rig, hall_keys=keys, **on(*range(6))), dark=False)
    recorded(hall, 5)
    hosts = list(hall.spec.hosts.values())
    racks = f"[racks]\na = {hosts[:3]}\nb = {hosts[3:]}\n"
    edit(rig, hall, hall_keys=declared("survive", 1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    require(happens(lambda: losses_survived(hall, "rack") == 1, 10), "it survives no rack")


@known("a change needs more copies than the loss of the fullest machine leaves")
def test_runs_start_after_the_loss_of_the_machine_that_the_hall_aims_to_survive(rig):
    hall = rig.start(light(rig, **on(0, 1, 2, 0)), dark=False)
    recorded(hall, 5)
    faults.kill(hall, "storage-0", "storage-3")
    start = hall.cli("run", "start", "--trains", 5)
    require("not yet safe" not in start.text, start.text)
    start.ok()
