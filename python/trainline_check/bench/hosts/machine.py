"""What the whole machine uses, with its kernel, any tunnels and the synthetic source."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path

from ...history import Json
from ...rig.network_counters import tcp_counter
from ...rig.waiting import repeating

_WAKE_EVERY_S = 0.05


@contextmanager
def machine_meter() -> Iterator[Json]:
    """After the block, what it yields says what the machine did meanwhile."""
    before = _counters()
    used: Json = {}
    wakings = [time.monotonic()]
    with repeating(lambda: wakings.append(time.monotonic()), _WAKE_EVERY_S):
        yield used
    # A virtual machine can stand still for seconds, which is a fault that nobody planned.
    used["longest_standstill_s"] = max(b - a for a, b in pairwise([*wakings, time.monotonic()]))
    used |= {name: count - before[name] for name, count in _counters().items()}


def _counters() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:8])
    user, nice, system, _idle, _iowait, irq, softirq = ticks
    return {
        "seconds": time.monotonic(),
        "machine_cpu_s": (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK"),
        "tcp_timeouts": tcp_counter(os.getpid(), "TCPTimeouts"),
    }
