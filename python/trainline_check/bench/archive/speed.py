"""Times `export` where each storage node's disk and its link to the archive are capped. Both are
really memory, so that the caps are the only limits."""

import argparse
import shutil
import statistics
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

from ...history import Shape
from ...rig import faults
from ...rig.archive import behind_link
from ...rig.disks import small_disk
from ...rig.hall import OwnHall
from ...rig.namespaces import own_ports
from ...rig.preloads import SlowDisks
from ...rig.spec import HallSpec
from ..scale.common import Table

SHAPE = Shape(16, 32, 64, 64)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--storage", type=int, nargs="+", default=[2, 4, 8])
    parser.add_argument("--slow-mb-s", type=float, default=10, help="the other is twice as fast")
    parser.add_argument("--seconds", type=float, default=32, help="that an export needs at least")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--slower", nargs="+", choices=["disk", "link"], default=["disk", "link"])
    parser.add_argument("--dead", action="store_true", help="kill a storage node first")
    parser.add_argument("--repair-after", type=float, default=10, metavar="SECONDS")


def _time_exports(options: argparse.Namespace, storage: int, slower: str) -> list[float]:
    """Returns the bytes a second of each."""
    slow = options.slow_mb_s * 1e6
    disk, link = (slow, 2 * slow) if slower == "disk" else (2 * slow, slow)
    size = round(storage * slow * options.seconds)
    trains = size // SHAPE.train_bytes
    # With 32 ranges, each node begins and ends its files as often, however many there are.
    spec = HallSpec(
        SHAPE,
        4,
        storage,
        rate_hz=40,
        trains_per_file=-(-trains // 32),
        detector_keys={"scene": "noise"},
        extra_toml=f"[recovery]\nscrub_mb_per_s = 0\nrepair_after_s = {options.repair_after}\n",
    )
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_dir)))
        for name in ["shared", "hall"]:
            stack.enter_context(small_disk(folder / name, 4 * size + 10**9))
        base_port = stack.enter_context(own_ports())
        hall = stack.enter_context(closing(OwnHall(spec, folder / "hall", base_port)))
        disks, nodes = SlowDisks(folder), spec.nodes("storage")
        hall.wrappers = {node: behind_link(disks, node, folder / "shared", link) for node in nodes}
        hall.start()
        run = hall.record("--trains", trains)
        run.wait()
        if options.dead:
            faults.kill(hall, nodes[1])
        for node in nodes:
            stack.enter_context(disks.capped(node, disk))
        speeds = []
        for _ in range(options.repeats):
            reply = hall.cli("export", run.run, folder / "shared/run", timeout_s=900)
            speeds.append(reply.one()["bytes"] / reply.took_s)
            hall.cli("verify", folder / "shared/run").ok()
            shutil.rmtree(folder / "shared/run")
        return speeds


def measure(options: argparse.Namespace) -> bool:
    table = Table()
    for slower in options.slower:
        for storage in options.storage:
            speeds = [speed / 1e6 for speed in _time_exports(options, storage, slower)]
            limit, median = storage * options.slow_mb_s, statistics.median(speeds)
            row = {"limit MB/s": limit, "median": median, "least": min(speeds), "most": max(speeds)}
            table.add({"slower": slower, "nodes": storage, **row, "%": 100 * median / limit})
    return True
