"""An IOC is cut off in the middle of a long write."""

import subprocess

from device_halls import await_value
from epics_ioc import record
from test_epics_truth import plain_table, start, writable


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
