"""The ways in which a node can limp: it stays in the hall, but cannot do its share."""

import math
import re
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass

from . import faults
from .hall import Hall
from .network import Network
from .preloads import SlowDisks
from .recorder import Recording
from .spec import HallSpec

_PERCENTS = (90, 75, 50, 25, 5)
LIMPS = (
    *(f"link-{percent}" for percent in _PERCENTS),
    *(f"disk-{percent}" for percent in _PERCENTS),
    "loss-2",
    "stutter",
    "flap-link",
    "flap-process",
)
_NAME = re.compile(r"(link|disk|loss)-([1-9]\d?)|stutter|flap-link|flap-process")


def is_limp(name: str) -> bool:
    """Any percentage will do, not only those of LIMPS."""
    return _NAME.fullmatch(name) is not None


def pieces_per_train(modules: int, storage: int) -> int:
    return modules + math.ceil(modules / max(1, storage - 1))


def piece_bytes_per_s(spec: HallSpec, sample: Recording) -> float:
    """What one module comes to on storage, by a finished run with every train complete."""
    totals = sample.history.totals
    assert totals is not None
    return float(totals["stored_bytes"] / totals["complete"] / spec.shape.modules * spec.rate_hz)


def share_bytes_per_s(spec: HallSpec, sample: Recording) -> float:
    """A storage node's share: an even part of each train's pieces, and at least one piece."""
    pieces = pieces_per_train(spec.shape.modules, spec.storage)
    return piece_bytes_per_s(spec, sample) * max(1, pieces / spec.storage)


@dataclass(frozen=True)
class Limps:
    """For nodes that have a host of their own in `network`, and run under `disks`."""

    hall: Hall
    network: Network
    disks: SlowDisks
    share_bytes_per_s: float

    @contextmanager
    def limping(self, node: str, name: str) -> Iterator[float]:
        """Yields the time at which it began.

        link-N, disk-N  It passes N% of a storage node's share.
        loss-N          The link drops N% of the packets.
        stutter         The process pauses for 0.2 s in every 0.5.
        flap-link       The link is down for 2 s and up for 3.
        flap-process    The process pauses for 2 s and runs for 3.
        """
        kind, _, percent = name.partition("-")
        network, share = self.network, self.share_bytes_per_s
        ways: dict[str, Callable[[], AbstractContextManager]] = {
            "link": lambda: network.capped(node, share * int(percent) / 100),
            "disk": lambda: self.disks.capped(node, share * int(percent) / 100),
            "loss": lambda: network.lossy(node, int(percent)),
            "stutter": lambda: on_and_off(lambda: faults.paused(self.hall, node), 0.2, 0.3),
            "flap-link": lambda: on_and_off(lambda: network.lossy(node, 100), 2, 3),
            "flap-process": lambda: on_and_off(lambda: faults.paused(self.hall, node), 2, 3),
        }
        with ways[name if name in ways else kind]():
            yield self.hall.cli.note(f"{node} limps: {name}")
        self.hall.cli.note(f"{node} no longer limps")


@contextmanager
def on_and_off(
    fault: Callable[[], AbstractContextManager], on_s: float, off_s: float
) -> Iterator[None]:
    over = threading.Event()

    def alternate() -> None:
        while not over.is_set():
            with fault():
                over.wait(on_s)
            over.wait(off_s)

    with ThreadPoolExecutor(1) as pool:
        alternation = pool.submit(alternate)
        try:
            yield
        finally:
            over.set()
    alternation.result()
