"""Record a run with offset correction and redundancy, check every pixel, and print the cost."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from ..history import Shape
from ..rig.client import CommandError
from ..rig.replay_input import write_replay
from ..rig.spec import HallSpec
from .figures import Figures
from .measure import CHECKS, DARK_TRAINS, Workload, measure_hall
from .search import highest_rate

_FAULTS = [f"{a}-{role}" for a in ("kill", "pause") for role in ("builder", "storage", "control")]
_REPLAY_BLOCKS = 11
_STORED_PER_INPUT = 0.55  # With parity.
_FETCHED_PER_INPUT = 0.45
_BRIGHT_PER_ORDINARY = 1.8


Measure = Callable[[Workload], Figures]


def make_parser(prog: str, description: str, faults: list[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog=prog,
        description=description,
        epilog="Exits 0 if every train was complete and right, 1 if not, and 2 if it cannot run.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--modules", type=int, default=16, help="one front-end each")
    add("--frames", type=int, default=352, help="per train")
    add("--rows", type=int, default=64, help="of a module")
    add("--cols", type=int, default=64, help="of a module")
    add("--rate", type=float, default=10, help="trains a second")
    add("--seconds", type=float, default=30, help="length of the run")
    add("--builders", type=int, default=40, help="nodes")
    add("--storage", type=int, default=8, help="nodes")
    add("--control", type=int, default=3, help="nodes")
    add("--trains-per-file", type=int, default=256, help="of each module")
    add("--survive", type=int, default=1, help="storage nodes that may be lost; 0 stores no parity")
    add("--builder-memory-gb", type=float, default=16, help="the most that one builder reserves")
    add("--source", choices=["synthetic", "replay"], default="synthetic", help="of frames")
    add("--bright", action="store_true", help="synthetic frames that shrink only 1.27 to 1")
    add("--fault", choices=faults, help="strikes one node in mid-run; a pause lasts 3 s")
    add("--search", action="store_true", help="find the highest --rate that it keeps up with")
    add("--check", choices=CHECKS, default="always", help="when to read back every pixel")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")
    add("--fetch-dir", type=Path, help="another disk for the copy that is checked")
    add("--dark-trains", type=int, default=DARK_TRAINS, help="length of the dark run")
    add("--warm-up-trains", type=int, default=40, help="recorded first, and not timed")
    add(
        "--hall",
        type=tomllib.loads,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="a further key of [hall], in TOML",
    )
    add("--json", action="store_true", help="print one JSON object")
    return parser


def _search(work: Workload, measure: Measure) -> Figures | None:
    def attempt(rate: float) -> Figures | None:
        at_rate = replace(work, spec=replace(work.spec, rate_hz=rate))
        _require_room(at_rate)
        try:
            figures = measure(at_rate)
        except (CommandError, TimeoutError) as error:
            print(f"{rate:g} Hz: {error}", file=sys.stderr)
            return None
        if figures.violations:
            sys.exit(f"{figures}\n\nAt {rate:g} Hz a promise was broken, so the search stops.")
        outcome = "kept up" if figures.kept_up else "fell behind"
        print(
            f"{rate:g} Hz: {outcome}, {figures.complete} of {figures.trains} complete",
            file=sys.stderr,
        )
        return figures if figures.kept_up else None

    return highest_rate(attempt, work.spec.rate_hz)


def _require_room(work: Workload) -> None:
    share = _STORED_PER_INPUT + (
        0 if work.fetch_dir or work.check == "never" else _FETCHED_PER_INPUT
    )
    share *= _BRIGHT_PER_ORDINARY if work.spec.bright else 1
    trains = max(work.spec.rate_hz * work.seconds, work.warm_up_trains) * share + work.dark_trains
    needed = work.spec.shape.train_bytes * trains
    if needed > (free := shutil.disk_usage(work.data_dir).free):
        raise OSError(
            f"{work.spec.rate_hz:g} Hz needs about {needed / 1e9:.0f} GB in {work.data_dir}, which"
            f" has {free / 1e9:.0f} GB free: lower --seconds or choose another --data-dir"
        )


def _run(options: argparse.Namespace, folder: Path, measure: Measure) -> Figures | None:
    shape = Shape(options.modules, options.frames, options.rows, options.cols)
    replay = options.source == "replay"
    spec = HallSpec(
        shape,
        options.builders,
        options.storage,
        options.control,
        options.rate,
        trains_per_file=options.trains_per_file,
        replay_file=write_replay(folder, shape, _REPLAY_BLOCKS) if replay else None,
        hall_keys={
            "builder_memory_gb": options.builder_memory_gb,
            **(
                {"survive.any": options.survive, "survive.of": "node"}
                if options.survive
                else {"redundancy": False}
            ),
            **{key: value for it in options.hall for key, value in it.items()},
        },
        bright=options.bright,
    )
    work = Workload(
        spec,
        options.seconds,
        folder,
        options.fault,
        options.dark_trains,
        options.fetch_dir,
        options.warm_up_trains,
        options.check,
    )
    _require_room(work)
    return _search(work, measure) if options.search else measure(work)


def run_benchmark(options: argparse.Namespace, measure: Measure) -> int:
    """Prints the figures, and returns the exit code."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    try:
        options.data_dir.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="trainline-", dir=options.data_dir) as folder:
            figures = _run(options, Path(folder).resolve(), measure)
    except (CommandError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    if figures is None:
        print("error: trains were lost at every rate that was tried", file=sys.stderr)
        return 1
    print(json.dumps(figures.as_json()) if options.json else figures)
    if options.search and not options.json:
        print(f"highest rate with no loss: {figures.input_gb_per_s:.3f} GB/s")
    return 0 if figures.lossless else 1


if __name__ == "__main__":
    sys.exit(
        run_benchmark(make_parser("bench/record", __doc__, _FAULTS).parse_args(), measure_hall)
    )
