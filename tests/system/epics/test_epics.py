"""What "applied" and "finished" mean through the EPICS gateway, against a real IOC."""

import math
import os

import device_halls
import pytest
from device_halls import await_value, frozen, trainline
from epics_ioc import MOTOR_FIELDS, confine, record, start_beamline, witnessed

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

DATABASE = "".join(
    [
        record("motor", "M1", **MOTOR_FIELDS),
        record("ai", "GAUGE", VAL=1.5, HIGH=5, HSV="MINOR", HIHI=9, HHSV="MAJOR", PINI="YES"),
        witnessed("ao", "VOLTS", VAL=1, DRVL=-10, DRVH=10, MDEL=3),
        witnessed("ao", "OFF", VAL=1, DISA=1),
        witnessed("ao", "LOCKED", VAL=1, DISP=1),
        witnessed("ao", "GUARDED", VAL=1, ASG="GUARDED"),
        record("ao", "BROKEN", VAL=1, OUT="NOWHERE"),
        record("ao", "CLAMPED", VAL=1, FLNK="CLAMP"),  # With limits that no client can see.
        record("calcout", "CLAMP", INPA="CLAMPED", CALC="MIN(A,10)", OUT="CLAMPED NPP"),
        record("ao", "SLOW", VAL=0, FLNK="DELAY"),
        record("calcout", "DELAY", ODLY=2.5, CALC="0"),
        record("longout", "COUNT", VAL=3),
        record("bo", "SWITCH", VAL=0, ZNAM="Off", ONAM="On"),
        record("stringout", "NAME", VAL="5 \\xb5m"),
        record("waveform", "PATH", FTVL="CHAR", NELM=200),
        record("waveform", "TRACE", FTVL="FLOAT", NELM=4),
    ]
)

TABLES = """
[[devices]]
name = "PLAIN"
class = "epics"
pvs.gauge = "GAUGE"
pvs.watched = "VOLTS"
pvs.volts = { pv = "VOLTS", access = "setting", unit = "V" }
pvs.off = { pv = "OFF", access = "setting" }
pvs.locked = { pv = "LOCKED", access = "setting" }
pvs.guarded = { pv = "GUARDED", access = "setting" }
pvs.broken = { pv = "BROKEN", access = "setting" }
pvs.clamped = { pv = "CLAMPED", access = "setting" }
pvs.slow = { pv = "SLOW", access = "target" }
pvs.hurried = { pv = "SLOW", access = "setting", timeout_s = 0.2 }

[[devices]]
name = "TYPES"
class = "epics"
pvs.count = { pv = "COUNT", type = "integer", access = "setting" }
pvs.amount = { pv = "COUNT", access = "setting" }
pvs.on = { pv = "SWITCH", type = "boolean", access = "setting" }
pvs.label = { pv = "SWITCH", type = "text", access = "setting" }
pvs.title = { pv = "NAME", type = "text", access = "setting" }
pvs.path = { pv = "PATH", type = "text", access = "setting" }
pvs.trace = { pv = "TRACE", type = "numbers", access = "setting" }
pvs.mistaken = "TRACE"
pvs.missing = "NO:SUCH:PV"

[[devices]]
name = "GAUGE"
class = "epics"
pvs.pressure = "GAUGE"

[[devices]]
name = "MOTOR"
class = "epics_motor"
pv = "M1"
writable = true

[[devices]]
name = "WATCHED_MOTOR"
class = "epics_motor"
pv = "M1"
"""


@pytest.fixture
def beamline(rig, monkeypatch):
    ioc, hall, connection = start_beamline(rig, monkeypatch, DATABASE, TABLES)
    await_ready(connection)
    return ioc, hall, connection


def await_ready(connection):
    for name in ("gauge", "volts", "locked", "clamped", "slow"):
        wait_for(name, lambda it=name: connection["PLAIN"].get(it) is not None)
    await_value(connection["PLAIN"], "state", "ON")
    await_value(connection["MOTOR"], "status", "")
    wait_for("the motor", lambda: connection["MOTOR"].state != "ERROR")


def test_a_late_monitor_leaves_no_value_that_the_record_has_silently_replaced(beamline):
    ioc, hall, connection = beamline
    core = max(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{ioc.process.pid}/task"):
        os.sched_setaffinity(int(thread), [core])
    for value in range(11, 41):
        assert hall.cli("set", "PLAIN", "clamped", value).code == 4
        await_value(connection["PLAIN"], "clamped", 10)


def test_a_write_is_applied_only_if_the_record_took_it(beamline):
    ioc, hall, connection = beamline
    plain = connection["PLAIN"]

    def expect(name, value, code, cause):
        answer = hall.cli("set", "PLAIN", name, value)
        assert (answer.code, cause in answer.text) == (code, True), answer.text

    plain.set("volts", 2).wait()
    assert plain.volts == 2  # Though the change is within the monitor's deadband.
    expect("watched", 3, 2, "read-only")
    expect("volts", 50, 1, "limited to between -10 and 10")
    expect("locked", 2, 1, "DISP")
    expect("guarded", 2, 1, "no write access")
    expect("clamped", 50, 4, "was sent 50.0, but holds 10.0")
    expect("off", 2, 4, "is disabled")
    expect("broken", 2, 4, "is INVALID, with the status LINK")
    assert (plain.volts, plain.get("locked"), plain.clamped) == (2, 1, 10)
    assert (plain.off, plain.broken) == (None, None)
    assert ioc.taken() == [("VOLTS", 2)]

    move = plain.set("slow", 1)
    await_value(plain, "state", "MOVING")
    with pytest.raises(trainline.Failed, match="still processing"):
        plain.set("slow", 2)
    plain.set("volts", 7).wait()
    move.wait()
    assert ioc.get("DELAY.DLYA") == "0"
    with pytest.raises(trainline.Unknown, match="did not confirm"):
        plain.set("hurried", 3)
    assert plain.state == "ON"


def test_types_and_alarms(beamline):
    ioc, _, connection = beamline
    types, gauge = connection["TYPES"], connection["GAUGE"]
    await_value(types, "title", "5 µm")
    assert (types.get("count"), types.on, types.label) == (3, False, "Off")
    written = {"count": -7, "label": "On", "title": "né", "path": "/x" * 60, "trace": [1, 2.5]}
    for name, value in written.items():
        types.set(name, value).wait()
        assert types.get(name) == value
    assert (ioc.get("COUNT"), ioc.get("SWITCH"), ioc.get("NAME")[0]) == ("-7", "On", "n")
    types.set("on", False).wait()
    await_value(types, "label", "Off")
    types.set("trace", [0.1]).wait()  # Which the PV's single precision rounds.
    bad = [("amount", 2.5), ("count", 2**40), ("title", "x" * 40), ("label", "Ajar")]
    for name, value in [*bad, ("trace", [1] * 5)]:
        with pytest.raises(trainline.Failed):
            types.set(name, value)
    assert (ioc.get("COUNT"), ioc.get("SWITCH")) == ("-7", "Off")
    assert (types.mistaken, types.missing, types.state, types.alarm) == (None, None, "ON", "alarm")
    await_value(types, "status", "NO:SUCH:PV is disconnected, and 1 more of its PVs are unknown")

    for pressure, alarm in [(6, "warning"), (10, "alarm"), (1, "none")]:
        ioc.put("GAUGE", pressure)
        await_value(gauge, "alarm", alarm)
        assert gauge.pressure == pressure


def test_a_move_has_finished_only_if_the_motor_arrived(beamline):
    ioc, _, connection = beamline
    motor = connection["MOTOR"]

    def far_move():
        """One that takes a minute, and has got going."""
        start = motor.actualPosition
        motor.set("speed", 0.1).wait()
        move = motor.set("targetPosition", 7)
        wait_for("motion", lambda: motor.actualPosition > start)
        await_value(motor, "state", "MOVING")
        return move

    def arrive(position):
        motor.set("speed", 20).wait()
        motor.set("targetPosition", position).wait()
        assert math.isclose(motor.actualPosition, position, abs_tol=MOTOR_FIELDS["RDBD"])
        assert (motor.state, ioc.get("M1.DMOV")) == ("ON", "1")

    for position in (1, 1, 1.0001, -0.5):
        arrive(position)
    with pytest.raises(trainline.Invalid, match="read-only"):
        connection["WATCHED_MOTOR"].set("targetPosition", 2)

    taken = ioc.taken()
    with pytest.raises(trainline.Failed, match="limited to between -10 and 10"):
        motor.set("targetPosition", 50)
    for field, value, usual, target, cause in [
        ("SPMG", "Pause", "Go", 2, "Stop or Pause"),
        ("SET", 1, 0, 2, "redefine"),
        ("DISP", 1, 0, 2, "DISP"),
        ("BDST", 3, 0, -9, "soft limit"),
    ]:
        ioc.put(f"M1.{field}", value)
        with pytest.raises(trainline.Failed, match=cause):
            motor.set("targetPosition", target)
        ioc.put(f"M1.{field}", usual)
    assert (ioc.taken(), float(ioc.get("M1.VAL"))) == (taken, -0.5)

    move = far_move()
    motor.call("stop").wait()
    assert ioc.get("M1.DMOV") == "1"
    with pytest.raises(trainline.Interrupted, match="it was stopped"):
        move.wait()

    move = far_move()
    arrive(0)
    with pytest.raises(trainline.Interrupted, match="a later move"):
        move.wait()

    for field, value in [("STOP", 1), ("VAL", 0.1)]:
        move = far_move()
        ioc.put(f"M1.{field}", value)
        with pytest.raises(trainline.Interrupted, match="stopped or redirected"):
            move.wait()

    motor.set("speed", 1).wait()
    move = motor.set("targetPosition", 2)
    ioc.put("M1.SPMG", "Pause")
    await_value(motor, "status", "M1.SPMG is Stop or Pause")
    ioc.put("M1.SPMG", "Go")
    move.wait()
    assert math.isclose(motor.actualPosition, 2, abs_tol=MOTOR_FIELDS["RDBD"])

    motor.set("speed", 20).wait()
    with pytest.raises(trainline.Interrupted, match="ended at 8, not 9: it is at a limit switch"):
        motor.set("targetPosition", 9).wait()
    arrive(7)

    ioc.put("M1.DISA", 1)
    with pytest.raises(trainline.Unknown, match="is disabled"):
        motor.set("targetPosition", 6)
    assert (motor.targetPosition, float(ioc.get("M1.RBV"))) == (None, 7)


def test_outages_leave_unknowns_and_cause_no_write(beamline):
    ioc, hall, connection = beamline
    plain, motor = connection["PLAIN"], connection["MOTOR"]
    plain.set("volts", 5).wait()
    motor.set("speed", 0.1).wait()

    def check_outage(move):
        with pytest.raises(trainline.Unknown, match="out of reach"):
            move.wait()
        await_value(plain, "state", "ERROR")
        await_value(motor, "state", "ERROR")
        await_value(motor, "actualPosition", None)
        assert plain.volts is None
        with pytest.raises(trainline.Refused):
            plain.set("volts", 6)

    move = motor.set("targetPosition", 6)
    with frozen(ioc.process):
        with pytest.raises((trainline.Failed, trainline.Refused)):
            plain.set("volts", 6)
        check_outage(move)
    await_ready(connection)
    await_value(plain, "volts", 5)
    await_value(motor, "state", "MOVING")

    motor.call("stop").wait()
    move = motor.set("targetPosition", 7)
    slow = plain.set("slow", 1)
    ioc.kill()
    check_outage(move)
    with pytest.raises(trainline.Unknown, match="SLOW"):
        slow.wait()
    ioc.start()
    await_ready(connection)
    await_value(plain, "volts", 1)

    faults.kill(hall, "device-server-0")
    hall.revive("device-server-0")
    await_ready(connection)
    await_value(plain, "volts", 1)
    assert (motor.speed, motor.targetPosition) == (MOTOR_FIELDS["VELO"], 0)
    assert ioc.taken() == [("VOLTS", 5), ("M1", 6), ("M1", 7)]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ('class = "epics"', "pvs must be a table"),
        ('class = "epics"\npvs.a = "X Y"', "pvs.a: pv must name a PV"),
        ('class = "epics"\npvs.a = { pv = "X", acess = "setting" }', "there is no key acess"),
        ('class = "epics"\npvs.a = { pv = "X", access = "rw" }', "read_only, setting, target"),
        ('class = "epics"\npvs.state = "X"', "repeated property state"),
        ('class = "epics_motor"\npv = "M1.VAL"', "with no field"),
    ],
)
def test_a_bad_table_is_refused(rig, monkeypatch, keys, cause):
    confine(monkeypatch)
    hall = rig.configure(device_halls.spec(rig, f"[[devices]]\n{keys}\n"))
    answer = hall.cli("up", "--detach")
    assert (answer.code, cause in answer.text) == (2, True), answer.text
