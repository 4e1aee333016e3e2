"""How soon a hall with fast, small trains recovers from a lack of CPU."""

import os
import time
from contextlib import suppress
from pathlib import Path

from ...history import OUTCOMES, Shape
from ...rig.hall import OwnHall
from ...rig.spec import HallSpec
from ...rig.waiting import wait_for
from .common import Table, started


def starve(data_dir: Path, rate: float, seconds: float) -> None:
    """Confines the whole hall to one core for the last --seconds of a run of one-image trains.
    Then it frees the hall, and times how soon a new run is accepted."""
    spec = HallSpec(Shape(16, 1, 512, 128), builders=40, storage=8, rate_hz=rate)
    cores = os.sched_getaffinity(0)
    with started(spec, data_dir) as hall:
        hall.take_dark(32)
        run = hall.record(seconds=1 + seconds)
        run.await_trigger(run.first, plus_s=1)
        _confine(hall, {min(cores)})
        run.await_trigger(run.last)
        _confine(hall, cores)
        freed_at = time.monotonic()
        wait_for("a new run", lambda: hall.cli("run", "start", "--trains", 1).code == 0, 300, 0.05)
        waited_s = time.monotonic() - freed_at
        totals = run.wait(600)
    Table.show(
        [{**{outcome: totals[outcome] for outcome in OUTCOMES}, "new run after, s": waited_s}]
    )


def _confine(hall: OwnHall, cores: set[int]) -> None:
    for process in hall.processes():
        for thread in Path(f"/proc/{process.pid}/task").glob("*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
