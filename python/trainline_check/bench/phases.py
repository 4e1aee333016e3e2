"""Record a run in the full hall, and print where its trains and its threads spent their time."""

import argparse
import math
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from itertools import pairwise
from pathlib import Path

from ..history import Json, Shape
from ..rig.hall import Hall, OwnHall
from ..rig.namespaces import own_ports
from ..rig.processes import processes
from ..rig.spec import HallSpec
from .measure import warm_up
from .usage import role_of

_STEPS = ("began to take it in", "had all modules", "had it on storage")
_PHASES = ("offered", "gathered", "corrected and stored", "verdict heard")
_POOLS = ("source", "compute", "write", "read")

Threads = dict[tuple[str, str], Counter[str]]  # Seconds, by role and kind of thread.


def _threads(hall: Hall) -> Threads:
    """What the kernel's scheduler has counted so far."""
    roles = {group: role_of(node) for node, group in hall.pids.items()}
    totals: Threads = defaultdict(Counter)
    for process in (process for process in processes() if process.group in roles):
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                name = (task / "comm").read_text().strip()
                running, queued, _ = map(int, (task / "schedstat").read_text().split())
                kind = name if name in _POOLS else "network and other"
                totals[roles[process.group], kind].update(running=running, queued=queued)
    return totals


def _phases(trace: Json) -> list[float]:
    """Of the attempt that stored the train first."""
    stored = next(event for event in trace["events"] if event["text"] == _STEPS[-1])
    times = {e["text"]: e["at"] for e in trace["events"] if e["nodes"] == stored["nodes"]}
    moments = [trace["triggered_at"], *(times[step] for step in _STEPS), trace["heard_at"]]
    return [after - before for before, after in pairwise(moments)]


def _spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return " ".join(f"{ordered[math.ceil(p * len(ordered)) - 1]:7.3f}" for p in (0.5, 0.9, 1))


def _print_trains(traces: list[Json]) -> None:
    trains = [_phases(trace) for trace in traces]
    print(f"{'seconds':24}    half     90%    last")
    for index, phase in enumerate(_PHASES):
        print(f"{phase:24} {_spread([train[index] for train in trains])}")
    print(f"{'trigger to saved':24} {_spread([sum(train) for train in trains])}")
    for index in sorted(range(len(trains)), key=lambda i: -sum(trains[i]))[: len(trains) // 10]:
        attempts = sum(event["text"] == _STEPS[0] for event in traces[index]["events"])
        phases = " ".join(f"{seconds:.3f}" for seconds in trains[index])
        print(f"slow: train {index + 1} of the run, attempts {attempts}, phases {phases}")


def _print_threads(before: Threads, after: Threads, seconds: float) -> None:
    print(f"cores in the first {seconds:.2f} s           running  waiting for a core")
    for role, kind in sorted(after):
        used = after[role, kind] - before[role, kind]
        running, queued = (used[state] / 1e9 / seconds for state in ("running", "queued"))
        print(f"{role:10} {kind:24} {running:7.2f} {queued:7.2f}")


def _measure(hall: OwnHall, trains: int) -> int:
    hall.start()
    hall.take_dark(10)
    warm_up(hall, trains)
    run = hall.record("--processing", "offset", "--trains", trains)
    run.await_trigger(run.first)
    began, before = time.monotonic(), _threads(hall)
    run.await_trigger(run.first + trains * 9 // 10)
    seconds, after = time.monotonic() - began, _threads(hall)
    complete = run.wait()["complete"]
    print(f"{complete} of {trains} trains complete")
    if complete < trains:
        return 1
    traces = [
        hall.cli("trace", run.run, train).one() | {"heard_at": row.heard_at}
        for train, row in sorted(run.history.heard().items())
    ]
    saved_s = max(trace["heard_at"] for trace in traces) - run.trigger_of(run.first)
    print(f"first trigger to last verdict: {saved_s:.2f} s")
    print(f"last trigger to sealed: {run.finished_after_s:.2f} s")
    _print_trains(traces)
    _print_threads(before, after, seconds)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="bench/phases",
        description=__doc__,
        epilog="Exits 0 if every train was complete, and 1 if not. It checks no pixel.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--rows", type=int, default=512, help="of a module")
    add("--cols", type=int, default=128, help="of a module")
    add("--rate", type=float, default=10, help="trains a second")
    add("--trains", type=int, default=40, help="of the run, and of a warm-up before it")
    add("--data-dir", type=Path, default=Path("/dev/shm"), help="the disk to write to")
    options = parser.parse_args()
    spec = HallSpec(Shape(16, 352, options.rows, options.cols), 40, 8, 3, options.rate)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    with (
        tempfile.TemporaryDirectory(prefix="trainline-", dir=options.data_dir) as folder,
        own_ports() as base_port,
        closing(OwnHall(spec, Path(folder), base_port)) as hall,
    ):
        return _measure(hall, options.trains)


if __name__ == "__main__":
    sys.exit(main())
