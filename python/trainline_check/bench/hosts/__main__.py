"""Measure plain TCP, the peer and Trainline on the same hosts.

Start the same command line on every host, with that host's own name after --me. The hosts take the
plan's steps together, and the client prints a line for each measurement. The options at the start
hold for every step. Each step begins with `then`, and may change any of them:

  bench/hosts --me $(hostname) --frontends fe{0..15} --builders b{0..39} --storage s{0..17} \\
      --control c{0..2} --client desk --secrets secrets \\
      then fan-in then pattern then trainline then peer --search

  fan-in     plain TCP: one builder takes a train from the front-ends
  fan-out    plain TCP: one builder sends a piece to each storage node
  both-ways  plain TCP: one builder does both at once
  pattern    plain TCP: all builders do both at once, as fast as they can
  trainline  records a run with offset correction and parity, and checks the stored pixels
  peer       the same with ZeroMQ, bitshuffle-LZ4 and libhdf5, and no parity

The hosts' clocks must agree. If a host loses power during a `trainline` step, start the same
command on it again: it restarts its nodes and rejoins the plan. The client must not fail.
"""

import argparse
import json
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from itertools import groupby
from pathlib import Path

from ...history import Json
from ...rig.client import default_program
from ..measure import CHECKS
from ..peer_pipeline import PeerProgram
from ..time_table import table_text
from . import peer, tcp, trainline
from .party import Party, PartyError
from .report import one_line
from .step import Step, layout_of

_MEASURES: dict[str, Callable[[Step], Iterator[Json]]] = {
    "fan-in": tcp.measure_fan_in,
    "fan-out": tcp.measure_fan_out,
    "both-ways": tcp.measure_both_ways,
    "pattern": tcp.measure_pattern,
    "trainline": trainline.measure,
    "peer": peer.measure,
}


class _Help(argparse.RawDescriptionHelpFormatter, argparse.ArgumentDefaultsHelpFormatter):
    pass


def _make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench/hosts",
        usage="%(prog)s OPTIONS then STEP [OPTIONS] [then STEP [OPTIONS]]...",
        description=__doc__,
        epilog="Exits 0 if every step was measured and no promise was broken, and 1 if not.",
        formatter_class=_Help,
    )
    parser.add_argument("what", choices=_MEASURES, help=argparse.SUPPRESS)

    add = parser.add_argument_group("hosts; one that is named twice runs two nodes").add_argument
    add("--me", required=True, help="this host; if no list names it, it does nothing")
    for role in ("frontends", "builders", "storage", "control"):
        add(f"--{role}", nargs="+", default=[], metavar="HOST", required=role != "control")
    add("--client", required=True, metavar="HOST", help="starts the runs, and prints")
    add("--port", type=int, default=7300, help="the first of 2,100 that it may use")

    add = parser.add_argument_group("every step").add_argument
    add("--frames", type=int, default=352, help="per train")
    add("--rows", type=int, default=512, help="of a module")
    add("--cols", type=int, default=128, help="of a module")
    add("--bright", action="store_true", help="frames that shrink only 1.27 to 1")
    add("--seconds", type=float, default=20, help="length of a run, or of `pattern`")
    add("--repeat", type=int, default=1, help="how often the whole plan is taken")
    add("--json", type=Path, metavar="FILE", help="the client adds each measurement to it")

    add = parser.add_argument_group("plain TCP").add_argument
    add("--at-once", type=int, nargs="+", default=[1, 2, 4, 8, 16], help="a builder's transfers")
    add("--trains", type=int, default=3, help="that a step of one builder times")
    add("--idle-s", type=float, default=0, help="before each of those trains")
    add("--unpacked", action="store_true", help="front-ends send raw fragments")
    add("--congestion", default="cubic", help="TCP's congestion control")
    add("--socket-buffer-kib", type=int, default=0, help="0 leaves it to the kernel")

    add = parser.add_argument_group("Trainline and the peer").add_argument
    add("--rate", type=float, default=10, help="trains a second")
    add("--search", action="store_true", help="from --rate on, for the highest that it keeps up")
    add("--within", type=float, default=0.1, help="how close --search gets, as a share")
    add("--buffer-s", type=float, default=2, help="of a front-end")
    add("--slots", type=int, help="instead, the raw fragments that it holds at any rate")
    add("--dark-trains", type=int, default=10, help="length of the dark run")
    add("--warm-up-trains", type=int, help="recorded first, and not timed; or one for each builder")
    add("--check", choices=CHECKS, default="if-kept-up", help="when to read back every pixel")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")

    add = parser.add_argument_group("Trainline").add_argument
    add("--program", type=Path, default=default_program(), help="the `trainline` to measure")
    add("--secrets", type=Path, help="the same on all hosts, from `trainline init --secrets`")
    add("--check-every", type=int, default=1, metavar="N", help="compares only every Nth train")
    add("--toml", nargs="+", default=[], metavar="LINE", help="more tables for the configuration")
    add("--start-after-s", type=float, default=0, help="from the step's start to its timed run")
    add("--doomed", nargs="+", default=[], metavar="HOST", help="you end them in the last step")
    add("--give-up-s", type=float, default=360, help="from the last trigger, for the run to finish")
    add("--logs", type=Path, metavar="DIR", help="keeps each step's logs, history and traces")

    PeerProgram.add_options(parser.add_argument_group("the peer"))
    return parser


def _parse_plan(words: list[str]) -> list[argparse.Namespace]:
    parser = _make_parser()
    parts = [list(part) for is_then, part in groupby(words, "then".__eq__) if not is_then]
    if len(parts) < 2:
        parser.parse_args([next(iter(_MEASURES)), *words])  # For --help, or a better message.
        parser.error("the plan has no step: add one, such as `then fan-in`")
    common, *steps = parts
    return [parser.parse_args([what, *common, *options]) for what, *options in steps]


def _follow(plan: list[argparse.Namespace], party: Party) -> bool:
    """Returns whether all went well."""
    well = True
    for options in plan * plan[0].repeat:
        for figures in _MEASURES[options.what](Step(options, party)):
            well = well and not figures.get("violations")
            if party.is_chair:
                print(f"{options.what}: {one_line(figures)}", flush=True)
            if party.is_chair and figures.get("time_table"):
                print(table_text(figures["time_table"]), file=sys.stderr, flush=True)
            if party.is_chair and options.json:
                with options.json.open("a") as file:
                    print(json.dumps({"what": options.what, **figures}), file=file)
    return well


def main() -> int:
    plan = _parse_plan(sys.argv[1:])
    first = plan[0]
    hosts = list(dict.fromkeys(host for options in plan for host in layout_of(options).hosts))
    if first.me not in hosts:
        return 0
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that its nodes are stopped.
    # Paths may differ from host to host.
    outline = [
        {key: value for key, value in vars(options).items() if not isinstance(value, Path)}
        | {"me": None}
        for options in plan
    ]
    party = None
    try:
        party = Party(hosts, first.client, first.me, first.port, json.dumps(outline))
        return 0 if _follow(plan, party) else 1
    except (Exception, KeyboardInterrupt) as error:
        if party and not isinstance(error, PartyError):
            party.give_up(repr(error))
        if not isinstance(error, PartyError | OSError):
            raise
        if first.me == first.client or not isinstance(error, PartyError):
            print(f"error: {error}", file=sys.stderr)
        return 1
    finally:
        if first.me == first.client:
            time.sleep(0.5)  # So that the other hosts get the last meeting's values.


if __name__ == "__main__":
    sys.exit(main())
