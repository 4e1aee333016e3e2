"""Judges what a `watch` of counter devices printed."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .promises import Promise, Violation

DEADLINE_S = 0.5


@dataclass(frozen=True)
class Change:
    device: str
    count: int
    changed_at: float
    heard_at: float


def judge_counters(changes: Iterable[Change], since: float) -> Iterator[Violation]:
    """Changes from before `since`, when the watch was under way, may arrive at any time."""
    latest: dict[str, int] = {}
    for change in changes:
        if change.count != latest.get(change.device, change.count - 1) + 1:
            evidence = f"{change.device} went from {latest[change.device]} to {change.count}"
            yield Violation(Promise.DEVICES, evidence)
        if change.changed_at > since and change.heard_at - change.changed_at > DEADLINE_S:
            delay_s = change.heard_at - change.changed_at
            yield Violation(Promise.DEVICES, f"{change.device}: a change took {delay_s:.2f} s")
        latest[change.device] = change.count
