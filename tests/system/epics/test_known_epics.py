"""Open bugs of the EPICS gateway. See docs/known-issues.md."""

import pytest
from device_halls import await_value
from epics_ioc import record
from recording.test_known_requests import known

from epics.test_epics_other_values import READY
from epics.test_epics_truth import plain_table, start, writable

SHUTTER = record("mbbo", "PV", ONST="Open", ONVL=4, TWST="Shut", TWVL=8, **READY)


@known("states 0 and 1 always pass, a blank label counts as a state, and a boolean has no limits")
@pytest.mark.parametrize(
    ("database", "kind", "value"),
    [
        pytest.param(SHUTTER, "integer", 0, id="state"),
        pytest.param(SHUTTER, "text", "", id="label"),
        pytest.param(
            record("ao", "PV", DRVL=2, DRVH=4, VAL=3, PINI="YES"), "boolean", 1, id="limits"
        ),
    ],
)
def test_a_value_that_the_record_cannot_take_is_not_sent(rig, monkeypatch, database, kind, value):
    ioc, hall, devices = start(rig, monkeypatch, database, plain_table(it=writable("PV", kind)))
    await_value(devices["D"], "status", "")
    held = ioc.get("PV")
    code = hall.cli("set", "D", "it", value, "--timeout", 60).code
    assert (code, ioc.get("PV")) == (1, held)
