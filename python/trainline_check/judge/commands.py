"""Compares the commands that clients gave, and what they were told, with what drivers applied."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from ..history import Json
from .promises import Promise, Violation

NOT_APPLIED = (1, 2, 3)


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


def judge_commands(commands: Iterable[Command], applied_log: Iterable[Json]) -> Iterator[Violation]:
    calls: defaultdict[float, list[Json]] = defaultdict(list)
    for line in applied_log:
        calls[float(line["arguments"][0] if line["arguments"] else line["who"])].append(line)
    for command in commands:
        for fault in _faults(command, calls.pop(command.value, [])):
            yield Violation(Promise.DEVICES, f"{command} {fault}")
    for value in calls:
        yield Violation(Promise.DEVICES, f"a driver got {value}, which nobody sent")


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
