"""Send bursts from many hosts through one switch port with a 256 KiB queue.

Each burst is a short run of a real hall, with bright frames. It is measured with grants, and then
without. All links have the same speed: 1 Gbit/s for the ports `builder` and `storage`, and
10 Gbit/s, with the hall's 738 MB trains, for `builder-10g` and `storage-10g`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import asdict, dataclass, replace
from itertools import pairwise
from pathlib import Path

from ..history import Shape
from ..rig.client import CommandError
from ..rig.hall import OwnHall
from ..rig.namespaces import own_ports, privileged
from ..rig.network import HOME, HOST_QUEUE_KIB, Network
from ..rig.network_counters import tcp_counter
from ..rig.spec import HallSpec
from ..rig.waiting import repeating
from .figures import Latency

_WHOLE = Shape(16, 352, 512, 128)
_TEN_GBIT = 1_250_000_000
_MOST_DROPPED = 0.0001
_SAMPLE_S = 0.001
_BULK_BYTES = 8000  # In one sample. Heartbeats and claims are less.
_BULK_PACKET = 1000  # On average. The acknowledgements of what the receiver sends on are less.


@dataclass(frozen=True)
class Scene:
    spec: HallSpec
    sender_role: str
    receiver: str
    trains: int  # In one burst.
    link_bytes_per_s: int = 125_000_000
    segments: int = 1  # That a host's network card takes at once.
    queue_kib: int = 256
    neighbours: tuple[str, ...] = ()  # Further nodes on the receiver's host.

    def shaper(self, limit_kib: int) -> list[str]:
        burst_kib = max(32, 18 * self.segments)
        return (
            f"tbf rate {self.link_bytes_per_s}bps burst {burst_kib}kb limit {limit_kib}kb".split()
        )


_SCENES = {
    # One train of sixteen 1 MiB fragments.
    "builder": Scene(HallSpec(Shape(16, 8, 512, 128), 1, 2), "frontend", "builder-0", 1),
    # Sixteen builders get a train each, far faster than the port passes their pieces.
    "storage": Scene(HallSpec(Shape(2, 64, 512, 128), 16, 2, 3, 25), "builder", "storage-0", 16),
    # The same, to four storage nodes of one host.
    "host": Scene(
        HallSpec(Shape(4, 32, 512, 128), 16, 4, 3, 25, hall_keys={"redundancy": False}),
        "builder",
        "storage-0",
        16,
        neighbours=("storage-1", "storage-2", "storage-3"),
    ),
    "builder-10g": Scene(HallSpec(_WHOLE, 1, 8, 3, 1), "frontend", "builder-0", 1, _TEN_GBIT, 7),
    # Four builders send whole trains to one storage node, twice as fast as its port passes them.
    "storage-10g": Scene(
        HallSpec(_WHOLE, 4, 1, 3, 4, hall_keys={"redundancy": False}),
        "builder",
        "storage-0",
        4,
        _TEN_GBIT,
        7,
    ),
}


@dataclass(frozen=True)
class Result:
    port: str
    grants: bool
    drops: int
    packets: int
    tcp_timeouts: int
    link_used: float  # Between the first and the last bulk byte of each burst.
    burst_mb: float
    burst_s: Latency | None
    trains: int
    complete: int

    @property
    def holds(self) -> bool:
        quiet = self.drops < _MOST_DROPPED * self.packets and self.tcp_timeouts == 0
        return quiet and self.link_used >= 0.9 and self.complete == self.trains

    def __str__(self) -> str:
        return (
            f"{self.port} port, grants {'on' if self.grants else 'off'}:"
            f" {self.drops} drops ({self.drops / self.packets:.4%}),"
            f" {self.tcp_timeouts} TCP timeouts, {self.link_used:.1%} of the link used,"
            f" {self.complete} of {self.trains} trains complete;"
            f" a burst of {self.burst_mb:.1f} MB took {self.burst_s}"
        )


@dataclass(frozen=True)
class Sample:
    """What a port has sent so far."""

    time: float
    bytes: int
    packets: int

    def is_bulk_since(self, earlier: "Sample") -> bool:
        least = max(_BULK_BYTES, _BULK_PACKET * (self.packets - earlier.packets))
        return self.bytes - earlier.bytes >= least


class Port:
    """The switch's port towards one host."""

    def __init__(self, device: str, scene: Scene) -> None:
        self._device = device
        self.bursts: list[tuple[float, int]] = []  # Seconds and bytes.
        shaper = scene.shaper(scene.queue_kib)
        subprocess.run(["tc", "qdisc", "add", "dev", device, "root", *shaper], check=True)

    def count(self, what: str) -> int:
        shown = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", self._device])
        return int(json.loads(shown)[0][what])

    @contextmanager
    def burst(self) -> Iterator[None]:
        samples: list[Sample] = []
        with repeating(lambda: samples.append(self._sample()), _SAMPLE_S):
            yield
        # Both ends are rounded outwards, so a late sample can only lower the figure.
        if busy := [(a, b) for a, b in pairwise(samples) if b.is_bulk_since(a)]:
            first, last = busy[0][0], busy[-1][1]
            self.bursts.append((last.time - first.time, last.bytes - first.bytes))

    def _sample(self) -> Sample:
        now = time.monotonic()
        counters = Path("/proc/thread-self/net/dev").read_text().split(f"{self._device}:")[1]
        return Sample(now, *map(int, counters.split()[8:10]))


def _steer_packets(network: Network, hosts: list[str]) -> None:
    """Keeps each flow on one CPU. Otherwise a veth reorders packets, which TCP takes for loss."""
    mask = f"{(1 << min(os.cpu_count() or 1, 32)) - 1:x}"
    script = (
        "mount -t sysfs none /sys && for queue in /sys/class/net/*/queues/rx-*;"
        f" do echo {mask} > $queue/rps_cpus; done"
    )
    for host in [None, *hosts]:
        subprocess.run([*network.prefix(host), "unshare", "-m", "sh", "-c", script], check=True)


def _measure(name: str, scene: Scene, grants: bool, bursts: int, folder: Path) -> Result:
    senders = scene.spec.nodes(scene.sender_role)
    hosts = [*senders, scene.receiver]
    with own_ports() as base_port, closing(Network(hosts, scene.segments)) as network:
        _steer_packets(network, hosts)
        port = Port(scene.receiver, scene)
        for sender in senders:
            card = ["tc", "qdisc", "add", "dev", "eth0", "root", *scene.shaper(HOST_QUEUE_KIB)]
            subprocess.run([*network.prefix(sender), *card], check=True)
        host_of = {node: node for node in hosts} | dict.fromkeys(scene.neighbours, scene.receiver)
        addresses = {node: network.addresses[host] for node, host in host_of.items()}
        spec = replace(
            scene.spec,
            bright=True,
            hosts={node: addresses.get(node, HOME) for node in scene.spec.nodes()},
            extra_toml=f"[network]\nport_queue_kib = {scene.queue_kib if grants else 0}\n",
        )
        with closing(OwnHall(spec, folder, base_port)) as hall:
            hall.wrappers = {node: network.prefix(host) for node, host in host_of.items()}
            hall.start()
            timeouts = -sum(tcp_counter(hall.pids[node], "TCPTimeouts") for node in senders)
            # The first touch of new memory is slow, and is not the port's doing.
            warm_up = hall.cli("run", "start", "--trains", scene.trains, "--wait").lines()
            hall.cli("run", "delete", warm_up[-1]["run"], "--yes")
            complete = 0
            for _ in range(bursts):
                with port.burst():
                    run = hall.cli("run", "start", "--trains", scene.trains, "--wait").lines()
                complete += run[-1]["complete"]
                hall.cli("run", "delete", run[-1]["run"], "--yes")
            timeouts += sum(tcp_counter(hall.pids[node], "TCPTimeouts") for node in senders)
        seconds, sizes = zip(*port.bursts, strict=True)
        return Result(
            port=name,
            grants=grants,
            drops=port.count("drops"),
            packets=port.count("packets"),
            tcp_timeouts=timeouts,
            link_used=sum(sizes) / sum(seconds) / scene.link_bytes_per_s,
            burst_mb=sum(sizes) / bursts / 1e6,
            burst_s=Latency.of(seconds),
            trains=bursts * scene.trains,
            complete=complete,
        )


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="bench/incast",
        description=__doc__,
        epilog="Exits 0 if, with grants, under 0.01% was dropped, TCP had no timeout and"
        " 90% of the link was used; 1 if not; and 2 if it cannot run.",
    )
    parser.add_argument("--port", choices=_SCENES, help="only this kind of node's")
    parser.add_argument("--grants", choices=["on", "off"], help="only this way")
    parser.add_argument("--bursts", type=int, default=30, help="for each figure (default: 30)")
    parser.add_argument("--queue-kib", type=int, default=256, help="of the port (default: 256)")
    parser.add_argument("--json", action="store_true", help="print one JSON object a line")
    options = parser.parse_args()
    if options.bursts < 1:
        parser.error("--bursts must be at least 1")
    if not privileged():
        parser.error("making network namespaces needs root")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.

    holds = True
    for name in [options.port] if options.port else ["builder", "storage"]:
        scene = replace(_SCENES[name], queue_kib=options.queue_kib)
        for grants in [options.grants == "on"] if options.grants else [True, False]:
            try:
                with tempfile.TemporaryDirectory(prefix="trainline-incast-") as folder:
                    result = _measure(name, scene, grants, options.bursts, Path(folder))
            except (CommandError, OSError, subprocess.CalledProcessError) as error:
                print(f"bench/incast: {error}", file=sys.stderr)
                return 2
            print(json.dumps(asdict(result)) if options.json else result, flush=True)
            holds &= result.holds or not grants
    return 0 if holds else 1


if __name__ == "__main__":
    sys.exit(main())
