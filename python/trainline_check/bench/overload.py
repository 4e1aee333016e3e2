"""Gives all nodes of one role a single core, and records tiny trains at several rates.

It prints how many complete trains were saved each second, after the first third of each run.
The buffers hide an overload for some seconds, so a run should be several times longer than that.
"""

import argparse
import os
import signal
import tempfile
from contextlib import nullcontext, suppress
from pathlib import Path

from ..history import Shape
from ..rig import faults
from ..rig.hall import OwnHall
from ..rig.processes import processes
from ..rig.spec import HallSpec
from ..rig.waiting import sleep_until
from .scale.common import Table, started


def _confine(hall: OwnHall, role: str, core: int) -> None:
    others = os.sched_getaffinity(0) - {core}
    slow = {hall.pids[node] for node in hall.spec.nodes(role)}
    for process in processes():
        with suppress(ProcessLookupError, FileNotFoundError):
            group = os.getpgid(process.pid)
            if group not in hall.pids.values():
                continue
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), [core] if group in slow else others)


def _measure(options: argparse.Namespace, rate: float) -> dict[str, float | str]:
    spec = HallSpec(Shape(options.modules, 1, 32, 64), 3, 4, rate_hz=rate, trains_per_file=0)
    with started(spec, options.data_dir) as hall:
        hall.take_dark(64)
        _confine(hall, options.role, options.core)
        run = hall.cli("run", "start", "--trains", round(rate * options.seconds)).one()
        began, third = run["first_trigger_at"], options.seconds / 3

        def complete_at(time: float) -> int:
            sleep_until(time)
            return int(hall.cli("run", "show", run["run"]).one()["complete"])

        sleep_until(began + 1)
        with faults.paused(hall, *spec.nodes("storage")) if options.stall else nullcontext():
            sleep_until(began + 1 + options.stall)
        before = complete_at(began + third)
        saved = complete_at(began + options.seconds) - before
        totals = hall.cli("run", "wait", run["run"], timeout_s=600).lines()[0]
    row = {"role": options.role, "rate_hz": rate, "saved_hz": saved / (2 * third)}
    return row | {it: totals[it] for it in ("complete", "partial", "lost")}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/overload", description=__doc__)
    add = parser.add_argument
    add("role", choices=["frontend", "builder", "storage"])
    add("rates", type=float, nargs="+", help="trains a second")
    add("--modules", type=int, default=18, help="of one frame of 32 x 64 pixels (default: 18)")
    add("--seconds", type=float, default=15, help="length of each run (default: 15)")
    cores = sorted(os.sched_getaffinity(0))
    add("--core", type=int, choices=cores, default=cores[0], metavar="N", help="the role's core")
    add("--stall", type=float, default=0, help="pause storage for so long, under a third of a run")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    table = Table()
    for rate in options.rates:
        table.add(_measure(options, rate))


if __name__ == "__main__":
    main()
