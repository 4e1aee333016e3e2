"""A scan's steps name the right trains whatever its machine's clock does."""

import json
import os
import subprocess
import sys

import device_halls
import pytest
from extra_data import RunDirectory

from trainline_check.rig.preloads import WrongClock

MOTOR = '[[devices]]\nname = "X"\nclass = "motor"\nspeed = 2\nrecord = true\n'
SCAN = """
import json, sys, trainline
from bluesky import RunEngine
from bluesky.plans import scan
from trainline.bluesky import Detector, Motor

def report(_, event):
    print(json.dumps(event["data"]), flush=True)
    input()

hall = trainline.connect(sys.argv[1])
RunEngine()(scan([Detector(hall, trains=2)], Motor(hall["X"], "x"), 0, 4, 5), {"event": report})
"""


def test_steps_have_the_trains_of_their_positions_after_the_clock_steps_back(rig):
    sizes = {"modules": 1, "frames": 2, "builders": 1, "storage": 2}
    hall, _ = device_halls.start(rig, MOTOR, synthetic=True, **sizes)
    clock, steps = WrongClock(rig.folder, 0), []
    command = [*clock.wrapper, sys.executable, "-c", SCAN, hall.cli.config]
    environment = os.environ | {"PYTHONPATH": str(device_halls.BUILD / "python")}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
    ) as scan:
        for line in scan.stdout:
            steps.append(json.loads(line))
            if len(steps) == 2:
                clock.step_to(-5)
            print(file=scan.stdin, flush=True)
    assert scan.returncode == 0 and len(steps) == 5

    hall.cli("fetch", steps[0]["detector_run"], rig.folder / "out").ok()
    position = RunDirectory(rig.folder / "out")["X", "actualPosition"].series()
    for step in steps:
        for train in (step["detector_first_train"], step["detector_last_train"]):
            assert position[train] == pytest.approx(step["x"], abs=0.01)
