"""Open bugs of further sources. See docs/known-issues.md."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import numpy as np
import pytest
from device_halls import BUILD, trainline
from extra_data import RunDirectory
from storage.test_full_disks import MB, on_small_disks
from tagged_detector import FIRST, TaggedDetector

from sources.test_program_sources import start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

CAMERA = "HLS_CAM/TOP:output"


class KnownBugError(Exception):
    """No other failure is an expected one."""


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=True)


def require(holds, otherwise):
    if not holds:
        raise KnownBugError(otherwise)


def camera(size, name=CAMERA):
    arrays = f'{{ "data.pixels" = {{ type = "uint8", shape = [{size}] }} }}'
    return f'[[sources]]\nname = "{name}"\nlate_s = 600\narrays = {arrays}\n'


def comes_true(condition, within_s):
    end = time.monotonic() + within_s
    while not condition() and time.monotonic() < end:
        time.sleep(0.2)
    return condition()


@known("storage reserves its memory for all that a source offers, ahead of the frames")
def test_a_paused_program_with_a_backlog_delays_no_frames(rig):
    hall, connection = start(rig, camera(MB), storage=2, hall_keys={"storage_memory_gb": 0.004})
    script = f"""if True:
        import os, signal, time, numpy, trainline
        source = trainline.connect({str(hall.cli.config)!r}, timeout=30).source({CAMERA!r})
        print(flush=True)
        first = int(input())
        for train in range(first, first + 40):
            source.send(train, {{"data.pixels": numpy.zeros({MB}, "uint8")}})
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGSTOP)"""
    env = hall.cli.env | {"PYTHONPATH": str(BUILD / "python")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    program = subprocess.Popen([sys.executable, "-c", script], env=env, **pipes)
    rig.stack.enter_context(program)
    rig.stack.callback(program.send_signal, signal.SIGKILL)
    program.stdout.readline()
    run = connection.start_run()
    wait_for("trains", lambda: run.refresh().complete >= 40)
    with faults.paused(hall, *hall.spec.nodes("storage")):  # So that it has sent only offers.
        print(run.first_train, file=program.stdin, flush=True)
        os.waitpid(program.pid, os.WUNTRACED)
    wanted = connection.train_id() - run.first_train + 20
    goes_on = comes_true(lambda: run.refresh().complete >= wanted, within_s=20)
    require(goes_on, f"{run.complete} of {wanted} trains are saved")


@known("the forecast of room takes a source's pieces to be spread over all nodes")
def test_a_run_with_a_late_source_ends_with_room_for_it(rig):
    on_small_disks(rig, [f"storage-{index}" for index in range(6)], 40 * MB)
    _, connection = start(rig, camera(MB // 2), storage=6, rate_hz=20, trains_per_file=256)
    run = connection.start_run()
    wait_for("its end", lambda: run.refresh().last_train, 120)
    source = connection.source(CAMERA)
    try:
        for train in range(run.first_train, run.last_train + 1):
            source.send(train, {"data.pixels": np.zeros(MB // 2, np.uint8)})
            time.sleep(0.05)
        is_finished = comes_true(lambda: run.refresh().state == "finished", within_s=20)
        require(is_finished, "the run is not sealed")
        outcomes = {row.outcome for row in run.source_ledgers()[CAMERA]}
        require(outcomes == {"stored"}, outcomes)
    finally:
        with suppress(trainline.TrainlineError):
            source.close(0)


@known("between runs, the time left is that of the detector alone")
def test_the_recording_time_left_counts_the_sources(rig):
    on_small_disks(rig, [f"storage-{index}" for index in range(3)], 200 * MB)
    hall, _ = start(rig, camera(2 * MB))
    left_s = wait_for("a forecast", lambda: hall.cli("status").one().get("recording_left_s"))
    started = hall.cli("run", "start", "--trains", int(hall.spec.rate_hz * left_s / 2))
    require("not enough room" not in started.err, f"{left_s} s are said to be left")
    started.ok()


@known("a source may have the name under which a module's decisions are stored")
def test_a_source_cannot_make_a_run_that_keeps_spots_unreadable(rig):
    name = "HLS_DET_AGIPD1M-1/KEEP/0CH0:output"
    hall, connection = start(rig, "")
    hall.take_dark()
    with hall.cli.config.open("a") as config:
        config.write(camera(1, name))
    started = hall.cli("run", "start", "--keep", "spots", "--trains", 1)
    if started.code == 2:
        return
    run = connection.run(started.ok().one()["run"])
    with connection.source(name) as source:
        source.send(run.first_train, {"data.pixels": [1]})
    folder = run.wait().fetch(rig.folder / "out")
    try:
        RunDirectory(folder)
    except ValueError as error:
        raise KnownBugError from error


@known("a program takes the end of one module's wrong IDs for a step back of them all")
def test_a_few_wrong_ids_of_one_module_cost_a_source_nothing(rig):
    detector = TaggedDetector(rig, modules=2)
    with detector.hall.cli.config.open("a") as config:
        config.write(camera(1).replace("600", "6"))
    connection = trainline.connect(detector.hall.cli.config, timeout=30)
    source = connection.source(CAMERA)
    run = connection.run(detector.start_run("--trains", 100)["run"])
    first = run.first_train - FIRST
    wrong = [first + begin + step for begin in (20, 45, 70) for step in range(5)]
    detector.id_of = lambda trigger, module: FIRST + trigger + 8 * module * (trigger in wrong)
    for trigger in range(first, first + 100):
        while len(detector.sent_at) <= trigger + 3:
            time.sleep(0.01)
        source.send(FIRST + trigger, {"data.pixels": [1]})
    reasons = {row.reason for row in run.wait().source_ledgers()[CAMERA]}
    with suppress(trainline.Failed):
        source.close()
    require(not any("another trigger" in it for it in reasons), reasons)
    assert reasons == {""}
