"""Bugs of the devices that are still open."""

import subprocess
from contextlib import suppress

import device_halls
import pytest
from device_halls import MOTOR, SERVERS, await_value
from epics_ioc import record
from test_epics_truth import plain_table, start, writable

from trainline_check.rig import faults


@pytest.mark.xfail(reason="with no majority, only the disk can keep a setting", strict=False)
def test_a_setting_from_a_time_with_no_quorum_outlives_the_disk(rig):
    hall, devices = device_halls.start(rig)
    faults.kill(hall, "control-1", "control-2")
    devices[MOTOR].set("speed", 3).wait()
    faults.kill(hall, SERVERS[0], "control-0")
    hall.wipe(SERVERS[0])
    hall.revive("control-1", "control-2")
    hall.revive(SERVERS[0])
    assert devices[MOTOR].speed == 3


@pytest.mark.xfail(reason="PVs stay on a connection that has an unanswered write", strict=False)
def test_pvs_come_back_though_a_write_was_unanswered(rig, monkeypatch):
    database = record("ao", "V", VAL=5, PINI="YES") + record("ao", "RAMP", VAL=0, FLNK="WAIT")
    database += record("calcout", "WAIT", CALC="A", ODLY=1000)
    table = plain_table(volts=writable("V"), to=writable("RAMP", access="target"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "to", 0)
    devices["D"].set("to", 1)
    sockets = subprocess.getoutput("ss -Htn state established dport 5064")
    port = sockets.split()[2].rpartition(":")[2]
    chain = f"chain cut {{ type filter hook input priority 0; tcp dport {port} drop; }};"
    subprocess.run(["nft", f"table inet epics {{ {chain} }}"], check=True)
    ioc.put("V", 6)
    with suppress(TimeoutError):
        await_value(devices["D"], "volts", 6)
    assert devices["D"].volts == 6
