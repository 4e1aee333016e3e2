"""Writes and values of which Channel Access by itself gives a wrong idea."""

import subprocess
from contextlib import suppress
from itertools import pairwise

import pytest
from device_halls import SERVERS, await_value, frozen, trainline
from epics_ioc import MOTOR_FIELDS, record, start_beamline

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

MOTOR_TABLE = '[[devices]]\nname = "D"\nclass = "epics_motor"\npv = "M"\nwritable = true\n'


def plain_table(**pvs):
    lines = (f"pvs.{name} = {entry}\n" for name, entry in pvs.items())
    return '[[devices]]\nname = "D"\nclass = "epics"\n' + "".join(lines)


def writable(pv, kind="number", access="setting"):
    return f'{{ pv = "{pv}", type = "{kind}", access = "{access}" }}'


def start(rig, monkeypatch, database, table):
    ioc, hall, devices = start_beamline(rig, monkeypatch, database, table)
    await_value(devices["D"], "state", "ON")
    return ioc, hall, devices


def start_motor(rig, monkeypatch, **fields):
    database = record("motor", "M", **MOTOR_FIELDS | fields)
    ioc, _, devices = start(rig, monkeypatch, database, MOTOR_TABLE)
    motor = devices["D"]
    wait_for("the motor", lambda: motor.state == "ON" and "disconnected" not in motor.status)
    return ioc, motor


def test_a_stop_holds_while_the_motor_turns_round(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.5, DLY=3)
    motor.set("targetPosition", 7)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0)
    motor.set("targetPosition", -7)
    wait_for("the turn", lambda: ioc.get("M.MOVN") == "0" or float(ioc.get("M.RBV")) < 0)
    motor.call("stop").wait()
    assert ioc.get("M.DMOV") == "1" and float(ioc.get("M.RBV")) > -5


def test_a_move_whose_record_reports_an_error_has_not_failed(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, RLNK="NOWHERE CA")
    with pytest.raises(trainline.Unknown):
        motor.set("targetPosition", 3)
    wait_for("the move", lambda: ioc.taken() == [("M", 3)])


def test_a_write_has_failed_only_if_the_field_is_as_it_was(rig, monkeypatch):
    database = record("calc", "GAP", CALC="A+1", PINI="YES")
    table = plain_table(formula=writable("GAP.CALC", "text"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "formula", "A+1")
    with pytest.raises(trainline.Unknown):
        devices["D"].set("formula", "A*(2")
    assert ioc.get("GAP.CALC") == "A*(2"
    wait_for("the old formula to go", lambda: devices["D"].formula != "A+1")


def test_a_write_to_a_scanned_record_is_applied_only_if_that_is_enabled(rig, monkeypatch):
    scanned = {"VAL": 1, "PINI": "YES", "SCAN": "Event", "EVNT": "never"}
    interlock = "AN:INTERLOCK:WHOSE:NAME:IS:LONGER:THAN:A:STRING"
    database = record("bo", interlock, VAL=0) + record("ao", "LINKED", SDIS=interlock, **scanned)
    database += record("ao", "DIRECT", **scanned)
    table = plain_table(linked=writable("LINKED"), direct=writable("DIRECT"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    for name, switch in [("linked", interlock), ("direct", "DIRECT.DISA")]:
        await_value(devices["D"], name, 1)
        devices["D"].set(name, 2)
        ioc.put(switch, 1)
        with pytest.raises(trainline.Unknown, match="is disabled"):
            devices["D"].set(name, 3)


def test_a_value_that_would_wrap_round_or_pass_a_limit_is_not_sent(rig, monkeypatch):
    arrays = {"ULONG": (2**32 - 1, -1), "USHORT": (65535, 70000), "UCHAR": (255, -1)}
    arrays |= {"INT64": (-5, 0.5), "DOUBLE": (10, 99)}
    database = record("int64out", "STEPS", VAL=1, PINI="YES")
    for kind in arrays:
        database += record("aao", kind, FTVL=kind, NELM=4, PINI="YES", HOPR=10 * (kind == "DOUBLE"))
    table = plain_table(STEPS=writable("STEPS"), **{it: writable(it, "numbers") for it in arrays})
    _, _, devices = start(rig, monkeypatch, database, table)
    cases = [(name, [1, good], [1, bad]) for name, (good, bad) in arrays.items()]
    for name, good, bad in [*cases, ("STEPS", 2**40, 2.5), ("STEPS", -3, 1e30)]:
        wait_for(name, lambda it=name: devices["D"].get(it) is not None)
        devices["D"].set(name, good)
        with pytest.raises(trainline.Failed, match=r"cannot hold|is limited"):
            devices["D"].set(name, bad)
        await_value(devices["D"], name, good)


def test_any_field_follows_the_alarm_of_its_record(rig, monkeypatch):
    database = record("ao", "ADC", VAL=5, PINI="YES", HIHI=1)
    database += record("ai", "GAUGE", DTYP="Raw Soft Channel", INP="ADC CP MS")
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(raw='"GAUGE.RVAL"'))
    await_value(devices["D"], "raw", 5)
    for severity, raw, alarm in [
        ("INVALID", None, "alarm"),
        ("MINOR", 5, "warning"),
        ("NO_ALARM", 5, "none"),
    ]:
        ioc.put("ADC.HHSV", severity)
        await_value(devices["D"], "raw", raw)
        await_value(devices["D"], "alarm", alarm)


def test_a_restart_shows_no_setting_that_the_ioc_no_longer_holds(rig, monkeypatch):
    database, table = record("ao", "V", VAL=0, PINI="YES"), plain_table(volts=writable("V"))
    ioc, hall, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "volts", 0)
    devices["D"].set("volts", 120).wait()
    ioc.put("V", 5)
    await_value(devices["D"], "volts", 5)
    lowered = devices["D"].read("volts").time
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    await_value(devices["D"], "volts", 5)
    assert {it.value for it in devices["D"].history("volts") if it.time > lowered} == {None, 5}


def test_a_write_that_outlasts_a_freeze_does_not_block_its_ioc(rig, monkeypatch):
    monkeypatch.setenv("EPICS_CA_CONN_TMO", "1")  # So libca gives up after 6 s, and not 35.
    database = record("ao", "V", VAL=5, PINI="YES") + record("ao", "RAMP", VAL=0, FLNK="WAIT")
    database += record("calcout", "WAIT", CALC="A", ODLY=1000)
    table = plain_table(volts=writable("V"), to=writable("RAMP", access="target"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    device = devices["D"]
    await_value(device, "to", 0)
    device.set("to", 1)
    with frozen(ioc.process):
        wait_for("libca to give up", lambda: "is disconnected" in device.status)
    await_value(device, "to", 1)
    await_value(device, "volts", 5)
    await_value(device, "state", "ON")
    await_value(device, "status", "")
    back = device.read("status").time
    with suppress(trainline.Unknown, trainline.Failed):
        device.set("to", 2, timeout=30)
    device.set("volts", 6)
    assert ioc.get("V") == "6"
    assert not [it.value for it in device.history("status") if it.time > back]


@pytest.mark.parametrize("status", ["does not answer", "is disconnected"])
def test_pvs_come_back_though_their_old_connection_stays_silent(rig, monkeypatch, status):
    """The second status comes once libca itself has given up waiting."""
    if status == "is disconnected":
        monkeypatch.setenv("EPICS_CA_CONN_TMO", "1")
    database, table = record("ao", "V", VAL=5, PINI="YES"), plain_table(volts=writable("V"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "volts", 5)
    sockets = subprocess.check_output(
        ["ss", "-Htn", "state", "established", "dport", "5064"], text=True
    )
    ports = [line.split()[2].rpartition(":")[2] for line in sockets.splitlines()]
    rule = f"tcp dport {{ {', '.join(ports)} }} tcp sport 5064 drop;"
    chain = f"chain cut {{ type filter hook input priority 0; {rule} }};"
    with frozen(ioc.process):
        subprocess.run(["nft", f"table inet epics {{ {chain} }}"], check=True)
        rig.stack.callback(subprocess.run, ["nft", "delete table inet epics"], check=True)
        wait_for(status, lambda: status in devices["D"].status)
    ioc.put("V", 6)
    await_value(devices["D"], "volts", 6)
    await_value(devices["D"], "state", "ON")
    devices["D"].set("volts", 7)


def test_a_motor_keeps_its_state_while_a_move_waits_for_a_slow_stop(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.5, DLY=7)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0)
    motor.set("targetPosition", -7, timeout=60)  # A stop takes a while if it is turning round.
    motor.stop(timeout=60)
    motor.set("targetPosition", 0, timeout=60).wait(60)
    assert "UNKNOWN" not in [state.value for state in motor.history("state")]


def test_an_ioc_that_has_just_been_found_is_not_doubted(rig, monkeypatch):
    _, hall, devices = start(rig, monkeypatch, record("motor", "M", **MOTOR_FIELDS), MOTOR_TABLE)
    devices.timeout = 60
    motor = devices["D"]
    for _ in range(8):
        await_value(motor, "state", "ON")
        hall.cli("down", *SERVERS).ok()
        hall.revive(*SERVERS)
    await_value(motor, "state", "ON")
    states = motor.history("state")
    pairs = [it for it in pairwise(states) if (it[0].value, it[1].value) == ("ON", "UNKNOWN")]
    # A real stall can do so too, but not time after time.
    assert sum(doubt.time - on.time < 0.001 for on, doubt in pairs) <= 1, states
