"""Records one very long run, and compares its last minute with its second.

It then kills and restarts all nodes, and times `verify`, `fetch` and `open_run`.
"""

import argparse
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import h5py
import numpy as np

import trainline

from ..history import Json, Shape
from ..rig.hall import OwnHall
from ..rig.spec import HallSpec
from ..rig.waiting import sleep_until
from .measure import compressed_bytes
from .scale.common import Table, started
from .usage import UsageMeter, role_of

_LEDGER = "INSTRUMENT/HLS_DAQ/LEDGER/0:output/ledger"
_OPEN_RUN = "import sys, trainline; trainline.open_run(sys.argv[1]).frames(int(sys.argv[2]))"
_LONGEST_S = 24 * 3600

Row = dict[str, float | str]


def _source_name(number: int) -> str:
    return f"BENCH/{number}:output"


def _feed(config: Path, name: str, rate_hz: float) -> None:
    hall = trainline.connect(config)
    with hall.source(name) as source:
        train, began = hall.train_id(), time.monotonic()
        for sent in range(sys.maxsize):
            time.sleep(max(0, began + sent / rate_hz - time.monotonic()))
            source.send(train + sent, {"data.value": float(sent)})


@contextmanager
def _feeding(hall: OwnHall, sources: int) -> Iterator[None]:
    spawn = multiprocessing.get_context("spawn")
    programs = [
        spawn.Process(target=_feed, args=(hall.cli.config, _source_name(it), hall.spec.rate_hz))
        for it in range(sources)
    ]
    for program in programs:
        program.start()
    try:
        time.sleep(5 if programs else 0)
        yield
    finally:
        for program in programs:
            program.kill()
            program.join()


def _usage(hall: OwnHall, begin: float, seconds: float) -> Row:
    sleep_until(begin)
    with UsageMeter(hall.pids) as meter:
        sleep_until(begin + seconds)
    roles = sorted(meter.totals(role_of).items())
    cores: Row = {f"{role}_cores": usage.cpu_s / seconds for role, usage in roles}
    return cores | {f"{role}_mb": usage.peak_bytes / 1e6 for role, usage in roles}


def _delays(hall: OwnHall, run: Json, begin: float, seconds: float) -> Row:
    first = run["first_train"] + int((begin - run["first_trigger_at"]) * hall.spec.rate_hz)
    trains = f"{first}:{first + int(seconds * hall.spec.rate_hz) - 1}"
    delays = []
    with tempfile.TemporaryDirectory(dir=hall.folder) as folder:
        hall.cli("fetch", run["run"], folder, "--no-frames", "--trains", trains).ok()
        for path in Path(folder).glob("*-DA02-*.h5"):
            with h5py.File(path) as file:
                decided = file[f"{_LEDGER}/decidedAt"][:].astype(np.int64)
                delays.append(decided - file["INDEX/timestamp"][:].astype(np.int64))
    median, slowest = np.percentile(np.concatenate(delays), [50, 99]) / 1e9
    return {"p50_s": median, "p99_s": slowest}


def _record(hall: OwnHall, options: argparse.Namespace) -> Json:
    window = options.window
    with _feeding(hall, options.sources):
        run = hall.cli("run", "start", "--trains", options.trains).one()
        began = run["first_trigger_at"]
        windows = {"second": began + window, "last": began + options.trains / options.rate - window}
        usage = {name: _usage(hall, begin, window) for name, begin in windows.items()}
        totals = hall.cli("run", "wait", run["run"], timeout_s=_LONGEST_S).lines()[0]
    Table.show(
        {"window": name} | usage[name] | _delays(hall, run, begin, window)
        for name, begin in windows.items()
    )
    print(", ".join(f"{totals[it]} {it}" for it in ("complete", "partial", "lost")))
    for name, source in totals.get("sources", {}).items():
        print(f"{name}: {source['stored']} stored, {source['missing']} missing")
    return totals


def _restart(hall: OwnHall) -> None:
    hall.kill_everything()
    began = time.time()
    hall.start()
    run = hall.record_when_ready("--trains", 1)
    print(f"all nodes restarted, and a run began, in {run.trigger_of(run.first) - began:.1f} s")


def _cost(hall: OwnHall, what: str, argv: list[str], size: Callable[[], int] | None = None) -> Row:
    began = time.monotonic()
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, env=hall.cli.env) as program:
        _, status, usage = os.wait4(program.pid, 0)
    seconds = time.monotonic() - began
    if status != 0:
        sys.exit(f"{what} has failed")
    rate = size() / 1e6 / seconds if size else ""
    return {"command": what, "seconds": seconds, "peak_mb": usage.ru_maxrss / 1e3, "mb_per_s": rate}


def _bytes_by_kind(hall: OwnHall, run: int) -> Counter[str]:
    sizes: Counter[str] = Counter()
    for node in hall.spec.nodes("storage"):
        for path in (hall.folders[node] / f"runs/r{run:04}").rglob("*"):
            kind = next((it for it in ("parity", "ledger") if it in path.name.lower()), "frames")
            sizes[kind] += path.stat().st_blocks * 512
    return sizes


def _size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*.h5"))


def _read(hall: OwnHall, run: Json) -> None:
    number, folder = run["run"], hall.folder / "fetched"
    sizes = _bytes_by_kind(hall, number)
    open_run = [sys.executable, "-c", _OPEN_RUN, str(folder), str(run["last_train"])]
    table = Table()
    table.add(_cost(hall, "verify", hall.cli.argv("verify", number), sizes.total))
    table.add(
        _cost(hall, "fetch", hall.cli.argv("fetch", number, folder), lambda: _size_of(folder))
    )
    table.add(_cost(hall, "open_run", open_run))
    sizes["compressed"] = compressed_bytes(folder)
    saved = run["complete"] + run["partial"]
    print("bytes a train:", ", ".join(f"{kind} {size / saved:.1f}" for kind, size in sizes.items()))
    added = (sizes["frames"] + sizes["ledger"]) / sizes["compressed"] - 1
    print(f"besides parity, the disks hold {added:.1%} more than the compressed frames")


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/shift",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--trains", type=int, default=86_400_000, help="length of the run")
    add("--rate", type=float, default=10_000, help="trains a second")
    add("--modules", type=int, default=1, help="of one frame each")
    add("--rows", type=int, default=4, help="of a module")
    add("--cols", type=int, default=16, help="of a module")
    add("--builders", type=int, default=4, help="nodes")
    add("--storage", type=int, default=4, help="nodes")
    add("--trains-per-file", type=int, default=0, help="0 leaves it to the hall")
    add("--sources", type=int, default=0, help="programs that hand in one number for each train")
    add("--window", type=float, default=60, help="the seconds that count as a minute")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")
    options = parser.parse_args()
    if options.trains / options.rate < 3 * options.window:
        parser.error("the run must last at least three times --window")
    source = '[[sources]]\nname = "{}"\narrays = {{ "data.value" = {{ type = "float32" }} }}\n'
    spec = HallSpec(
        Shape(options.modules, 1, options.rows, options.cols),
        options.builders,
        options.storage,
        rate_hz=options.rate,
        trains_per_file=options.trains_per_file,
        extra_toml="".join(source.format(_source_name(it)) for it in range(options.sources)),
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    with started(spec, options.data_dir) as hall:
        run = _record(hall, options)
        _restart(hall)
        _read(hall, run)


if __name__ == "__main__":
    main()
