"""Runs a Bluesky scan whose motor needs no time, and a queue of short runs.

It prints the share of the triggers that lie inside steps, or inside the queued runs.
"""

import argparse
import os
import time
from pathlib import Path
from typing import Any

from bluesky import RunEngine
from bluesky.plans import scan

import trainline
from trainline.bluesky import Detector, Status

from ..history import Shape
from ..rig.spec import HallSpec
from .scale.common import Table, started

Row = dict[str, float | str]


class Motor:
    name, parent, position = "x", None, 0.0

    def set(self, position: float) -> Status:
        self.position = position
        return Status(lambda: None)

    def read(self) -> dict[str, Any]:
        return {"x": {"value": self.position, "timestamp": time.time()}}

    def describe(self) -> dict[str, Any]:
        return {"x": {"source": "bench", "dtype": "number", "shape": []}}


def _row(what: str, used: int, first: int, last: int, runs: list[Any]) -> Row:
    return {
        "what".rjust(26): what,
        "trains used": used,
        "% of first to last": 100 * used / (last - first + 1),
        "% of the runs": 100 * used / sum(it.last_train - it.first_train + 1 for it in runs),
        "not complete": sum(it.partial + it.lost for it in runs),
        "load": os.getloadavg()[0],
    }


def measure_scan(hall: Any, options: argparse.Namespace, awaits: bool) -> Row:
    detector: Any = Detector(hall, options.trains, await_verdicts=awaits, allow_lost=True)
    engine = RunEngine()
    engine.subscribe(detector.take_labels)
    engine(scan([detector], Motor(), 0, 1, options.steps))
    steps = detector.run.steps()
    used, first, last = sum(it.trains for it in steps), steps[0].first_train, steps[-1].last_train
    return _row(f"scan, await_verdicts={awaits}", used, first, last, [detector.run])


def measure_queue(hall: Any, options: argparse.Namespace) -> Row:
    """The first run lasts until all have been queued."""
    hall.start_run(round(options.rate * options.runs * options.seconds_to_queue))
    runs = [hall.start_run(10, queue=True) for _ in range(options.runs)]
    runs[-1].wait()
    used = sum(it.wait().complete for it in runs)
    return _row("queued runs of 10", used, runs[0].first_train, runs[-1].last_train, runs)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/scan", description=__doc__)
    parser.add_argument("--data-dir", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--rate", type=float, default=1000, help="trains a second")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--trains", type=int, default=100, help="in a step")
    parser.add_argument("--runs", type=int, default=200, help="to queue")
    parser.add_argument("--seconds-to-queue", type=float, default=0.15, help="for each run")
    kinds = ["scan", "awaiting", "queue"]
    parser.add_argument("--only", nargs="+", choices=kinds, default=kinds)
    options = parser.parse_args()

    spec = HallSpec(Shape(2, 1, 32, 64), builders=2, storage=3, rate_hz=options.rate)
    table = Table()
    for kind in options.only:
        with started(spec, options.data_dir) as own:
            hall = trainline.connect(own.cli.config)
            if kind == "queue":
                table.add(measure_queue(hall, options))
            else:
                table.add(measure_scan(hall, options, awaits=kind == "awaiting"))


if __name__ == "__main__":
    main()
