"""Send JUNGFRAU frames as UDP packets, record them, check every pixel, and print the cost."""

import argparse
import json
import os
import signal
import sys
import tempfile
import tomllib
from pathlib import Path

from ...history import Shape
from ...judge.truth import ReplayTruth
from ...rig.client import CommandError, built_program, default_program
from ...rig.spec import HallSpec
from .frames import Measured, write_modules
from .measure import Result, Workload, measure

_GEOMETRY = '[geometry]\ndistance_mm = 120\nwavelength_angstrom = 1.0\norientation = "psi"\n'


def _key(text: str) -> dict[str, object]:
    return tomllib.loads(text)


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/udp",
        description=__doc__,
        epilog="TRAINLINE names the hall's program. Exits 0 if the senders held the rate and every"
        " train was complete and right, 1 if not, and 2 if it cannot run.",
    )
    add = parser.add_argument
    add(
        "files",
        type=Path,
        nargs="+",
        metavar="FILE",
        help="HDF5, with one module's frames as /raw. The first also has /pedestal and /gain, each"
        " (3, rows, cols), in ADU and ADU a photon",
    )
    add("--modules", type=int, default=1, help="(default 1)")
    add("--rate", type=float, default=2000, help="images a second, each a train (default 2000)")
    add("--seconds", type=float, default=10, help="length of the run (default 10)")
    add("--processing", choices=["raw", "offset", "photons"], default="offset")
    add("--builders", type=int, help="(default: modules + 2)")
    add("--storage", type=int, help="(default: modules + 2)")
    add("--kill", action="store_true", help="a builder and then a storage node, in mid-run")
    for table in ("hall", "detector"):
        text = f"a further key of [{table}], in TOML"
        add(f"--{table}", type=_key, action="append", default=[], metavar="KEY=VALUE", help=text)
    add("--sender", type=Path, help="the emulator's program (default: this checkout's, if built)")
    add("--sender-cores", type=int, help="set aside (default: one a module; 0 shares the hall's)")
    add("--no-offload", action="store_true", help="send each packet by itself")
    add("--warm-up-s", type=float, default=2, help="recorded first, and not timed (default 2)")
    add("--no-check", action="store_true", help="do not read the pixels back")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")
    add("--json", action="store_true", help="print one JSON object")
    return parser.parse_args()


def _workload(options: argparse.Namespace, folder: Path) -> Workload:
    measured, modules = Measured.read(options.files), options.modules
    shape = Shape(modules, 1, *measured.raw.shape[1:])
    replay_file = stored = write_modules(folder / "raw", measured.raw, modules)
    if options.processing == "photons":
        stored = write_modules(folder / "counts", measured.counts(), modules)
    # Emulated modules wait for cores, so their packets come further apart than a detector's.
    detector: dict[str, object] = {"source": "udp", "arrival_tolerance_s": 0.05}
    spec = HallSpec(
        shape,
        options.builders or modules + 2,
        options.storage or modules + 2,
        rate_hz=options.rate,
        replay_file=replay_file,
        hall_keys={key: value for it in options.hall for key, value in it.items()},
        detector_keys=detector
        | {key: value for it in options.detector for key, value in it.items()},
        extra_toml=_GEOMETRY,
    )
    own = built_program() if built_program().exists() else default_program()
    return Workload(
        spec=spec,
        seconds=options.seconds,
        warm_up_s=options.warm_up_s,
        processing=options.processing,
        constants=measured.write_constants(folder / "constants.h5", modules),
        truth=None if options.no_check else ReplayTruth(stored, shape),
        kills=options.kill,
        sender=options.sender or own,
        sender_cores=modules if options.sender_cores is None else options.sender_cores,
        offload=not options.no_offload,
    )


def _summary(result: Result, processing: str) -> str:
    it, times = result.figures, result.figures.trigger_to_saved
    pixels = "wrong" if it.violations else "right" if it.pixels_checked else "not checked"
    return (
        f"{it.shape.modules} x {it.rate_hz:g} Hz {processing}: sent at {result.sent_hz:.0f} Hz;"
        f" {it.partial + it.lost} of {it.trains} trains lost or partial; pixels {pixels};"
        f" {result.unjudged_frames} unjudged;"
        f" {'kept up' if it.kept_up else 'did not keep up'}, p99 {times.p99 if times else 0:.2f} s;"
        f" {it.peak_bytes / 1e9:.1f} GB of memory; {it.cpu_s_per_gb:.3f} CPU-s/GB"
    )


def main() -> int:
    options = _parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    try:
        os.makedirs(options.data_dir, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="trainline-", dir=options.data_dir) as name:
            folder = Path(name).resolve()
            result = measure(_workload(options, folder), folder)
    except (CommandError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    if options.json:
        print(json.dumps(vars(result) | {"figures": result.figures.as_json()}))
    else:
        reasons = [f"{count} trains: {reason}" for reason, count in result.reasons.items()]
        summary = _summary(result, options.processing)
        print(*result.warnings[:10], *reasons[:10], result.figures, "", summary, sep="\n")
    return 0 if result.figures.lossless and result.had_its_rate else 1


if __name__ == "__main__":
    sys.exit(main())
