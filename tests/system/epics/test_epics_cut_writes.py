"""An IOC is cut off in the middle of a long write."""

import subprocess

import pytest
from device_halls import await_value, trainline
from epics_ioc import record

from epics.test_epics_truth import plain_table, start, writable
from trainline_check.rig.waiting import wait_for


def test_pvs_come_back_though_a_write_was_still_being_processed(rig, monkeypatch):
    database = record("ao", "V", VAL=5, PINI="YES") + record("ao", "RAMP", VAL=0, FLNK="WAIT")
    database += record("calcout", "WAIT", CALC="A", ODLY=1000)
    table = plain_table(volts=writable("V"), to=writable("RAMP", access="target"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "to", 0)
    devices["D"].set("to", 1)
    sockets = subprocess.getoutput("ss -Htn state established dport 5064")
    ports = ", ".join(line.split()[2].rpartition(":")[2] for line in sockets.splitlines())
    rule = f"tcp dport {{ {ports} }} tcp sport 5064 drop;"
    chain = f"chain cut {{ type filter hook input priority 0; {rule} }};"
    subprocess.run(["nft", f"table inet epics {{ {chain} }}"], check=True)
    ioc.put("V", 6)
    await_value(devices["D"], "volts", 6)


def test_pvs_stay_unknown_while_a_write_may_still_arrive(rig, monkeypatch):
    database, table = record("ao", "V", VAL=5, PINI="YES"), plain_table(volts=writable("V"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "volts", 5)
    # They drop Channel Access's WRITE_NOTIFY. It follows a TCP header of 32 bytes, and perhaps
    # other messages, whose sizes are multiples of 8.
    rules = "".join(f"tcp dport 5064 @th,{8 * at},16 19 drop;" for at in range(32, 288, 8))
    chain = f"chain cut {{ type filter hook input priority 0; {rules} }};"
    subprocess.run(["nft", f"table inet epics {{ {chain} }}"], check=True)
    with pytest.raises(trainline.Unknown):
        devices["D"].set("volts", 1, timeout=60)
    ioc.put("V", 6)
    await_value(devices["D"], "volts", None)
    with pytest.raises((trainline.Refused, trainline.Failed)):
        devices["D"].set("volts", 2, timeout=60)  # The first could follow it.
    subprocess.run(["nft", "delete table inet epics"], check=True)
    wait_for("the PV", lambda: devices["D"].volts == float(ioc.get("V")), timeout_s=60)
