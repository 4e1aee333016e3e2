"""Plain data. Times are Unix seconds."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple, TypeAlias

Value: TypeAlias = bool | int | float | str | Sequence[float]


class Reading(NamedTuple):
    value: Any  # None if nobody knows it.
    time: float  # When it changed.


class CommandRecord(NamedTuple):
    time: float
    who: str
    command: str
    outcome: Literal["applied", "failed", "refused", "unknown"]
    cause: str


class Difference(NamedTuple):
    device: str
    property: str
    saved: Any
    was: Any
    moves: bool  # Restoring it moves something.


class LedgerRow(NamedTuple):
    train_id: int
    outcome: Literal["complete", "partial", "lost", "unused"]
    missing_modules: tuple[int, ...]
    reason: str
    frames: int
    triggered_at: float
    decided_at: float


class Phase(NamedTuple):
    """The seconds that a run's trains spent in one phase."""

    trains: int
    p50: float
    p90: float
    p99: float
    max: float
    slowest_node: str
    waited_for: str


class Step(NamedTuple):
    """Consecutive trains of a run, during which a scan's motors stood still."""

    number: int  # From 0.
    first_train: int
    last_train: int  # Just before the first, if it has no trains.
    trains: int
    positions: dict[str, float]


class SourceRow(NamedTuple):
    train_id: int
    outcome: Literal["stored", "missing"]
    reason: str
