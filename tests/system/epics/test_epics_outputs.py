"""A write has finished only once its record has given the value to the hardware."""

import re
import subprocess
from contextlib import suppress
from datetime import datetime

import device_halls
import pytest
from device_halls import await_value, trainline
from epics_ioc import BASE, Ioc, confine, record, tool

from epics.test_epics_truth import plain_table, start, writable
from trainline_check.rig.waiting import wait_for


def start_output(rig, monkeypatch, access, kind="ao", pv="V", **fields):
    fields["OUTA" if kind == "dfanout" else "OUT"] = "HARDWARE PP"
    database = record(kind, "V", VAL=0, PINI="YES", **fields)
    database += record("ao", "HARDWARE", VAL=0) + record("event", "TRIGGER", VAL="go")
    table = plain_table(volts=writable(pv, access=access))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    devices.timeout = 60
    await_value(devices["D"], "status", "")
    return ioc, devices


@pytest.mark.parametrize(
    ("kind", "fields", "cause", "output"),
    [
        ("ao", {"OROC": 10}, "OROC", "10"),
        ("ao", {"SIMM": "YES"}, "simulation", "0"),
        ("longout", {"SIMM": "YES"}, "simulation", "0"),
        ("longout", {"OOPT": "When Zero"}, "OOPT", "0"),
        ("dfanout", {"SELM": "Specified", "SELN": 0}, "SELN", "0"),
    ],
)
def test_a_value_that_the_record_keeps_to_itself_is_unknown(
    rig, monkeypatch, kind, fields, cause, output
):
    ioc, devices = start_output(rig, monkeypatch, "target", kind, **fields)
    with pytest.raises(trainline.Unknown, match=cause):
        devices["D"].set("volts", 500).wait()
    assert ioc.get("HARDWARE") == output
    assert devices.compare({"D": {"volts": 500}})


def test_a_step_within_the_slew_limit_finishes(rig, monkeypatch):
    ioc, devices = start_output(rig, monkeypatch, "target", OROC=10)
    devices["D"].set("volts", 8).wait()
    assert ioc.get("HARDWARE") == "8"


def test_a_scanned_ramp_finishes_as_it_arrives(rig, monkeypatch):
    ioc, devices = start_output(rig, monkeypatch, "target", OROC=10, SCAN=".1 second")
    devices["D"].set("volts", 300).wait()
    assert ioc.get("HARDWARE") == "300"


@pytest.mark.parametrize("access", ["setting", "target"])
def test_a_write_to_a_scanned_record_is_underway_until_its_scan(rig, monkeypatch, access):
    ioc, devices = start_output(rig, monkeypatch, access, SCAN="Event", EVNT="go")
    write = devices["D"].set("volts", 5)
    with pytest.raises(TimeoutError):
        write.wait(0.5)
    assert ioc.get("HARDWARE") == "0"
    wait_for("its end", lambda: ioc.put("TRIGGER.PROC", 1) or devices["D"].state == "ON")
    write.wait()
    assert ioc.get("HARDWARE") == "5"


@pytest.mark.xfail(raises=trainline.Unknown, strict=True, reason="one command is underway")
def test_writes_to_two_scanned_records_of_one_device_both_finish(rig, monkeypatch):
    database = "".join(record("ao", it, VAL=0, PINI="YES", SCAN="Event", EVNT="go") for it in "AB")
    database += record("event", "TRIGGER", VAL="go")
    ioc, _, devices = start(
        rig, monkeypatch, database, plain_table(a=writable("A"), b=writable("B"))
    )
    devices.timeout = 60
    await_value(devices["D"], "status", "")
    writes = [devices["D"].set(name, 5) for name in "ab"]
    wait_for("their end", lambda: ioc.put("TRIGGER.PROC", 1) or all(it.done for it in writes))
    for write in writes:
        write.wait()


def test_a_write_that_no_scan_follows_ends_as_unknown(rig, monkeypatch):
    _, devices = start_output(rig, monkeypatch, "target", SCAN="Event", EVNT="never")
    with pytest.raises(trainline.Unknown, match="has not been scanned"):
        devices["D"].set("volts", 5).wait()


def test_a_scanned_setting_neither_holds_up_its_device_nor_ends_its_move(rig, monkeypatch):
    database = record("ao", "V", VAL=0, PINI="YES", SCAN="Event", EVNT="never")
    database += record("ao", "TO", VAL=0, FLNK="WAIT") + record("calcout", "WAIT", ODLY=1000)
    patient = writable("V").replace("}", ", timeout_s = 30 }")
    table = plain_table(patient=patient, volts=writable("V"), to=writable("TO", access="target"))
    _, _, devices = start(rig, monkeypatch, database, table)
    devices.timeout = 60
    await_value(devices["D"], "to", 0)
    await_value(devices["D"], "patient", 0)
    devices["D"].set("patient", 1, timeout=20)
    move = devices["D"].set("to", 1)
    with pytest.raises(trainline.Unknown, match="has yet to output it"):
        devices["D"].set("volts", 2)
    with pytest.raises(TimeoutError):
        move.wait(0.5)


@pytest.mark.parametrize(
    ("kind", "fields"),
    [("longout", {"OOPT": "When Non-zero"}), ("dfanout", {"SELM": "Specified", "SELN": 1})],
)
def test_a_value_that_the_records_option_lets_out_finishes(rig, monkeypatch, kind, fields):
    ioc, devices = start_output(rig, monkeypatch, "setting", kind, **fields)
    devices["D"].set("volts", 5).wait()
    assert ioc.get("HARDWARE") == "5"


def test_a_target_that_a_calcout_holds_back_is_unknown(rig, monkeypatch):
    ioc, devices = start_output(
        rig, monkeypatch, "target", "calcout", "V.A", CALC="A", OOPT="When Zero"
    )
    with pytest.raises(trainline.Unknown, match="OOPT"):
        devices["D"].set("volts", 500).wait()
    assert ioc.get("HARDWARE") == "0"
    ioc.put("V.OOPT", "Every Time")
    devices["D"].set("volts", 5).wait()
    assert ioc.get("HARDWARE") == "5"


def test_a_target_in_a_scanned_calcout_is_underway_until_its_scan(rig, monkeypatch):
    ioc, devices = start_output(
        rig, monkeypatch, "target", "calcout", "V.A", CALC="A", SCAN="Event", EVNT="go"
    )
    write = devices["D"].set("volts", 5)
    with pytest.raises(TimeoutError):
        write.wait(0.5)
    wait_for("its end", lambda: ioc.put("TRIGGER.PROC", 1) or devices["D"].state == "ON")
    write.wait()
    assert ioc.get("HARDWARE") == "5"

    ioc.put("V.DISA", 1)
    with pytest.raises(trainline.Unknown, match="disabled"):
        devices["D"].set("volts", 6).wait()


def test_a_setting_in_a_calcout_needs_no_output(rig, monkeypatch):
    ioc, devices = start_output(
        rig, monkeypatch, "setting", "calcout", "V.B", CALC="A<B", OOPT="When Zero"
    )
    devices["D"].set("volts", 5).wait()
    assert ioc.get("V.B") == "5"


@pytest.mark.parametrize("kind", ["mbbo", "mbboDirect"])
def test_a_number_that_would_lose_bits_is_not_sent(rig, monkeypatch, kind):
    ioc, devices = start_output(rig, monkeypatch, "setting", kind, DTYP="Raw Soft Channel", NOBT=3)
    devices["D"].set("volts", 7).wait()
    with pytest.raises(trainline.Failed):
        devices["D"].set("volts", 12).wait()
    assert ioc.get("HARDWARE") == "7"


@pytest.mark.parametrize("kind", ["mbbo", "mbboDirect"])
def test_a_soft_record_outputs_more_bits_than_it_names(rig, monkeypatch, kind):
    ioc, devices = start_output(rig, monkeypatch, "setting", kind, NOBT=3)
    devices["D"].set("volts", 12).wait()
    assert ioc.get("HARDWARE") == "12"


def test_a_bit_has_finished_only_once_its_word_is_output(rig, monkeypatch):
    ioc, devices = start_output(
        rig, monkeypatch, "setting", "mbboDirect", "V.B2", SCAN="Event", EVNT="go"
    )
    write = devices["D"].set("volts", 1)
    with pytest.raises(TimeoutError):
        write.wait(0.5)
    wait_for("its end", lambda: ioc.put("TRIGGER.PROC", 1) or devices["D"].state == "ON")
    write.wait()
    assert ioc.get("HARDWARE") == "4"

    ioc.put("V.SCAN", "Passive")
    ioc.put("V.SIMM", "YES")
    with pytest.raises(trainline.Unknown, match="simulation"):
        devices["D"].set("volts", 0).wait()
    assert ioc.get("HARDWARE") == "4"


def test_a_slow_target_is_underway_though_its_field_rounds_to_float32(rig, monkeypatch):
    database = record("waveform", "V", FTVL="FLOAT", NELM=1, PINI="YES", FLNK="WAIT")
    database += record("calcout", "WAIT", ODLY=1000, SDIS="IDLE") + record("bo", "IDLE", VAL=1)
    table = plain_table(to=writable("V", "numbers", "target"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "")
    ioc.put("IDLE", 0)
    devices["D"].set("to", [0.1], timeout=60)
    assert devices["D"].state == "MOVING"


def test_a_text_reaches_an_integer_as_the_number_that_was_checked(rig, monkeypatch):
    database = record("longout", "V", VAL=0, PINI="YES")
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(v=writable("V", "text")))
    for text, number in ("1e3", "1000"), ("010", "10"), ("7", "7"):
        with suppress(trainline.Unknown):  # It reads back as another text.
            devices["D"].set("v", text, timeout=60).wait()
        assert ioc.get("V") == number


@pytest.mark.parametrize("option", ["On Change", "Transition To Zero"])
def test_a_repeated_value_that_the_record_does_not_output_is_unknown(rig, monkeypatch, option):
    ioc, devices = start_output(rig, monkeypatch, "target", "longout", OOPT=option)
    ioc.put("HARDWARE", 7)
    with pytest.raises(trainline.Unknown, match="OOPT"):
        devices["D"].set("volts", 0).wait()


@pytest.mark.parametrize(
    ("kind", "pv", "fields"), [("longout", "V", {}), ("calcout", "V.A", {"CALC": "A"})]
)
def test_a_write_finishes_just_if_its_change_is_output(rig, monkeypatch, kind, pv, fields):
    ioc, devices = start_output(rig, monkeypatch, "target", kind, pv, OOPT="On Change", **fields)
    ioc.put("V.MDEL", 1)  # A calcout also applies it to its output.
    for option in "On Change", "Transition To Zero", "Transition To Non-zero":
        ioc.put("V.OOPT", option)
        for value in 5, 5, 6, 9, 0, 0:
            ioc.put("HARDWARE", -1)
            finished = False
            with suppress(trainline.Unknown):
                devices["D"].set("volts", value).wait()
                finished = True
            assert finished == (ioc.get("HARDWARE") == str(value)), (option, value)


def test_a_change_to_a_scanned_record_finishes(rig, monkeypatch):
    ioc, devices = start_output(
        rig, monkeypatch, "setting", "longout", OOPT="On Change", SCAN=".1 second"
    )
    devices["D"].set("volts", 5).wait()
    assert ioc.get("HARDWARE") == "5"


def test_the_first_write_to_a_record_that_outputs_changes_finishes(rig, monkeypatch):
    database = record("longout", "V", OOPT="On Change", OUT="HARDWARE PP")
    database += record("ao", "HARDWARE", VAL=0)
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(v=writable("V")))
    devices["D"].set("v", 5, timeout=60).wait()
    assert ioc.get("HARDWARE") == "5"


def test_a_write_to_a_longout_of_an_older_base_does_not_wait_for_its_option(rig, monkeypatch):
    confine(monkeypatch)
    names = ["a", "b", "c"]
    ioc = Ioc(rig, "".join(record("longout", name, VAL=0, PINI="YES") for name in names))
    types = (BASE / "dbd/softIoc.dbd").read_text()
    older = re.sub(r"(?s)(recordtype\(longout\).*?field\()OOPT", r"\1GONE", types, count=1)
    (ioc.folder / "older.dbd").write_text(older)
    ioc.start("-D", "older.dbd")
    assert ioc.get("a.GONE") == "Every Time"
    _, devices = device_halls.start(rig, plain_table(**{name: writable(name) for name in names}))
    devices.timeout = 60
    delays = []
    for name in names:
        await_value(devices["D"], name, 0)
        sent = datetime.now()
        devices["D"].set(name, 5).wait()
        _, day, time, *_ = subprocess.check_output([tool("caget"), "-w", "10", "-a", name]).split()
        delays.append(datetime.fromisoformat(f"{day.decode()} {time.decode()}") - sent)
    assert 0 < min(delays).total_seconds() < 1.5  # The gateway waits that long for a field.


@pytest.mark.parametrize(("mode", "idle", "busy"), [("Specified", 2, 1), ("Mask", 6, 3)])
def test_a_dfanout_must_select_a_link_that_leads_somewhere(rig, monkeypatch, mode, idle, busy):
    ioc, devices = start_output(rig, monkeypatch, "setting", "dfanout", SELM=mode, SELN=idle)
    with pytest.raises(trainline.Unknown, match="SELN"):
        devices["D"].set("volts", 5).wait()
    assert ioc.get("HARDWARE") == "0"
    ioc.put("V.SELN", busy)
    devices["D"].set("volts", 6).wait()
    assert ioc.get("HARDWARE") == "6"

    ioc.put("V.OUTA", "NOWHERE CA")
    with pytest.raises(trainline.Unknown):
        devices["D"].set("volts", 7).wait()


def test_a_value_in_a_seq_is_output_only_when_that_is_triggered(rig, monkeypatch):
    database = record("seq", "V", LNK0="HARDWARE PP", PINI="YES") + record("ao", "HARDWARE", VAL=0)
    table = plain_table(
        to=writable("V.DO0", access="target"), staged=writable("V.DO0"), go=writable("V")
    )
    ioc, _, devices = start(rig, monkeypatch, database, table)
    devices.timeout = 60
    await_value(devices["D"], "status", "")
    with pytest.raises(trainline.Unknown, match="triggered"):
        devices["D"].set("to", 5).wait()
    devices["D"].set("staged", 6).wait()
    assert ioc.get("HARDWARE") == "0"
    devices["D"].set("go", 1).wait()
    assert ioc.get("HARDWARE") == "6"
