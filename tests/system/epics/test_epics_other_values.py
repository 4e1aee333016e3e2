"""Writes that an IOC would take for another value, or never output."""

import pytest
from device_halls import await_value, trainline
from epics_ioc import MOTOR_FIELDS, record

from epics.test_epics_truth import plain_table, start, writable
from trainline_check.rig.waiting import wait_for

READY = {"VAL": 1, "PINI": "YES"}


def test_a_value_that_the_ioc_would_take_for_another_is_not_sent(rig, monkeypatch):
    database = record("mbbo", "GAIN", ZRST="1", ONST="2", TWST="4", THST="8", FVVL=9, **READY)
    database += record("mbbo", "BITS", **READY) + record("bo", "BIT", **READY)
    database += record("int64out", "BIG", **READY) + record("ao", "V", DRVH=10, **READY)
    cases = {  # A property's PV and type, a value that it takes, and some that it does not.
        "label": ("GAIN", "text", "4", ["3", ""]),
        "index": ("GAIN", "integer", 5, [4, 16]),
        "bits": ("BITS", "integer", 77, [-1]),
        "bit": ("BIT", "integer", 0, [5]),
        "big": ("BIG", "integer", 2**53 - 1, [2**53 + 1]),
        "volts": ("V", "text", "7", ["99", ""]),
    }
    table = plain_table(**{name: writable(*it[:2]) for name, it in cases.items()})
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "")
    for name, (pv, _, good, bad) in cases.items():
        devices["D"].set(name, good, timeout=60)
        held = ioc.get(pv)
        for value in bad:
            with pytest.raises(trainline.Failed):
                devices["D"].set(name, value, timeout=60)
        assert ioc.get(pv) == held


def test_a_write_that_the_next_scan_replaces_is_not_applied(rig, monkeypatch):
    scanned = READY | {"SCAN": "Event", "EVNT": "never"}
    database = record("ao", "AUTO", **READY) + record("ao", "V", DOL="AUTO", **scanned)
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(volts=writable("V")))
    await_value(devices["D"], "volts", 1)
    devices["D"].set("volts", 2, timeout=60)
    ioc.put("V.OMSL", "closed_loop")
    with pytest.raises(trainline.Unknown):
        devices["D"].set("volts", 3, timeout=60)


def test_a_state_without_a_label_may_output_zero(rig, monkeypatch):
    database = record("mbbo", "RANGE", ZRVL=4, ONVL=2, TWVL=0, **READY)
    table = plain_table(
        range='{ pv = "RANGE", type = "integer", access = "setting", limits = [0, 3] }'
    )
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "range", 1)
    devices["D"].set("range", 2, timeout=60)
    with pytest.raises(trainline.Failed):
        devices["D"].set("range", 3, timeout=60)
    assert (devices["D"].range, ioc.get("RANGE.RVAL")) == (2, "0")


def test_many_values_that_the_ioc_rounds_are_restored(rig, monkeypatch):
    names = [f"v{n}" for n in range(9)]
    database = "".join(record("ao", it, FLNK=f"{it}:R", **READY) for it in names)
    for it in names:
        database += record("calcout", f"{it}:R", INPA=it, CALC="NINT(A)", OUT=f"{it} NPP")
    pvs = {it: f'{{ pv = "{it}", access = "setting", tolerance = 0.5 }}' for it in names}
    _, _, devices = start(rig, monkeypatch, database, plain_table(**pvs))
    await_value(devices["D"], "status", "")
    devices.timeout = 60
    devices.restore({"D": dict.fromkeys(names, 3.2)})
    assert devices.save() == {"D": dict.fromkeys(names, 3)}


def test_a_value_that_an_unsigned_field_would_wrap_is_not_sent(rig, monkeypatch):
    kinds = ["ao", "bi", "fanout", "mbbo", "mbboDirect"]
    database = "".join(record(it, it, **READY) for it in kinds)
    bits = {"mbbo.FFVL": 32, "mbbo.IVOV": 16, "mbboDirect.SHFT": 16, "mbboDirect.B1F": 8}
    bits |= {"ao.ROFF": 32, "bi.SVAL": 32, "bi.TPRO": 8, "fanout.SELN": 16}
    table = plain_table(**{f"v{n}": writable(pv, "integer") for n, pv in enumerate(bits)})
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "")
    for n, pv in enumerate(bits):
        devices["D"].set(f"v{n}", 1, timeout=60)
        for value in -1, 2 ** bits[pv]:
            with pytest.raises(trainline.Failed):
                devices["D"].set(f"v{n}", value, timeout=60)
        assert ioc.get(pv) == "1"


def test_no_value_wraps_round_in_a_field_other_than_val(rig, monkeypatch):
    database = record("mbbo", "M", VAL=0, PINI="YES")
    _, _, devices = start(rig, monkeypatch, database, plain_table(shift=writable("M.SHFT")))
    await_value(devices["D"], "status", "")
    with pytest.raises(trainline.Failed):
        devices["D"].set("shift", 70000, timeout=60)


def test_a_state_beyond_an_unlabelled_table_is_refused(rig, monkeypatch):
    database = record("mbbo", "G", ZRVL=1, ONVL=2, TWVL=4, **READY)
    _, _, devices = start(rig, monkeypatch, database, plain_table(g=writable("G", "integer")))
    await_value(devices["D"], "g", 1)
    with pytest.raises(trainline.Failed):
        devices["D"].set("g", 3, timeout=20)


def test_limits_keep_a_write_within_an_unlabelled_table(rig, monkeypatch):
    database = record("mbbo", "G", ZRVL=1, ONVL=2, TWVL=4, **READY)
    table = plain_table(g='{ pv = "G", type = "integer", access = "setting", limits = [0, 2] }')
    ioc, _, devices = start(rig, monkeypatch, database, table)
    with pytest.raises(trainline.Invalid):
        devices["D"].set("g", 3, timeout=60)
    assert ioc.get("G.RVAL") == "2"


def test_a_field_of_unknown_type_takes_a_value_that_could_wrap_only_within_limits(rig, monkeypatch):
    monkeypatch.delenv("EPICS_MOTOR", raising=False)  # Only the imitation has these fields.
    limited = '{ pv = "M.SLNG", access = "setting", limits = [-5, 5] }'
    pvs = {name: writable(f"M.{name}") for name in ("UCHR", "USHT", "ULNG", "BDST")}
    database = record("motor", "M", **MOTOR_FIELDS)
    ioc, _, devices = start(rig, monkeypatch, database, plain_table(SLNG=limited, **pvs))
    await_value(devices["D"], "status", "")
    for name, too_large in {"UCHR": 200, "USHT": 2**16, "ULNG": 2**32}.items():
        devices["D"].set(name, 100, timeout=60)
        for value in -1, too_large:
            with pytest.raises(trainline.Failed, match="`limits`"):
                devices["D"].set(name, value, timeout=60)
        assert ioc.get(f"M.{name}") == "100"
    for name in "SLNG", "BDST":
        devices["D"].set(name, -1, timeout=60)


def test_save_leaves_out_what_the_gateway_would_not_write_back(rig, monkeypatch):
    database = record("ao", "V", DRVL=5, DRVH=10, VAL=7, PINI="YES")
    database += record("ai", "I", LOPR=0, HOPR=10, **READY)
    database += record("waveform", "EMPTY", FTVL="DOUBLE", NELM=3, PINI="YES")
    table = plain_table(v=writable("V"), i=writable("I"), empty=writable("EMPTY", "numbers"))
    ioc, _, devices = start(rig, monkeypatch, database, table)
    devices.timeout = 60
    await_value(devices["D"], "status", "")
    for held, saved in (50, {"v": 7}), (2, {"v": 7, "i": 2}):
        ioc.put("I", held)
        with pytest.warns(UserWarning, match="D empty"):
            wait_for("the values", lambda saved=saved: devices.save() == {"D": saved})


def test_state_zero_and_a_boolean_are_checked_like_any_other_value(rig, monkeypatch):
    database = record("mbbo", "FOIL", ONST="In", ONVL=1, TWST="Out", TWVL=2, **READY)
    database += record("mbbo", "PLAIN", ONVL=1, TWVL=2, **READY)
    database += record("ao", "V", VAL=8, DRVL=5, DRVH=10, PINI="YES")
    bad = {"index": ("FOIL", "integer", 0), "label": ("FOIL", "text", "")}
    bad |= {"flag": ("FOIL", "boolean", False), "on": ("V", "boolean", True)}
    pvs = {name: writable(*it[:2]) for name, it in bad.items()}
    table = plain_table(plain=writable("PLAIN", "integer"), **pvs)
    ioc, _, devices = start(rig, monkeypatch, database, table)
    await_value(devices["D"], "status", "")
    for name, (_, _, value) in bad.items():
        with pytest.raises(trainline.Failed):
            devices["D"].set(name, value, timeout=60)
    devices["D"].set("plain", 0, timeout=60)
    assert [ioc.get(it) for it in ("FOIL.RVAL", "V", "PLAIN.RVAL")] == ["1", "8", "0"]
