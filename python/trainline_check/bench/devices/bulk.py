"""Commands that touch every device at once: the start of `watch '*'`, and `settings restore`."""

import json
import subprocess
import time
from collections.abc import Sequence

from ...rig.hall import OwnHall
from .probes import counter_hall

RATES = [24_000]
TRIES = 3
PROPERTIES = 6  # Of a counter.


def _watch(hall: OwnHall, devices: int) -> str:
    """Parses every line, as a script would, until a second after the last current value."""
    began, currents, slowest, done = time.time(), 0, 0.0, float("inf")
    with subprocess.Popen(hall.cli.argv("watch", "*"), stdout=subprocess.PIPE) as watch:
        for line in map(json.loads, watch.stdout or ()):
            now = time.time()
            if "current" not in line:
                slowest = max(slowest, now - line["time"])
            elif (currents := currents + 1) == PROPERTIES * devices:
                done = now
            if now > done + 1:
                break
        watch.kill()
    return f"all current values after {done - began:.2f} s; slowest change {slowest * 1e3:.0f} ms"


def _restore(hall: OwnHall, devices: int, value: int) -> str:
    file = hall.folder / "settings.json"
    file.write_text(json.dumps({f"LOAD/{n}": {"setpoint": value} for n in range(devices)}))
    reply = hall.cli("settings", "restore", file)
    finished = sum(line["outcome"] == "finished" for line in reply.lines())
    return f"{finished} settings on disk after {reply.took_s:.2f} s"


def measure(devices: int, _seconds: float, rates: Sequence[float]) -> None:
    for rate in rates:
        with counter_hall(devices, rate) as (hall, _):
            for attempt in range(TRIES):
                print(f"{rate:,.0f} updates/s, watch: {_watch(hall, devices)}", flush=True)
                print(f"{rate:,.0f} updates/s, restore: {_restore(hall, devices, attempt + 1)}")
