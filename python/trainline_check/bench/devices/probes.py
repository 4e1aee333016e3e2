"""The hall of the device benchmarks, and the programs that measure in it."""

import json
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from ...history import Shape
from ...rig import namespaces
from ...rig.client import default_program
from ...rig.hall import OwnHall
from ...rig.spec import HallSpec

PROGRAMS = default_program().parent
SERVERS = [f"device-server-{index}" for index in range(12)]
ZIPF = 1.1

Result = dict[str, Any]


@contextmanager
def counter_hall(devices: int, rate: float) -> Iterator[tuple[OwnHall, float]]:
    """A running hall with a small detector, and the seconds that `up` took."""
    table = (
        f'[[devices]]\nname = "LOAD/{{n}}"\nclass = "counter"\ncount = {devices}\n'
        f"updates_per_s = {rate}\nzipf = {ZIPF}\n"
    )
    spec = HallSpec(Shape(4, 44, 64, 64), builders=4, storage=3, extra_toml=table)
    with tempfile.TemporaryDirectory() as folder, namespaces.own_ports() as base_port:
        hall = OwnHall(spec, Path(folder), base_port)
        try:
            started_s = hall.cli("up", "--detach", "--no-restart").ok().took_s
            hall.await_up([*spec.nodes(), *SERVERS])
            yield hall, started_s
        finally:
            hall.close()


class Probe:
    """A program that is told of a window of time, and answers with what it measured in it."""

    def __init__(
        self, stack: ExitStack, argv: Sequence[object], env: Mapping[str, str] | None = None
    ) -> None:
        self.process = stack.enter_context(
            subprocess.Popen(
                list(map(str, argv)),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                env=env,
            )
        )
        stack.callback(self.process.kill)

    def tell(self, *numbers: float) -> None:
        print(*numbers, file=self.process.stdin, flush=True)

    def answer(self) -> Result:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.startswith("{"):
                result: Result = json.loads(line)
                return result
        raise RuntimeError(f"{self.process.args!r:.200} ended early")


def begin_window(probes: Iterable[Probe], seconds: float) -> float:
    """Returns when the window opens, in Unix time."""
    opens = time.time() + 0.5
    for probe in probes:
        probe.tell(opens, opens + seconds)
    return opens


def total(results: Iterable[Result], key: str) -> int:
    return sum(result.get(key, 0) for result in results)


def delay_ms(results: Iterable[Result], share: float) -> float:
    """The delay that this share of all the results' samples did not exceed."""
    bins: Counter[float] = Counter()
    for result in results:
        bins.update(dict(result["delays"]))
    left = share * bins.total()
    for edge, count in sorted(bins.items()):
        if (left := left - count) <= 0:
            return edge * 1e3
    return float("nan")


def delays(results: Sequence[Result]) -> str:
    p50, p99, most = (delay_ms(results, share) for share in (0.5, 0.99, 1))
    return f"p50 {p50:.2f}, p99 {p99:.2f}, max {most:.1f} ms"


def report_rate(who: str, offered: float, seconds: float, result: Result) -> bool:
    """Prints one subscriber's result, and returns whether it kept up and lost nothing."""
    rate = result["updates"] / seconds
    faults = sum(result.get(key, 0) for key in ("skipped", "disordered", "marks"))
    kept_up = faults == 0 and rate >= 0.98 * offered and delay_ms([result], 1) <= 500
    print(
        f"{who:7} offered {offered:>10,.0f}/s, got {rate:>10,.0f}/s; {faults} skipped or marked; "
        f"{delays([result])}; {'kept up' if kept_up else 'FELL BEHIND'}",
        flush=True,
    )
    return kept_up
