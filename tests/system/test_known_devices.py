"""Bugs of the devices that are still open."""

import subprocess

import device_halls
import pytest
from device_halls import MOTOR, SERVERS, await_value, trainline
from epics_ioc import record, start_beamline
from test_device_claims import SERVER, start
from test_epics_truth import plain_table, writable

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for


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


@pytest.mark.xfail(reason="a clock that is ahead looks like a long downtime", strict=False)
def test_a_lock_holds_while_a_restarted_servers_clock_is_ahead(rig):
    clock = WrongClock(rig.folder, 0)
    hall, motor = start(rig, wrappers={SERVER: clock.wrapper})
    motor.lock("scan", 1000)
    faults.kill(hall, SERVER)
    clock.step_to(3600)
    hall.revive(SERVER)
    with pytest.raises(trainline.Refused, match="is locked"):
        trainline.connect(hall.cli.config, timeout=60)[motor.name].speed = 2


@pytest.mark.xfail(reason="the write could still follow a later one", strict=False)
def test_pvs_come_back_though_a_write_was_on_its_way(rig, monkeypatch):
    database, table = record("ao", "V", VAL=5, PINI="YES"), plain_table(volts=writable("V"))
    ioc, _, devices = start_beamline(rig, monkeypatch, database, table)
    await_value(devices["D"], "volts", 5)
    # It drops what begins with Channel Access's WRITE_NOTIFY, after a TCP header of 32 bytes.
    rule = "tcp dport 5064 @th,256,16 19 drop;"
    chain = f"chain cut {{ type filter hook input priority 0; {rule} }};"
    subprocess.run(["nft", f"table inet epics {{ {chain} }}"], check=True)
    with pytest.raises(trainline.Unknown):
        devices["D"].set("volts", 1, timeout=60)
    ioc.put("V", 6)
    wait_for("the PV", lambda: devices["D"].volts == 6, timeout_s=8)
