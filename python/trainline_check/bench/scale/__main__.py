"""Measure a hall over time, as its records grow, while a node limps, and during repair."""

import argparse
import inspect
import tempfile
from collections.abc import Callable
from pathlib import Path

from ...rig.client import default_program
from ...rig.network import HOST_QUEUE_KIB
from . import crowd, fill, growth, limp, memory, model, repair, soak, starve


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
    add("crowd", crowd.crowd, modules=64, builders=400, storage=64, seconds=10.0)
    add("repair", repair.repair, trains=32, rate=2.0, shrink=1, builders=8, load=0.0, bright=False)
    add(
        "model",
        model.model,
        cases=model.CASES,
        seconds=10.0,
        rate=10.0,
        shrink=32,
        modules=16,
        builders=40,
        storage=8,
        buffer_s=2.0,
        default_buffer=False,
        bright=False,
        sender_queue_kib=HOST_QUEUE_KIB,
    )
    grid: dict[str, float | str] = {
        "program": str(default_program()),
        "shrink": 64,
        "jobs": 1,
        "repeat": 1,
        "json": "",
    }
    add(
        "limp",
        limp.limp,
        cells=limp.CELLS,
        storage="8",
        scene="ordinary",
        seconds=75.0,
        give_up_s=45.0,
        **grid,
    )
    add("fill", fill.fill, cells=fill.CELLS, storage="8,18,32", holds_s=120.0, **grid)
    add("soak", soak.soak, minutes=60.0, load=0.85, storage=8, seconds=75.0, seed=1, **grid)
    add("seal", repair.seal)
    add("starve", starve.starve, rate=1000.0, seconds=10.0)
    options = vars(parser.parse_args())
    options.pop("measure")(**options)


main()
