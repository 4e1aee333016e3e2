"""Record a run with ZeroMQ, bitshuffle-LZ4 and libhdf5, check every pixel, and print the cost.

It has no redundancy, checksums or control nodes, and ignores the options for them.
"""

import math
import signal
import sys
import tempfile
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from ..rig.namespaces import own_ports
from ..rig.spec import HallSpec
from ..rig.waiting import sleep_until
from .figures import Figures
from .measure import Workload
from .peer_pipeline import Node, PeerProgram, Pipeline, SavedAt, await_saved, by_train, check_files
from .record import make_parser, run_benchmark
from .usage import Usage, UsageMeter, role_of

_PAUSE_S = 3
_LONGEST_WARM_UP_S = 300


def measure(program: PeerProgram, work: Workload) -> Figures:
    spec, modules = work.spec, work.spec.shape.modules
    count = round(work.seconds * spec.rate_hz)
    period_s = period_of(spec)
    with (
        tempfile.TemporaryDirectory(prefix="peer-", dir=work.data_dir) as folder,
        own_ports() as base_port,
        closing(Pipeline(program, config := Path(folder, "hall.toml"))) as pipeline,
    ):
        spec.write(config, base_port)
        Path(folder, "data").mkdir()
        for node in pipeline.start("dark", range(modules), work.dark_trains):
            node.finish()
        warm_up = max(1, work.warm_up_trains)  # The files begin with its first train.
        room = warm_up + count + round(_LONGEST_WARM_UP_S * spec.rate_hz)
        writers = pipeline.start("storage", range(spec.storage), room)
        builders = pipeline.start("builder", range(spec.builders), room)
        frontends = pipeline.start("frontend", range(modules), room)
        nodes = [*writers, *builders, *frontends]
        for node in nodes:
            node.await_word("ready")

        origin = _trigger(nodes, frontends, warm_up, period_s)
        _await_saved(frontends, writers, origin, warm_up, period_s)
        with UsageMeter({node.name: node.process.pid for node in nodes}) as meter:
            first = _trigger([], frontends, count, period_s)
            if work.fault:
                middle = first + count // 2
                sleep_until((middle + 0.1) * period_s)
                _strike(builders[middle % len(builders)], work.fault)
            saved_at = _await_saved(frontends, writers, first, count, period_s)
        source_cpu_s = sum(float(node.await_word(f"sent-{first}")[0]) for node in frontends)
        roles = meter.totals(role_of)
        roles["frontend"].cpu_s -= source_cpu_s
        figures = figures_of(spec, count, saved_at, roles, source_cpu_s)
        figures.setup += f"; {work.seconds:g} s; fault: {work.fault or 'none'}"
        if not work.checks(figures):
            return figures

        for node in [*frontends, *builders]:
            node.kill()
        for node in writers:
            node.finish()
        checkers = dict(enumerate(pipeline.start("check", range(modules), room)))
        pixels, stored_bytes, violations = check_files(checkers, origin, saved_at)
        return replace(
            figures,
            pixels_checked=pixels,
            violations=violations,
            details={
                "compressed_gb": stored_bytes / 1e9,
                "raw_per_compressed": 2 * pixels / max(stored_bytes, 1),
            },
        )


def figures_of(
    spec: HallSpec, trains: int, saved_at: SavedAt, roles: dict[str, Usage], source_cpu_s: float
) -> Figures:
    whole = sum(len(at) == spec.shape.modules for at in saved_at.values())
    return Figures(
        shape=spec.shape,
        rate_hz=spec.rate_hz,
        setup=f"the peer: {spec.builders} builders, {spec.storage} writers",
        complete=whole,
        partial=len(saved_at) - whole,
        lost=trains - len(saved_at),
        roles=roles,
        source_cpu_s=source_cpu_s,
        saved_after_s=[
            max(at.values()) - train * period_of(spec) for train, at in sorted(saved_at.items())
        ],
    )


def period_of(spec: HallSpec) -> float:
    """In whole nanoseconds, as the front-ends count it."""
    return round(1e9 / spec.rate_hz) / 1e9


def _strike(builder: Node, fault: str) -> None:
    if fault == "kill-builder":
        builder.kill()
    else:
        builder.process.send_signal(signal.SIGSTOP)
        time.sleep(_PAUSE_S)
        builder.process.send_signal(signal.SIGCONT)


def _trigger(unstarted: list[Node], frontends: list[Node], count: int, period_s: float) -> int:
    """Starts a run, and returns its first train."""
    first = math.ceil((time.time() + 0.5) / period_s)
    for node in unstarted:
        node.tell([first])
    for node in frontends:
        node.tell([first, count])
    return first


def _await_saved(
    frontends: list[Node], writers: list[Node], first: int, count: int, period_s: float
) -> SavedAt:
    for node in frontends:
        node.await_word(f"sent-{first}", count * period_s + 60)
    return by_train(await_saved(writers, first, count * len(frontends)))


def main() -> int:
    parser = make_parser("bench/peer", __doc__, ["kill-builder", "pause-builder"])
    PeerProgram.add_options(parser)
    options = parser.parse_args()
    return run_benchmark(options, lambda work: measure(PeerProgram.of(options), work))


if __name__ == "__main__":
    sys.exit(main())
