"""A hall with devices, and the Python package as the build left it."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

from trainline_check.rig.client import default_program
from trainline_check.rig.waiting import wait_for

BUILD = default_program().parents[1]
sys.path.insert(0, str(BUILD / "python"))

import trainline  # noqa: E402

SERVERS = [f"device-server-{index}" for index in range(3)]
MOTOR, OTHER_MOTOR, VALVE, CAMERA = "HLS/MOTOR/0", "HLS/MOTOR/1", "HLS/VALVE", "HLS/CAMERA"
PLUGIN = BUILD / "tests/device_plugins/libawkward.so"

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
plugin = "{PLUGIN}"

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


def plugged(name, device_class, keys=""):
    """A table of a class of tests/device_plugins."""
    return f'[[devices]]\nname = "{name}"\nclass = "{device_class}"\nplugin = "{PLUGIN}"\n{keys}\n'


def spec(rig, tables=TABLES, **changes):
    return rig.spec(extra_toml=tables, hall_keys={"device_servers": len(SERVERS)}, **changes)


def start(rig, tables=TABLES, wrappers=None, **changes):
    """The running hall, and a Python connection to it."""
    hall = rig.start(spec(rig, tables, **changes), dark=False, wrappers=wrappers or {})
    if wrappers:
        hall.launch(*SERVERS)
    hall.await_up(SERVERS)
    return hall, trainline.connect(hall.cli.config)


def python(script, *arguments):
    """A process that can import the package. Its output is a pipe."""
    argv = [sys.executable, "-P", "-X", "faulthandler", "-c", script, *arguments]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    return subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=environment)


class Measured(trainline.Driver):
    """As it starts, it measures just the values that its readings declare."""

    def __init__(self):
        for name, member in vars(type(self)).items():
            if type(member) is trainline.Property:
                setattr(self, name, getattr(self, name))


@contextmanager
def frozen(process):
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)  # All its threads.
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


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
