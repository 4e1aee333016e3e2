"""A text that Channel Access would cut to 39 bytes."""

from contextlib import suppress

from device_halls import await_value, trainline
from epics_ioc import record

from epics.test_epics_truth import plain_table, start, writable
from trainline_check.rig.waiting import wait_for


def test_a_long_string_is_read_whole(rig, monkeypatch):
    table = plain_table(plain=writable("PATH", "text"), long=writable("PATH.VAL$", "text"))
    _, _, devices = start(rig, monkeypatch, record("lso", "PATH", SIZV=200), table)
    device, path = devices["D"], "/a/long/path" * 8
    devices.timeout = 60
    wait_for("both PVs", lambda: "disconnected" not in device.status)
    with suppress(trainline.Unknown):  # A starved IOC may confirm it late.
        device.set("long", path)
    await_value(device, "plain", path)
