"""The highest rate that one subscriber to every device gets whole: in C++, Python and the shell."""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

from ...rig.hall import OwnHall
from .probes import PROGRAMS, Probe, Result, begin_window, counter_hall, report_rate

RATES = [100_000, 500_000, 1e6, 2e6, 4e6, 8e6]

Measured = tuple[float, Result]  # The seconds until all current values had come, and the rest.


def _program(argv: Sequence[object], seconds: float) -> Measured:
    with ExitStack() as stack:
        probe = Probe(stack, argv, {**os.environ, "PYTHONPATH": str(PROGRAMS.parent / "python")})
        subscribe_s = probe.answer()["subscribe_s"]
        begin_window([probe], seconds)
        return subscribe_s, probe.answer()


def _cpp(hall: OwnHall, _devices: int, seconds: float) -> Measured:
    return _program([PROGRAMS / "bench_device_load", hall.cli.config, "*"], seconds)


def _python(hall: OwnHall, devices: int, seconds: float) -> Measured:
    script = Path(__file__).with_name("python_subscriber.py")
    return _program([sys.executable, "-P", script, hall.cli.config, devices], seconds)


def _shell(hall: OwnHall, devices: int, seconds: float) -> Measured:
    """Reads `watch --json` from a pipe. It times the first line of each read, and checks later."""
    delays: Counter[float] = Counter()
    subscribe_s, currents = float("nan"), 0
    with tempfile.TemporaryFile() as copy:
        began = time.time()
        with subprocess.Popen(
            hall.cli.argv("watch", "*"), stdout=subprocess.PIPE, pipesize=1 << 20
        ) as watch:
            assert watch.stdout
            opens = began + 1
            while (now := time.time()) < opens + seconds + 1:
                copy.write(chunk := os.read(watch.stdout.fileno(), 1 << 20))
                if currents < 6 * devices:  # A counter has six properties.
                    currents += chunk.count(b"true}\n")
                    subscribe_s = time.time() - began
                elif now > opens and (made := chunk.partition(b'"time":')[2][:17]):
                    delays[round(time.time() - float(made), 4) if len(made) == 17 else 0] += 1
            watch.kill()
        copy.seek(0)
        updates = marks = 0
        for line in copy:
            marks += b'"event"' in line
            updates += (
                line.endswith(b"}\n")
                and b"%d" % opens <= line[-22:-12] < b"%d" % (opens + seconds)
                and not line.endswith(b"true}\n")
            )
    return subscribe_s, {"updates": updates, "marks": marks, "delays": list(delays.items())}


def _round_trips(hall: OwnHall) -> None:
    took = [hall.cli("set", "LOAD/5", "setpoint", n).ok().took_s * 1e3 for n in range(50)]
    print(f"shell   `trainline set` takes {statistics.median(took):.1f} ms (median of 50)")


def measure(devices: int, seconds: float, rates: Sequence[float]) -> None:
    clients: dict[str, Callable[[OwnHall, int, float], Measured]]
    clients = {"C++": _cpp, "Python": _python, "shell": _shell}
    for rate in rates:
        with counter_hall(devices, rate) as (hall, _):
            for name, client in list(clients.items()):
                subscribe_s, result = client(hall, devices, seconds)
                if rate == rates[0]:
                    print(f"{name:7} has all current values after {subscribe_s:.3f} s")
                    if "set_ms" in result:
                        print(f"{name:7} set takes {result['set_ms']:.2f} ms (median of 1000)")
                if not report_rate(name, rate, seconds, result):
                    del clients[name]
            if rate == rates[0]:
                _round_trips(hall)
        if not clients:
            return
