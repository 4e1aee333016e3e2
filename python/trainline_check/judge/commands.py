"""Compares the commands that clients gave, and what they were told, with what drivers applied."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import permutations
from math import inf
from typing import Literal

from ..history import Json
from .promises import Promise, Violation

NOT_APPLIED = (1, 2, 3)
# Two commands count as given in turn only if this much lies between them, beyond `start_up_s`.
ORDER_MARGIN_S = 0.3


@dataclass(frozen=True)
class Command:
    """No other command has its value, which is its argument or, if it has none, its `--who`."""

    value: int
    device: str
    given_at: float
    timeout_s: float
    # The deadline counts from a moment inside the client, at most this long after `given_at`.
    start_up_s: float = 0
    code: int | None = None  # None if the client died first.
    ended_at: float | None = None
    # Order is judged only for commands that name their client.
    client: str = ""
    kind: Literal["setting", "move", "stop"] = "setting"
    cancelled: bool = False  # Its client was told that a stop had cancelled it.

    def precedes(self, other: "Command") -> bool:
        surely_given = self.given_at + self.start_up_s + ORDER_MARGIN_S
        return min(surely_given, self.ended_at or inf) < other.given_at


def judge_commands(commands: Iterable[Command], applied_log: Iterable[Json]) -> Iterator[Violation]:
    calls: defaultdict[float, list[Json]] = defaultdict(list)
    for line in applied_log:
        calls[float(line["arguments"][0] if line["arguments"] else line["who"])].append(line)
    by_device: defaultdict[str, list[Command]] = defaultdict(list)
    applied_at: dict[int, float] = {}
    for command in commands:
        lines = calls.pop(command.value, [])
        for fault in _faults(command, lines):
            yield Violation(Promise.DEVICES, f"{command} {fault}")
        if command.client:
            by_device[command.device].append(command)
        if times := [line["time"] for line in lines if line["event"] == "applied"]:
            applied_at[command.value] = times[0]
    for value in calls:
        yield Violation(Promise.DEVICES, f"a driver got {value}, which nobody sent")
    for given in by_device.values():
        for fault in (*_overtakings(given, applied_at), *_needless_cancellations(given)):
            yield Violation(Promise.DEVICES, fault)


def _overtakings(commands: Sequence[Command], applied_at: dict[int, float]) -> Iterator[str]:
    for first, second in permutations([c for c in commands if c.value in applied_at], 2):
        if applied_at[first.value] <= applied_at[second.value] or not first.precedes(second):
            continue
        if second.kind == "stop" and first.kind == "move":
            yield f"{first} outlived {second}"
        elif second.kind != "stop" and first.client == second.client:
            yield f"{first} was overtaken by {second}"


def _needless_cancellations(commands: Sequence[Command]) -> Iterator[str]:
    """Only a move can be cancelled, and not by a stop that had ended well before it was given."""
    stops = [command for command in commands if command.kind == "stop"]
    for command in commands:
        overlapping = (
            stop.given_at < (command.ended_at or inf)
            and command.given_at < (stop.ended_at or inf) + ORDER_MARGIN_S
            for stop in stops
        )
        if command.cancelled and not (command.kind == "move" and any(overlapping)):
            yield f"{command} was cancelled with no cause"


def _faults(command: Command, lines: Sequence[Json]) -> Iterator[str]:
    accepted = [line["time"] for line in lines if line["event"] == "accepted"]
    applied = [line["time"] for line in lines if line["event"] == "applied"]
    turned_down = any(line["event"] == "refused" for line in lines)
    if command.code not in (None, 0, *NOT_APPLIED, 4):
        yield "has an undocumented exit code"
    if len(accepted) > 1 or len(applied) > 1:
        yield "reached its driver more than once"
    if any(line["device"] != command.device for line in lines):
        yield "reached another device"
    if command.code == 0 and not any(at <= (command.ended_at or 0) for at in applied):
        yield "succeeded, but had not been applied"
    if command.code in NOT_APPLIED and (applied or (accepted and not turned_down)):
        yield "was applied, though its client was told that it was not"
    deadline = command.given_at + command.start_up_s + command.timeout_s
    if any(at > deadline for at in accepted):
        yield f"was accepted {max(accepted) - deadline:.3f} s after its deadline"
    if command.ended_at and any(at > command.ended_at for at in accepted):
        yield "was accepted after its client had given up"
