"""A value that does not fit its declared type is unknown."""

import math

import numpy as np
from device_halls import await_value, trainline
from epics.test_epics_truth import plain_table, start
from epics_ioc import record

from devices.test_unreached_values import lab  # noqa: F401


def test_a_pv_is_a_boolean_only_while_it_holds_a_whole_number(rig, monkeypatch):
    table = plain_table(isOpen='{ pv = "C.A", type = "boolean" }')
    ioc, _, devices = start(rig, monkeypatch, record("calc", "C", CALC="1", PINI="YES"), table)
    for held, shown in ("0", False), ("nan", None), ("4", True), ("0.5", None):
        ioc.put("C.A", held)
        await_value(devices["D"], "isOpen", shown)


def test_a_python_driver_publishes_no_other_value_than_it_gave(lab):  # noqa: F811
    class Supply(trainline.Driver):
        flag, count = trainline.Property(bool), trainline.Property(int)
        text, trace = trainline.Property(str), trainline.Property(list)

        def __init__(self):
            drivers.append(self)

    cases = {
        "flag": [(np.True_, True), (math.nan, None), (0, False), ("0", None)],
        "count": [(3.0, 3), (2.5, None), (np.int64(2**60 + 1), 2**60 + 1), (math.inf, None)],
        "text": [(b"ready", "ready")],
        "trace": [((1, 2), [1, 2]), ("12", None)],
    }
    (server, devices), drivers = lab, []
    with server(Supply):
        for name, pairs in cases.items():
            for given, shown in pairs:
                setattr(drivers[0], name, given)
                assert devices["S"].get(name) == shown
