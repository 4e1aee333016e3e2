"""What an IOC keeps, replaces or renames besides what the gateway asked for."""

import os

import pytest
from device_halls import await_value, trainline
from epics_ioc import record

from epics.test_epics_truth import plain_table, start, start_motor, writable
from trainline_check.rig.waiting import wait_for


def test_a_stop_withdraws_a_target_that_was_given_during_a_pause(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch)
    ioc.put("M.SPMG", "Pause")
    ioc.put("M", 5)
    await_value(motor, "targetPosition", 5)
    motor.call("stop", timeout=60).wait()
    ioc.put("M.SPMG", "Go")
    assert (ioc.get("M.VAL"), ioc.get("M.RBV")) == ("0", "0")
    motor.set("targetPosition", 1, timeout=60).wait()


@pytest.mark.skipif("EPICS_MOTOR" in os.environ, reason="the real record does so only by chance")
def test_a_stop_withdraws_a_target_for_which_the_record_was_about_to_set_off(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.05, DLY=1000, POLL=1000)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0.01)
    motor.set("targetPosition", -7, timeout=60)
    motor.call("stop", timeout=60).wait()
    assert ioc.get("M.DVAL") == ioc.get("M.RBV")


def test_a_stop_withdraws_the_target_of_a_retry(rig, monkeypatch):
    """The record makes a move that turns it round as a retry. Pause and Go would resume that."""
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.05, DLY=0.1)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0.01)
    motor.set("targetPosition", -7, timeout=60)
    wait_for("the way back", lambda: float(ioc.get("M.RBV")) < 0)
    assert ioc.get("M.RCNT") == "1"
    motor.call("stop", timeout=60).wait()
    here = ioc.get("M.RBV")
    ioc.put("M.SPMG", "Pause")
    wait_for("the record to rest", lambda: ioc.get("M.DMOV") == "1")
    ioc.put("M.SPMG", "Go")
    assert [ioc.get(f"M.{it}") for it in ("VAL", "DVAL", "RBV")] == [here] * 3


def turn_round(rig, monkeypatch):
    """The move is underway, and the record has not set off for its target."""
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.05, DLY=1000, POLL=1000)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0.01)
    return ioc, motor, motor.set("targetPosition", -7, timeout=60)


@pytest.mark.skipif("EPICS_MOTOR" in os.environ, reason="the real record does so only by chance")
def test_a_move_that_is_paused_as_it_turns_round_finishes_after_go(rig, monkeypatch):
    ioc, motor, move = turn_round(rig, monkeypatch)
    ioc.put("M.SPMG", "Pause")
    await_value(motor, "state", "ON")
    motor.set("speed", 20, timeout=60).wait()
    ioc.put("M.SPMG", "Go")
    move.wait()
    assert ioc.get("M.RBV") == "-7"


@pytest.mark.skipif("EPICS_MOTOR" in os.environ, reason="the real record does so only by chance")
def test_a_move_that_another_client_has_interrupted_leaves_no_target(rig, monkeypatch):
    ioc, _, move = turn_round(rig, monkeypatch)
    ioc.put("M.STOP", 1)
    with pytest.raises(trainline.Interrupted, match="stopped or redirected"):
        move.wait()
    assert ioc.get("M.DVAL") == ioc.get("M.RBV")


def test_a_write_to_a_part_of_an_array_does_not_replace_the_rest(rig, monkeypatch):
    database = record("waveform", "W", FTVL="DOUBLE", NELM=3, INP="[1,2,3]", PINI="YES")
    pvs = {"first": writable("W.[0]"), "last": writable("W.VAL[2]")}
    table = plain_table(all=writable("W.[0:2]", "numbers"), **pvs)
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "")
    for name in pvs:
        with pytest.raises(trainline.Failed):
            devices["D"].set(name, 9, timeout=60)
    assert ioc.get("W") == "3 1 2 3"
    devices["D"].set("all", [4, 5, 6], timeout=60)
    assert ioc.get("W") == "3 4 5 6"


def test_a_state_that_is_renamed_shows_its_new_label(rig, monkeypatch):
    database = record("bo", "B", ZNAM="out", VAL=0, PINI="YES")
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(label=writable("B", "text")))
    await_value(devices["D"], "label", "out")
    ioc.put("B.ZNAM", "parked")
    await_value(devices["D"], "label", "parked")


def test_a_write_to_a_later_element_of_an_empty_array_does_not_become_its_first(rig, monkeypatch):
    database = record("waveform", "W", FTVL="DOUBLE", NELM=3, PINI="YES")
    table = plain_table(all=writable("W.[0:2]", "numbers"), last=writable("W.[2]"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "W.[2] cannot be read as the type number")
    with pytest.raises(trainline.Failed, match="a part of an array"):
        devices["D"].set("last", 9, timeout=60)
    assert ioc.get("W.NORD") == "0"
