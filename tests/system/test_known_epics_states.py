"""An open bug of the EPICS gateway. See the README's known issues."""

import pytest
from device_halls import await_value, trainline
from epics_ioc import record
from test_epics_truth import plain_table, start, writable


@pytest.mark.xfail(reason="a state that is not there looks like one whose raw value is 0")
def test_a_state_beyond_an_unlabelled_table_is_refused(rig, monkeypatch):
    _, _, devices = start(
        rig,
        monkeypatch,
        record("mbbo", "G", ZRVL=1, ONVL=2, TWVL=4, VAL=1, PINI="YES"),
        plain_table(g=writable("G", "integer")),
    )
    await_value(devices["D"], "g", 1)
    with pytest.raises(trainline.Failed):
        devices["D"].set("g", 3, timeout=20)
