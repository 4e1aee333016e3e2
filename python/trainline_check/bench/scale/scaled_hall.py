"""The scale model with a disk for each storage node, in which any node can be made to limp."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from ...history import Json, Shape
from ...judge.run import judge_run
from ...rig import faults
from ...rig.disks import small_disk
from ...rig.hall import OwnHall
from ...rig.limps import Limps, is_limp, piece_bytes_per_s, share_bytes_per_s
from ...rig.namespaces import own_ports
from ...rig.network import Network
from ...rig.preloads import SlowDisks
from ...rig.recorder import Recording
from ...rig.spec import HallSpec
from ...rig.waiting import wait_for
from .common import LINK_BYTES_PER_S
from .grid import Cell

FAULT_AFTER_S = 4
_VICTIMS = ("storage-1", "storage-4")
_DISK_BYTES = 4e12  # Before it is shrunk.
_SAMPLE_TRAINS = 40  # One for each builder, since memory is dear when it is first touched.
_NEIGHBOURS_PER_HALL = 6000


@dataclass(frozen=True)
class ScaledHall:
    hall: OwnHall
    limps: Limps
    piece_bytes_per_s: float
    fetched: Path  # Holds the offsets.

    @contextmanager
    def suffering(self, fault: str) -> Iterator[list[str]]:
        """Yields the nodes that it hits. A fault is `none`, `kill`, or a limp, after `two-` if
        two nodes have it."""
        nodes = [] if fault == "none" else list(_VICTIMS[: 1 + fault.startswith("two-")])
        with ExitStack() as stack:
            for node in nodes:
                if fault == "kill":
                    faults.kill(self.hall, node)
                else:
                    stack.enter_context(self.limps.limping(node, fault.removeprefix("two-")))
            yield nodes

    def check_pixels(self, run: Recording, dead: list[str]) -> Json:
        """Ends the hall, so that no file moves, and judges a finished run where it lies."""
        self.hall.kill_everything()
        os.nice(19)  # Other halls are still being timed.
        # For a while after a repair, two nodes may hold the same file.
        paths = {path.name: path for path in self.hall.stored_files(run.run, dead)}
        judgement = judge_run(run.history, self.hall.truth, self.fetched, paths.values())
        violations = [*judgement.violations[:10], *self.hall.untrue_reasons(run.history)]
        return {"pixels_checked": judgement.pixels_checked, "violations": [*map(str, violations)]}


def check_options(faults_named: list[str], halls: int) -> None:
    for fault in faults_named:
        if fault not in ("none", "kill") and not is_limp(fault.removeprefix("two-")):
            raise SystemExit(f"bench/scale: there is no fault called {fault}. See --help")
    # All namespaces share one table, and a full one drops packets.
    room = int(Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3").read_text())
    if room < (needed := halls * _NEIGHBOURS_PER_HALL):
        raise SystemExit(f"bench/scale: set net.ipv4.neigh.default.gc_thresh3 to {needed} or more")


@contextmanager
def scaled_hall(cell: Cell, shrink: int, data_dir: Path) -> Iterator[ScaledHall]:
    """It has taken a dark run, and is idle. The storage nodes' disks are in memory."""
    spec = HallSpec(
        Shape(16, 352, 512 // shrink, 128), 40, cell.storage, bright=cell.bright, fixed_buffer=True
    )
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory("", "scale-", data_dir)))
        base_port = stack.enter_context(own_ports())
        network = stack.enter_context(closing(Network(spec.nodes())))
        disks = SlowDisks(folder)
        for node in spec.nodes("storage"):
            stack.enter_context(small_disk(folder / "data" / node, int(_DISK_BYTES / shrink)))
        for node in spec.nodes("frontend", "builder", "storage"):
            stack.enter_context(network.capped(node, LINK_BYTES_PER_S / shrink))
        spec = replace(spec, hosts=network.addresses)
        hall = stack.enter_context(closing(OwnHall(spec, folder, base_port, Path(cell.program))))
        hall.wrappers = {node: network.prefix(node) for node in spec.nodes()}
        hall.wrappers |= {n: network.prefix(n) + disks.wrapper(n) for n in spec.nodes("storage")}
        hall.start()
        hall.record_when_ready("--dark", "--trains", 10).wait()
        sample = hall.record_when_ready("--trains", _SAMPLE_TRAINS)
        sample.wait()
        fetched = folder / "fetched"
        hall.cli("fetch", sample.run, fetched, "--trains", f"{sample.first}:{sample.first}").ok()
        hall.cli("run", "delete", sample.run, "--yes").ok()
        wait_for("the sample run to be deleted", lambda: not hall.stored_files(sample.run))
        limps = Limps(hall, network, disks, share_bytes_per_s(spec, sample))
        yield ScaledHall(hall, limps, piece_bytes_per_s(spec, sample), fetched)


def pixel_verdict(figures: Json) -> str:
    return "BAD" if figures["violations"] else "ok" if figures["pixels_checked"] else "-"
