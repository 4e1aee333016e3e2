"""What plain TCP carries between the hosts, in the patterns that a hall makes."""

import math
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from statistics import median

from ...history import Json
from .machine import machine_meter
from .step import Step
from .tcp_links import Links, Tuning

# How many times smaller than its raw frames a piece is.
_ORDINARY_RATIO = 2.30
_BRIGHT_RATIO = 1.27
_NODES_TO_SURVIVE_TWO = 10
_RAMP_S = 3  # Of the hall's pattern, before its bytes count.

Transfer = Callable[[], None]


@dataclass(frozen=True)
class _Sizes:
    fragment: int
    piece: int
    pieces: int  # Of a train, with the parity that a hall gives it by default.

    @classmethod
    def of(cls, step: Step) -> "_Sizes":
        ratio = _BRIGHT_RATIO if step.options.bright else _ORDINARY_RATIO
        raw, modules = step.shape.fragment_bytes, step.shape.modules
        nodes = len(step.options.storage)
        losses = 2 if nodes >= _NODES_TO_SURVIVE_TWO else 1
        parity = losses * math.ceil(modules / max(1, nodes - losses))
        piece = round(raw / ratio)
        return cls(raw if step.options.unpacked else piece, piece, modules + parity)


def measure_fan_in(step: Step) -> Iterator[Json]:
    """The first builder takes a train from the front-ends, and nothing else moves."""
    size = _Sizes.of(step).fragment
    return _measure_fan(step, step.options.frontends, Links.pull, size)


def measure_fan_out(step: Step) -> Iterator[Json]:
    """The first builder sends one piece to each storage node, and nothing else moves."""
    return _measure_fan(step, step.options.storage, Links.push, _Sizes.of(step).piece)


def _measure_fan(
    step: Step, others: list[str], move: Callable[[Links, socket.socket, int], None], size: int
) -> Iterator[Json]:
    options, hub = step.options, step.options.builders[0]

    def measure(at_once: int) -> Json:
        with _links(step, size) as links:
            ends = others if step.party.me == hub else []
            transfers = [partial(move, links, links.connect(host), size) for host in ends]
            _time_all(transfers, at_once)  # So that the connections have found their speed.
            step.party.meet("warm")
            with _metered(links) as mine:
                mine["trains_s"] = []
                for _ in range(options.trains if transfers else 0):
                    time.sleep(options.idle_s)
                    mine["trains_s"].append(_time_all(transfers, at_once))
                step.party.meet("moved")
            hosts = step.party.meet("figures", mine)
        times, train_gb = hosts[hub]["trains_s"], len(others) * size / 1e9
        moved_gb = train_gb * len(times)
        return {
            "setup": f"{len(others)} x {size / 1e6:.1f} MB, {at_once} at once",
            "train_s": {"median": median(times), "max": max(times)},
            "gbit_per_s": 8 * train_gb / median(times),
            **_sending(list(hosts.values())),
            **{
                f"{meter}_per_gb_moved": {
                    "builder": hosts[hub][meter] / moved_gb,
                    "others": sum(hosts[host][meter] for host in set(others)) / moved_gb,
                }
                for meter in ("cpu_s", "machine_cpu_s")
            },
        }

    for at_once in options.at_once:
        yield step.party.take_step(partial(measure, at_once))


def measure_both_ways(step: Step) -> Iterator[Json]:
    """The first builder takes a train while it sends a piece to each storage node."""
    options, sizes, hub = step.options, _Sizes.of(step), step.options.builders[0]
    ways = {
        "in": (options.frontends, Links.pull, sizes.fragment),
        "out": (options.storage, Links.push, sizes.piece),
    }

    def time_trains(links: Links, at_once: int) -> list[list[float]]:
        transfers = [
            [partial(move, links, links.connect(host), size) for host in hosts]
            for hosts, move, size in ways.values()
        ]
        time_way = partial(_time_all, at_once=at_once)
        with ThreadPoolExecutor(len(ways)) as pool:
            trains = [list(pool.map(time_way, transfers)) for _ in range(1 + options.trains)]
        return trains[1:]  # With the first, the connections find their speed.

    def measure(at_once: int) -> Json:
        with _links(step, max(sizes.fragment, sizes.piece)) as links:
            mine = time_trains(links, at_once) if step.party.me == hub else None
            trains = step.party.meet("figures", mine)[hub]
        setup = [
            f"{len(hosts)} x {size / 1e6:.1f} MB {way}" for way, (hosts, _, size) in ways.items()
        ]
        return {"setup": f"{', '.join(setup)}, {at_once} at once"} | {
            f"{way}_s": {"median": median(times), "max": max(times)}
            for way, times in zip(ways, zip(*trains, strict=True), strict=True)
        }

    for at_once in options.at_once:
        yield step.party.take_step(partial(measure, at_once))


def measure_pattern(step: Step) -> Iterator[Json]:
    """Every builder takes trains and sends their pieces to storage, as fast as it can."""
    options, sizes, layout = step.options, _Sizes.of(step), step.layout

    def measure(at_once: int) -> Json:
        with _links(step, max(sizes.fragment, sizes.piece)) as links:
            mine = layout.indices_on(step.party.me, "builder")
            builders = [_Builder(step, links, sizes, index, at_once) for index in mine]
            step.party.meet("connected")
            with ThreadPoolExecutor(max(1, len(builders))) as pool:
                work = [pool.submit(builder.run) for builder in builders]
                time.sleep(_RAMP_S)
                began = time.monotonic()
                with _metered(links) as figures:
                    time.sleep(options.seconds)
                ended = time.monotonic()
                for builder in builders:
                    builder.stopping = True
            for future in work:
                future.result()
            shares = (share for b in builders for at, share in b.moved if began <= at < ended)
            figures["trains_per_s"] = sum(shares) / (ended - began)
            hosts = step.party.meet("figures", figures)
        gb_per_s = sum(h["trains_per_s"] for h in hosts.values()) * step.shape.train_bytes / 1e9
        return {
            "setup": f"{sizes.fragment / 1e6:.1f} MB fragments,"
            f" {sizes.pieces} x {sizes.piece / 1e6:.1f} MB pieces, {at_once} at once",
            "input_gb_per_s": gb_per_s,
            **_sending(list(hosts.values())),
            **{
                f"{meter}_per_gb": layout.by_role(
                    {name: h[meter] / (gb_per_s * options.seconds) for name, h in hosts.items()}
                )
                for meter in ("cpu_s", "machine_cpu_s")
            },
        }

    for at_once in options.at_once:
        yield step.party.take_step(partial(measure, at_once))


class _Builder:
    """Takes one train while it sends the one before."""

    def __init__(self, step: Step, links: Links, sizes: _Sizes, index: int, at_once: int) -> None:
        self.stopping = False
        # When each transfer ended, and its share of a train. Each hop counts as half of one.
        self.moved: list[tuple[float, float]] = []
        self._at_once = at_once
        homes = [step.options.storage[node] for node in _homes(step, sizes.pieces, index)]

        def hop(hosts: list[str], move: Callable[..., None], size: int) -> list[Transfer]:
            turn = index % len(hosts)  # So that builders do not all begin at the same host.
            moves = [partial(move, links.connect(h), size) for h in hosts[turn:] + hosts[:turn]]
            return [partial(self._count, transfer, 0.5 / len(hosts)) for transfer in moves]

        self._pulls = hop(step.options.frontends, links.pull, sizes.fragment)
        self._pushes = hop(homes, links.push, sizes.piece)

    def run(self) -> None:
        with ThreadPoolExecutor(1) as sender:
            while not self.stopping:
                sending = sender.submit(_time_all, self._pushes, self._at_once)
                _time_all(self._pulls, self._at_once)
                sending.result()

    def _count(self, transfer: Transfer, share: float) -> None:
        if not self.stopping:
            transfer()
            self.moved.append((time.monotonic(), share))


def _homes(step: Step, pieces: int, builder: int) -> list[int]:
    """As in a hall, each module has its node, and parity goes round those that have the least."""
    nodes = len(step.options.storage)
    homes = [module % nodes for module in range(step.shape.modules)]
    while len(homes) < pieces:
        least = min(map(homes.count, range(nodes)))
        lightest = [node for node in range(nodes) if homes.count(node) == least]
        homes.append(lightest[builder % len(lightest)])
    return homes


def _time_all(transfers: Sequence[Transfer], at_once: int) -> float:
    began = time.monotonic()
    with ThreadPoolExecutor(at_once) as pool:
        for future in [pool.submit(transfer) for transfer in transfers]:
            future.result()
    return time.monotonic() - began


@contextmanager
def _links(step: Step, most_bytes: int) -> Iterator[Links]:
    tuning = Tuning(step.options.congestion, step.options.socket_buffer_kib)
    with closing(Links(step.options.port + 1, tuning, most_bytes)) as links:
        step.party.meet("listening")
        yield links


@contextmanager
def _metered(links: Links) -> Iterator[Json]:
    before = time.process_time()
    with machine_meter() as machine, links.watched() as figures:
        yield figures
    figures |= machine | {"cpu_s": time.process_time() - before}


def _sending(hosts: list[Json]) -> Json:
    """Round trips are TCP's own estimates while it sends: the middle sender's, and the extremes."""
    senders = [host for host in hosts if "round_trip_ms" in host]
    figures: Json = {
        "resent_segments": sum(host["resent"] for host in hosts),
        "segments": sum(host["segments"] for host in hosts),
    }
    if senders:
        figures["round_trip_ms"] = {
            "least": min(host["least_round_trip_ms"] for host in senders),
            "median": median(host["round_trip_ms"] for host in senders),
            "worst": max(host["round_trip_ms"] for host in senders),
        }
    return figures
