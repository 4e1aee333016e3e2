"""The device judges pass honest records, and find each fault in doctored ones."""

import subprocess
import sys
from dataclasses import replace

import pytest

from trainline_check.judge.commands import Command, judge_commands
from trainline_check.judge.subscribers import Expectation, Outage, judge_subscriber, read_tap
from trainline_check.rig import tap

DEVICE = "LOAD/4"
SET = Command(7, DEVICE, given_at=10, timeout_s=1, code=0, ended_at=10.2)
UNKNOWN = replace(SET, code=4, ended_at=11.5)


def driver(*events, at=10.1, device=DEVICE, value=7.0):
    return [{"event": e, "time": at, "device": device, "arguments": [value]} for e in events]


APPLIED = driver("accepted", "applied")


@pytest.mark.parametrize(
    ("command", "log", "fault"),
    [
        (SET, APPLIED, None),
        (UNKNOWN, APPLIED, None),
        (UNKNOWN, [], None),
        (replace(SET, code=None, ended_at=None), driver("accepted"), None),
        (replace(SET, code=1), driver("accepted", "refused"), None),
        (SET, [], "had not been applied"),
        (SET, driver("accepted", "threw"), "had not been applied"),
        (SET, driver("accepted") + driver("applied", at=10.3), "had not been applied"),
        (SET, APPLIED * 2, "more than once"),
        (UNKNOWN, driver("accepted") + APPLIED, "more than once"),
        (SET, driver("accepted", "applied", device="LOAD/5"), "another device"),
        *[(replace(SET, code=code), APPLIED, "told that it was not") for code in (1, 2, 3)],
        (replace(SET, code=3), driver("accepted"), "told that it was not"),
        (UNKNOWN, driver("accepted", "applied", at=11.01), "after its deadline"),
        (replace(SET, code=4), driver("accepted", "applied", at=10.5), "had given up"),
        (SET, APPLIED + driver("accepted", value=8), "nobody sent"),
        (replace(SET, code=-11), [], "undocumented"),
    ],
)
def test_commands(command, log, fault):
    found = [fault in str(violation) for violation in judge_commands([command], log)]
    assert found == ([True] if fault else [])


MOVE = replace(SET, timeout_s=5, ended_at=13, client="a", kind="move")
LATER = replace(MOVE, value=8, given_at=11)
STOP = replace(LATER, client="b", kind="stop")
CANCELLED = replace(MOVE, code=3, cancelled=True)


@pytest.mark.parametrize(
    ("first", "second", "applied", "fault"),
    [
        (MOVE, LATER, [7, 8], None),
        (MOVE, LATER, [8, 7], "overtaken"),
        (MOVE, replace(LATER, client="b"), [8, 7], None),
        (MOVE, replace(LATER, given_at=10.01), [8, 7], None),
        (MOVE, STOP, [7, 8], None),
        (MOVE, STOP, [8, 7], "outlived"),
        (replace(MOVE, kind="setting"), replace(STOP, client="a"), [8, 7], None),
        (CANCELLED, STOP, [8], None),
        (CANCELLED, LATER, [8], "no cause"),
        (replace(CANCELLED, kind="setting"), STOP, [8], "no cause"),
        (replace(CANCELLED, given_at=14, ended_at=15), STOP, [8], "no cause"),
    ],
)
def test_order(first, second, applied, fault):
    log = [
        line
        for turn, value in enumerate(applied)
        for line in driver("accepted", "applied", at=12 + turn / 10, value=value)
    ]
    found = [fault in str(violation) for violation in judge_commands([first, second], log)]
    assert found == ([True] if fault else [])


def change(value, at=None, delay_s=0.01, name="count", **more):
    at = 10 + value / 100 if at is None else at
    return at + delay_s, [{"device": DEVICE, "property": name, "value": value, "time": at, **more}]


def current(value, at=None):
    return change(value, at, current=True)


def mark(event, at=21):
    return at, [{"device": DEVICE, "event": event}]


SETPOINT = change(7, name="setpoint")
OUTAGE = Outage(20, 22, server=1)


@pytest.mark.parametrize(
    ("reads", "expected", "fault"),
    [
        ([change(2), change(3), SETPOINT], {"counts": {DEVICE: 3}, "commands": [SET]}, None),
        ([mark("stale"), current(1), change(2)], {}, None),
        ([mark("gap"), current(9), change(10)], {"commands": [SET]}, None),
        ([mark("stale"), mark("gap"), current(0, at=21), change(1, at=22)], {}, None),
        ([change(2, at=19.6, delay_s=3)], {}, None),
        ([change(2), change("UNKNOWN", at=10, delay_s=1, name="state", doubt_mark=True)], {}, None),
        ([change(3)], {}, "out of sequence"),
        ([change(2), change(2)], {}, "out of sequence"),
        ([change(2), change(1, at=11)], {}, "out of sequence"),
        ([change(2, at=9)], {}, "out of sequence"),
        ([current(1)], {}, "out of sequence"),
        ([current(5)], {}, "out of sequence"),
        ([mark("stale"), current(5)], {}, "out of sequence"),
        ([mark("gap"), current(1)], {}, "out of sequence"),
        ([mark("gap"), current(5), change(7)], {}, "out of sequence"),
        ([SETPOINT, SETPOINT], {}, "out of sequence"),
        ([SETPOINT, change(6, name="setpoint")], {}, "out of sequence"),
        ([change(2, delay_s=0.51)], {}, "late"),
        ([change(2, at=19.4, delay_s=3)], {}, "late"),
        ([change(2, at=21, delay_s=1)], {"outages": [replace(OUTAGE, server=0)]}, "late"),
        ([mark("stale", at=30)], {}, "no outage"),
        ([mark("gap")], {"outages": [replace(OUTAGE, server=0)]}, "no outage"),
        ([change(2)], {"counts": {DEVICE: 3}}, "never heard"),
        ([], {"counts": {"LOAD/5": 0}}, "never heard"),
        ([], {"commands": [SET]}, "never heard"),
        ([SETPOINT], {"commands": [replace(SET, code=3)]}, "not to be applied"),
    ],
)
def test_subscribers(reads, expected, fault):
    expectation = replace(Expectation(servers=3, since=10, outages=[OUTAGE]), **expected)
    hearing = judge_subscriber([current(1), *reads], expectation)
    found = [fault in str(violation) for violation in hearing.violations]
    assert found == ([True] if fault else [])


def test_the_tap_keeps_every_whole_line(tmp_path):
    lines = b"".join(b'{"value":%d}\n' % n for n in range(50_000))
    with open(tmp_path / "tap", "wb") as out:
        argv = [sys.executable, "-IS", tap.__file__]
        subprocess.run(argv, input=lines + b'{"val', stdout=out, check=True)
    heard = [line["value"] for _, lines in read_tap(tmp_path / "tap") for line in lines]
    assert heard == list(range(50_000))
