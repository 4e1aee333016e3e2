"""Measure a hall over time, as its records grow, and while it repairs itself."""

import argparse
import inspect
import tempfile
from collections.abc import Callable
from pathlib import Path

from . import growth, memory, model, repair, starve


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/scale", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(name: str, measure: Callable[..., None], **defaults: float | str) -> None:
        about = inspect.getdoc(measure)
        command = commands.add_parser(
            name,
            help=about,
            description=about,
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        )
        command.set_defaults(measure=measure)
        command.add_argument(
            "--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="on the disk to use"
        )
        for key, value in defaults.items():
            option = "--" + key.replace("_", "-")
            if value is False:
                command.add_argument(option, action="store_true")
            else:
                command.add_argument(option, type=type(value), default=value, help=" ")

    add("hour", memory.endure, minutes=60.0)
    add("buffer", memory.fill_buffer)
    add("shift", growth.one_shift, trains=432_000, rate=3000.0, modules=16)
    add("runs", growth.many_runs, runs=1000, modules=16)
    add("repair", repair.repair, trains=32, rate=2.0, shrink=1, builders=8, load=0.0, bright=False)
    add(
        "model",
        model.model,
        cases=model.CASES,
        seconds=10.0,
        rate=10.0,
        shrink=32,
        builders=40,
        storage=8,
        buffer_s=2.0,
        bright=False,
    )
    add("seal", repair.seal)
    add("starve", starve.starve, rate=1000.0, seconds=10.0)
    options = vars(parser.parse_args())
    options.pop("measure")(**options)


main()
