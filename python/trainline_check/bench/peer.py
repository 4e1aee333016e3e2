"""Record a run with ZeroMQ, bitshuffle-LZ4 and libhdf5, check every pixel, and print the cost.

It has no redundancy, checksums or control nodes, and ignores the options for them.
"""

import argparse
import math
import signal
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..rig.namespaces import own_ports
from ..rig.waiting import sleep_until
from .figures import Figures
from .measure import Workload
from .peer_pipeline import Node, PeerProgram, Pipeline
from .record import make_parser, run_benchmark
from .usage import UsageMeter, role_of

_PAUSE_S = 3
_LONGEST_WARM_UP_S = 300
_QUIET_S = 10  # With nothing saved for this long after the run, the rest is lost.

SavedAt = dict[int, dict[int, float]]  # By train, then by module.


def measure(program: PeerProgram, work: Workload) -> Figures:
    spec, modules = work.spec, work.spec.shape.modules
    count = round(work.seconds * spec.rate_hz)
    period_s = round(1e9 / spec.rate_hz) / 1e9
    with (
        tempfile.TemporaryDirectory(prefix="peer-", dir=work.data_dir) as folder,
        own_ports() as base_port,
        closing(Pipeline(program, config := Path(folder, "hall.toml"))) as pipeline,
    ):
        spec.write(config, base_port)
        Path(folder, "data").mkdir()
        for node in pipeline.start("dark", modules, work.dark_trains):
            node.finish()
        warm_up = max(1, work.warm_up_trains)  # The files begin with its first train.
        room = warm_up + count + round(_LONGEST_WARM_UP_S * spec.rate_hz)
        writers = pipeline.start("storage", spec.storage, room)
        builders = pipeline.start("builder", spec.builders, room)
        frontends = pipeline.start("frontend", modules, room)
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
        whole = {train: at for train, at in saved_at.items() if len(at) == modules}
        nodes_text = f"{spec.builders} builders, {spec.storage} writers"
        figures = Figures(
            shape=spec.shape,
            rate_hz=spec.rate_hz,
            setup=f"the peer: {nodes_text}; {work.seconds:g} s; fault: {work.fault or 'none'}",
            complete=len(whole),
            partial=len(saved_at) - len(whole),
            lost=count - len(saved_at),
            roles=roles,
            source_cpu_s=source_cpu_s,
            saved_after_s=[
                max(at.values()) - train * period_s for train, at in sorted(saved_at.items())
            ],
        )
        if not work.checks(figures):
            return figures

        for node in [*frontends, *builders]:
            node.kill()
        for node in writers:
            node.finish()
        pixels, stored_bytes, violations = _check(
            pipeline.start("check", modules, room), origin, saved_at
        )
        return replace(
            figures,
            pixels_checked=pixels,
            violations=violations,
            details={
                "compressed_gb": stored_bytes / 1e9,
                "raw_per_compressed": 2 * pixels / max(stored_bytes, 1),
            },
        )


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
    lines: list[list[str]] = []
    progress_at = time.monotonic()
    while len(lines) < count * len(frontends) and time.monotonic() < progress_at + _QUIET_S:
        time.sleep(0.1)
        before = len(lines)
        lines = [line for node in writers for line in node.said("saved") if int(line[0]) >= first]
        if len(lines) > before:
            progress_at = time.monotonic()
    saved_at: SavedAt = defaultdict(dict)
    for train, module, at in lines:
        saved_at[int(train)][int(module)] = float(at)
    return saved_at


def _check(checkers: list[Node], first: int, saved_at: SavedAt) -> tuple[int, int, list[str]]:
    """Returns the pixels that were checked, the bytes that they took, and what was wrong."""
    for module, node in enumerate(checkers):
        node.tell([first, *sorted(train for train, at in saved_at.items() if module in at)])
    pixels, stored_bytes, violations = 0, 0, []
    for module, node in enumerate(checkers):
        node.finish()
        checked, wrong_frames, size = map(int, node.await_word("checked"))
        pixels += checked
        stored_bytes += size
        if wrong_frames:
            violations.append(f"module {module} has {wrong_frames} wrong frames")
    return pixels, stored_bytes, violations


def main() -> int:
    parser = make_parser("bench/peer", __doc__, ["kill-builder", "pause-builder"])
    add = parser.add_argument
    add("--message-kib", type=int, default=4096, help="of raw frames in one ZeroMQ message")
    add("--block-pixels", type=int, default=16384, help="that bitshuffle takes at a time")
    add("--bitshuffle", type=Path, required=True, help="the HDF5 plugin that holds the library")
    add("--program", type=Path, required=True, help=argparse.SUPPRESS)
    options = parser.parse_args()
    program = PeerProgram(
        options.program, options.bitshuffle, options.block_pixels, options.message_kib << 10
    )
    return run_benchmark(options, partial(measure, program))


if __name__ == "__main__":
    sys.exit(main())
