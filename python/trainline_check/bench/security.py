"""Compare a hall on 127.0.0.1 with the same hall on another address, where it needs credentials.

Both addresses are on the loopback interface, so nothing else differs.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from ..history import Shape
from ..rig.client import default_program
from ..rig.hall import OwnHall
from ..rig.namespaces import own_ports
from ..rig.network import HOME
from ..rig.spec import HallSpec
from .usage import UsageMeter, role_of

_SERVER = "device-server-0"
_SPEC = HallSpec(
    Shape(4, 352, 64, 64),
    builders=4,
    storage=3,
    hall_keys={"device_servers": 1},
    extra_toml='[[devices]]\nname = "COUNTER"\nclass = "counter"\n',
)
# In a process of its own, which finds the built package rather than its sources.
_ROUND_TRIPS = """
import statistics, sys, time, trainline
counter, times = trainline.connect(sys.argv[1])["COUNTER"], []
for value in range(1000):
    began = time.perf_counter()
    counter.set("setpoint", value)
    times.append(time.perf_counter() - began)
print(statistics.median(times))
"""


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/security", description=__doc__)
    parser.add_argument("--seconds", type=float, default=10, help="length of each run")
    parser.add_argument("--repeats", type=int, default=3, help="halls of each kind, in turn")
    options = parser.parse_args()

    figures: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for host in ["127.0.0.1", HOME] * options.repeats:
        spec = replace(_SPEC, hosts=dict.fromkeys([*_SPEC.nodes(), _SERVER], host))
        with tempfile.TemporaryDirectory() as folder, own_ports() as base_port:
            subprocess.run(["ip", "address", "add", f"{HOME}/32", "dev", "lo"], check=True)
            with closing(OwnHall(spec, Path(folder), base_port)) as hall:
                for name, value in _measure(hall, options.seconds).items():
                    figures[name][host].append(value)

    print(f"{'median (least-most)':<36}{'without':<26}with credentials")
    for name, by_host in figures.items():
        cells = (
            f"{statistics.median(v):.3g} ({min(v):.3g}-{max(v):.3g})" for v in by_host.values()
        )
        print(f"{name:<36}" + "".join(f"{cell:<26}" for cell in cells))
    return 0


def _measure(hall: OwnHall, seconds: float) -> dict[str, float]:
    figures = {"`up`, s": hall.cli("up", "--detach", "--no-restart").ok().took_s}
    hall.await_up([*hall.spec.nodes(), _SERVER])
    for command in ("status", "run list", "set COUNTER setpoint 1"):
        times = [hall.cli(*command.split()).ok().took_s for _ in range(20)]
        figures[f"`{command}`, ms"] = 1e3 * statistics.median(times)
    round_trip_s = subprocess.check_output(
        [sys.executable, "-c", _ROUND_TRIPS, hall.cli.config],
        env={"PYTHONPATH": str(default_program().parents[1] / "python")},
    )
    figures["command round trip, ms"] = 1e3 * float(round_trip_s)

    hall.take_dark()
    with UsageMeter(hall.pids) as meter:
        run = hall.record(seconds=seconds)
        saved_gb = run.wait()["complete"] * hall.spec.shape.train_bytes / 1e9
    usage = meter.totals(role_of)
    figures["control nodes, CPU-s/GB"] = usage.pop("control").cpu_s / saved_gb
    figures["other nodes, CPU-s/GB"] = sum(role.cpu_s for role in usage.values()) / saved_gb
    latencies = (row.latency_s for row in run.history.heard().values() if row.saved)
    figures["trigger to saved p50, ms"] = 1e3 * statistics.median(latencies)
    return figures


if __name__ == "__main__":
    sys.exit(main())
