"""A hall for one benchmark, and the memory of its nodes."""

import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from statistics import fmean

from ...rig.hall import Hall, OwnHall
from ...rig.namespaces import own_ports
from ...rig.network import HOME, Network
from ...rig.processes import processes
from ...rig.spec import HallSpec
from ..usage import role_of

LINK_BYTES_PER_S = 1.25e9  # Of the real hall.


@contextmanager
def started(spec: HallSpec, data_dir: Path) -> Iterator[OwnHall]:
    with (
        tempfile.TemporaryDirectory(prefix="scale-", dir=data_dir) as folder,
        own_ports() as base_port,
        closing(OwnHall(spec, Path(folder), base_port)) as hall,
    ):
        hall.start()
        yield hall


@contextmanager
def networked(
    spec: HallSpec, data_dir: Path, apart: list[str]
) -> Iterator[tuple[OwnHall, Network]]:
    """As `started`, with a host for each of the nodes in `apart`."""
    with (
        tempfile.TemporaryDirectory(prefix="scale-", dir=data_dir) as folder,
        own_ports() as base_port,
        closing(Network(apart)) as network,
    ):
        spec = replace(
            spec, hosts={node: network.addresses.get(node, HOME) for node in spec.nodes()}
        )
        with closing(OwnHall(spec, Path(folder), base_port)) as hall:
            hall.wrappers = {node: network.prefix(node) for node in network.addresses}
            hall.start()
            yield hall, network


def own_bytes(pid: int) -> int:
    """Proportional set size, less the mapped files that the kernel can drop. 0 if it has ended."""
    with suppress(OSError):
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        wanted = ("Pss_Anon:", "Pss_Shmem:")
        return sum(1024 * int(line.split()[1]) for line in lines if line.startswith(wanted))
    return 0


def megabytes_by_role(hall: Hall) -> dict[str, float]:
    """The mean for one node. A control node's etcd and NATS count as roles of their own."""
    nodes = {pid: node for node, pid in hall.pids.items()}
    sizes: dict[str, Counter[str]] = defaultdict(Counter)
    for process in processes():
        if node := nodes.get(process.group):
            role = role_of(node) if process.name == hall.cli.program.name else process.name
            sizes[role][node] += own_bytes(process.pid)
    return {role: fmean(by_node.values()) / 1e6 for role, by_node in sorted(sizes.items())}


class Table:
    """Prints each row as it comes. The first one's keys are the headings."""

    def __init__(self) -> None:
        self._headings: list[str] = []

    @classmethod
    def show(cls, rows: Iterable[Mapping[str, float | str]]) -> None:
        table = cls()
        for row in rows:
            table.add(row)

    def add(self, row: Mapping[str, float | str]) -> None:
        if not self._headings:
            self._headings = list(row)
            self._print(self._headings)
        cells = (row.get(heading, "") for heading in self._headings)
        self._print([f"{cell:.4g}" if isinstance(cell, float) else str(cell) for cell in cells])

    def _print(self, cells: list[str]) -> None:
        columns = zip(cells, self._headings, strict=True)
        print("  ".join(cell.rjust(max(8, len(heading))) for cell, heading in columns), flush=True)
