"""A hall with devices, and the Python package as the build left it."""

import sys
import time

from trainline_check.rig.client import default_program
from trainline_check.rig.waiting import wait_for

BUILD = default_program().parents[1]
sys.path.insert(0, str(BUILD / "python"))

import trainline  # noqa: E402

SERVERS = [f"device-server-{index}" for index in range(3)]
MOTOR, OTHER_MOTOR, VALVE, CAMERA = "HLS/MOTOR/0", "HLS/MOTOR/1", "HLS/VALVE", "HLS/CAMERA"

TABLES = f"""
[[devices]]
name = "HLS/MOTOR/{{n}}"
class = "motor"
count = 2
record = true
applied_log = true

[[devices]]
name = "{VALVE}"
class = "valve"
travel_s = 0.1
record = ["isOpen"]

[[devices]]
name = "{CAMERA}"
class = "camera"

[[devices]]
name = "AWKWARD/{{n}}"
class = "awkward"
count = 150
plugin = "{BUILD}/tests/device_plugins/libawkward.so"

[[devices]]
name = "HEATER"
class = "heater"
plugin = "{BUILD}/examples/devices/libheater.so"
"""


def counters(count, updates_per_s):
    return f"""
[[devices]]
name = "LOAD/{{n}}"
class = "counter"
count = {count}
updates_per_s = {updates_per_s}
zipf = 1.1
"""


def spec(rig, tables=TABLES):
    return rig.spec(extra_toml=tables, hall_keys={"device_servers": len(SERVERS)})


def start(rig, tables=TABLES):
    """The running hall, and a Python connection to it."""
    hall = rig.start(spec(rig, tables), dark=False)
    hall.await_up(SERVERS)
    return hall, trainline.connect(hall.cli.config)


def await_value(device, name, value):
    wait_for(f"{name} of {device.name} to be {value}", lambda: device.get(name) == value, 20, 0.02)


def events_until(subscription, condition, timeout_s=30):
    """Every event up to the end of the first batch with one that meets the condition."""
    events, deadline = [], time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        events += (batch := subscription.poll(0.1))
        if any([condition(event) for event in batch]):  # noqa: C419 (each is to be seen)
            return events
    raise TimeoutError(f"no such event among {len(events)}, which end with {events[-3:]}")
