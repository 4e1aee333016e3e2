"""Judges each reason in a ledger against the faults that were really injected.

The reasons that come from a detector's packets or constants are left to their own tests.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from ..history import Fault, FaultKind, Row, RunHistory
from ..rig.spec import HallSpec
from .promises import Promise, Violation, some

_AFTERMATH_S = 3  # Beyond a buffer's time of backlog, for links to be dialled again.
_STOPPED: tuple[FaultKind, ...] = ("gone", "paused")
_SILENT: tuple[FaultKind, ...] = (*_STOPPED, "slow", "cut")


@dataclass(frozen=True)
class _Past:
    """The faults between a train's trigger, or a little earlier, and its verdict."""

    faults: list[Fault]
    spec: HallSpec
    had_backlog: Callable[[], bool]

    def had(self, node: str, *kinds: FaultKind) -> bool:
        return any(it.kind in kinds and node in (it.nodes or [node]) for it in self.faults)

    def any_had(self, role: str, *kinds: FaultKind) -> bool:
        return any(self.had(node, *kinds) for node in self.spec.nodes(role))

    def all_had(self, role: str, *kinds: FaultKind) -> bool:
        return all(self.had(node, *kinds) for node in self.spec.nodes(role))


def _was_overload(past: _Past, frontend: str) -> bool:
    """A busy machine needs no fault to be overloaded, but shows it. An outage is no overload."""
    if not past.faults:
        return past.had_backlog()
    return any(fault.kind == "slow" for fault in past.faults) or not (
        past.had(frontend, "cut")
        or past.all_had("builder", *_STOPPED)
        or past.all_had("storage", *_STOPPED)
    )


# By how the reason begins: whether it is true of a module's front-end.
_TRUE_IF: dict[str, Callable[[_Past, str], bool]] = {
    "not read out": lambda past, frontend: past.had(frontend, *_STOPPED, "slow", "clock"),
    "the front-end did not answer": lambda past, frontend: past.had(frontend, *_SILENT, "clock"),
    "the front-end could reach no builder": lambda past, frontend: (
        past.had(frontend, "cut", "slow") or past.all_had("builder", *_SILENT)
    ),
    "the front-end heard of the run too late": lambda past, frontend: (
        past.had(frontend, *_SILENT, "clock") or past.any_had("control", *_SILENT)
    ),
    "overload": _was_overload,
    "its builder did not answer": lambda past, _: past.any_had("builder", *_SILENT),
    "no builder saved it": lambda past, _: (
        past.any_had("builder", *_SILENT) or past.any_had("storage", *_SILENT, "disk")
    ),
    "too few storage nodes": lambda past, _: (
        past.any_had("storage", *_SILENT, "disk") or past.any_had("builder", "cut")
    ),
    "the storage disks were full": lambda past, _: past.any_had("storage", "disk"),
    "the hall was down": lambda past, _: all(
        past.all_had(role, *_SILENT) for role in ("frontend", "builder", "control")
    ),
}


def judge_reasons(run: RunHistory, spec: HallSpec, faults: Sequence[Fault]) -> Iterator[Violation]:
    """A train has one reason, which must be true of at least one of the modules that it lacks."""
    untrue: dict[str, list[int]] = {}
    rows = list(run.ledger or run.heard().values())
    for row in rows:
        if row.reason and not _is_true(row, row.reason, rows, spec, faults):
            untrue.setdefault(row.reason, []).append(row.train_id)
    for reason, trains in untrue.items():
        evidence = f'run {run.run}: no injected fault bears out "{reason}" for {some(trains)}'
        yield Violation(Promise.ACCOUNTED, evidence)


def _had_backlog(row: Row, rows: Sequence[Row], buffer_s: float) -> bool:
    """A buffer overflows only while other trains wait in it, perhaps of a neighbouring run."""
    times = [it.triggered_at for it in rows]
    return not min(times) + buffer_s < row.triggered_at < max(times) - buffer_s or any(
        it.decided_at - it.triggered_at > buffer_s / 2
        for it in rows
        if it is not row and it.triggered_at < row.decided_at and row.triggered_at < it.decided_at
    )


def _is_true(
    row: Row, reason: str, rows: Sequence[Row], spec: HallSpec, faults: Iterable[Fault]
) -> bool:
    def lasted_until(fault: Fault) -> float:
        """One that is `gone` ends only when the node is seen to serve again."""
        return fault.ended + (0 if fault.kind == "gone" else spec.buffer_s + _AFTERMATH_S)

    # A node with a wrong clock may have timed the verdict.
    until = max(row.decided_at, row.triggered_at) + _AFTERMATH_S
    met = [it for it in faults if it.began <= until and row.triggered_at <= lasted_until(it)]
    past = _Past(met, spec, lambda: _had_backlog(row, rows, spec.buffer_s))
    frontends = [f"frontend-{m}" for m in range(spec.shape.modules) if not row.has(m)]
    tests = (test for start, test in _TRUE_IF.items() if reason.startswith(start))
    return all(any(test(past, frontend) for frontend in frontends) for test in tests)
