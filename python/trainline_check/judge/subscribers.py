"""Judges all that one `watch` of the counters LOAD/n printed while faults came and went."""

import json
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ..history import Json
from .commands import NOT_APPLIED, Command
from .devices import DEADLINE_S
from .promises import Promise, Violation

Reads = Iterable[tuple[float, list[Json]]]  # Lines, and when they were heard.


@dataclass(frozen=True)
class Outage:
    """A time in which updates may be late, stale or skipped. Their order must hold even then."""

    start: float
    end: float
    server: int | None = None  # None stands for all.

    def covers(self, server: int, start: float, end: float) -> bool:
        return self.server in (None, server) and self.start <= end and start <= self.end


@dataclass(frozen=True)
class Expectation:
    servers: int
    since: float  # When the subscription was under way.
    outages: Sequence[Outage] = ()
    # What it must have heard by its end: at least these counts, and these devices' commands.
    counts: Mapping[str, int] = field(default_factory=dict)
    commands: Sequence[Command] = ()


@dataclass
class Hearing:
    violations: list[Violation]
    marks: dict[str, int]
    # Of each change that no outage excuses.
    changed_at: NDArray[np.float64]
    delay_s: NDArray[np.float64]


def server_of(device: str, servers: int) -> int:
    return int(device.rpartition("/")[2]) % servers


def read_tap(file: Path) -> Iterator[tuple[float, list[Json]]]:
    """Reads what rig/tap.py wrote."""
    for block in (b"\n" + file.read_bytes()).split(b"\n@")[1:]:
        heard_at, _, lines = block.rstrip().partition(b"\n")
        yield float(heard_at), json.loads(b"[%b]" % lines.replace(b"\n", b","))


def judge_subscriber(reads: Reads, expected: Expectation) -> Hearing:
    listener = _Listener(expected)
    for heard_at, lines in reads:
        for line in lines:
            listener.hear(line, heard_at)
    return listener.conclude()


@dataclass(slots=True)
class _Device:
    server: int
    count: int | None = None
    counted_at: float = 0
    # The marks since its last count.
    stale: bool = False
    gap: bool = False
    last_gap_at: float = 0


class _Listener:
    def __init__(self, expected: Expectation) -> None:
        self._expected = expected
        self._devices: dict[str, _Device] = {}
        self._newest = [0.0] * expected.servers
        self._setpoints: set[float] = set()
        self._faults: list[str] = []
        self._needless_marks: list[str] = []
        self._marks = {"stale": 0, "gap": 0}
        self._changes = array("d")  # The time, the time heard and the server of each.

    def hear(self, line: Json, heard_at: float) -> None:
        name = line["device"]
        if not (device := self._devices.get(name)):
            device = self._devices[name] = _Device(server_of(name, self._expected.servers))
        if "event" in line:
            self._mark(device, line, heard_at)
            return
        if line["property"] == "count":
            self._count(device, line)
        elif line["property"] == "setpoint":
            self._setpoint(device, line)
        if "current" not in line and "doubt_mark" not in line:  # A doubt is dated back.
            if line["time"] < self._newest[device.server]:
                self._faults.append(f"{line} is out of sequence among its server's changes")
            self._newest[device.server] = line["time"]
            self._changes.extend((line["time"], heard_at, device.server))

    def _mark(self, device: _Device, line: Json, heard_at: float) -> None:
        self._marks[line["event"]] += 1
        if line["event"] == "gap":
            device.gap, device.last_gap_at = True, heard_at
        else:
            device.stale = True
        if not any(o.covers(device.server, heard_at, heard_at) for o in self._expected.outages):
            self._needless_marks.append(f"{line} at {heard_at:.3f}")

    def _count(self, device: _Device, line: Json) -> None:
        count, last = line["value"], device.count
        if last is None:
            sound = "current" in line
        elif "current" not in line:
            sound = count == last + 1
        elif device.gap:  # Only a restart, which is marked stale, takes a counter back.
            sound = count > last or device.stale
        else:
            sound = device.stale and count == last
        if not sound or line["time"] < device.counted_at:
            self._faults.append(f"{line} is out of sequence after {device}")
        device.count, device.counted_at = count, line["time"]
        device.stale = device.gap = False

    def _setpoint(self, device: _Device, line: Json) -> None:
        if "current" not in line and line["value"] in self._setpoints:
            self._faults.append(f"{line} is out of sequence after {device}")
        self._setpoints.add(line["value"])

    def _omissions(self) -> Iterator[str]:
        for name, count in self._expected.counts.items():
            device = self._devices.get(name)
            if not device or device.count is None or device.count < count:
                yield f"never heard {name} reach {count}: {device}"
        for command in self._expected.commands:
            heard, device = command.value in self._setpoints, self._devices.get(command.device)
            if heard and command.code in NOT_APPLIED:
                yield f"heard the value of {command}, which was not to be applied"
            skipped = device and device.last_gap_at > command.given_at
            if command.code == 0 and not heard and not skipped:
                yield f"never heard the value of {command}"

    def conclude(self) -> Hearing:
        changed_at, heard_at, server = np.array(self._changes).reshape(-1, 3).T
        due = changed_at >= self._expected.since
        for outage in self._expected.outages:
            hit = (changed_at + DEADLINE_S >= outage.start) & (changed_at <= outage.end)
            due &= ~(hit if outage.server is None else hit & (server == outage.server))
        changed_at, delay_s = changed_at[due], (heard_at - changed_at)[due]
        faults = [*self._faults, *self._omissions()]
        if marks := self._needless_marks:
            faults.append(f"{len(marks)} marks with no outage, from {marks[0]} to {marks[-1]}")
        if len(late := changed_at[delay_s > DEADLINE_S]):
            faults.append(
                f"{len(late)} changes from {late.min():.3f} to {late.max():.3f} "
                f"were late, by up to {delay_s.max():.3f} s"
            )
        violations = [Violation(Promise.DEVICES, fault) for fault in faults]
        return Hearing(violations, self._marks, changed_at, delay_s)
