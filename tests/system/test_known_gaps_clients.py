"""Open bugs of Python, Bluesky and fetched runs. See the README's known issues."""

import subprocess
import sys

import device_halls
from device_halls import trainline
from extra_data import RunDirectory
from test_known_gaps_catalog import tiny
from test_known_requests import known
from test_lasting_clients import MOTOR
from test_true_reading import LAB, Lab

from trainline_check.rig.preloads import WrongClock

DETECTOR = '[[devices]]\nname = "D"\nclass = "detector"\n'


def start(rig, tables=MOTOR):
    sizes = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}
    return device_halls.start(rig, tables, synthetic=True, **sizes)


def output_of(hall, script, prefix=("env",)):
    path = f"PYTHONPATH={device_halls.BUILD / 'python'}"
    argv = [*prefix, path, sys.executable, "-c", script, hall.cli.config]
    return subprocess.check_output(argv, cwd=hall.folder, text=True, timeout=60).strip()


@known("a run's integers are stored as floats unless it has one that needs more")
def test_a_large_integer_stays_exact_when_runs_are_joined(rig, tmp_path):
    hall = rig.start(tiny(rig, extra_toml=LAB), dark=False)
    with trainline.Server(hall.cli.config, "lab", Lab):
        connection, runs = trainline.connect(hall.cli.config), []
        for stamp in (1, 2**60 + 1):
            connection["LAB"].stamp = stamp
            runs.append(RunDirectory(connection.start_run(20).wait().fetch(tmp_path / str(stamp))))
    first, second = runs
    assert int(second["LAB", "stamp"].ndarray()[-1]) == stamp
    assert int(first.union(second)["LAB", "stamp"].ndarray()[-1]) == stamp


SKIPPED = """
import sys, trainline
stream = trainline.connect(sys.argv[1]).stream()
while stream.taken + stream.skipped < 20:
    stream.poll(0.2)
print(stream.skipped)
"""


@known("a stream holds each train until its own machine's clock reaches the trigger")
def test_a_stream_with_a_slow_clock_skips_no_trains(rig):
    hall, connection = start(rig)
    hall.take_dark()
    connection.start_run()
    assert int(output_of(hall, SKIPPED, WrongClock(rig.folder, -5).wrapper)) < 5


GROWTH_KB = """
import re, sys, trainline
peak = lambda: int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
run, before = trainline.connect(sys.argv[1]).run(1), peak()
run.fetch("fetched")
print(peak() - before)
"""


@known("a fetch spreads a recorded array over all trains in memory")
def test_a_fetch_does_not_hold_a_copy_of_an_array_for_each_train(rig):
    class Lab(trainline.Driver):
        table = trainline.Setting([1.0] * 8000)

    spec = tiny(rig, frames=1, rate_hz=200, trains_per_file=256, extra_toml=LAB)
    hall = rig.start(spec, dark=False)
    with trainline.Server(hall.cli.config, "lab", Lab):
        hall.cli("run", "start", "--trains", 1500, "--wait").ok()
    assert int(output_of(hall, GROWTH_KB)) < 1500 * 64 / 2
