"""Sources and frames share storage's memory and disks, and the detector's train IDs."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import numpy as np
import pytest
from catalog.small_halls import happens
from device_halls import BUILD, trainline
from storage.test_full_disks import MB, on_small_disks
from tagged_detector import FIRST, TaggedDetector

from sources.test_program_sources import start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

CAMERA = "HLS_CAM/TOP:output"


def camera(size, name=CAMERA):
    arrays = f'{{ "data.pixels" = {{ type = "uint8", shape = [{size}] }} }}'
    return f'[[sources]]\nname = "{name}"\nlate_s = 600\narrays = {arrays}\n'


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
    goes_on = happens(lambda: run.refresh().complete >= wanted, 20)
    assert goes_on, f"{run.complete} of {wanted} trains are saved"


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
        is_finished = happens(lambda: run.refresh().state == "finished", 20)
        assert is_finished, "the run is not sealed"
        outcomes = {row.outcome for row in run.source_ledgers()[CAMERA]}
        assert outcomes == {"stored"}, outcomes
    finally:
        with suppress(trainline.TrainlineError):
            source.close(0)


def test_the_recording_time_left_counts_the_sources(rig):
    on_small_disks(rig, [f"storage-{index}" for index in range(3)], 200 * MB)
    hall, _ = start(rig, camera(2 * MB))
    left_s = wait_for("a forecast", lambda: hall.cli("status").one().get("recording_left_s"))
    started = hall.cli("run", "start", "--trains", int(hall.spec.rate_hz * left_s / 2))
    assert "not enough room" not in started.err, f"{left_s} s are said to be left"
    started.ok()


@pytest.mark.parametrize(
    ("off_by", "spans"), [(8, [(20, 25), (45, 50), (70, 75)]), (300, [(20, 65)])]
)
def test_a_few_wrong_ids_of_one_module_cost_a_source_nothing(rig, off_by, spans):
    detector = TaggedDetector(rig, modules=2)
    with detector.hall.cli.config.open("a") as config:
        config.write(camera(1).replace("600", "6"))
    connection = trainline.connect(detector.hall.cli.config, timeout=30)
    source = connection.source(CAMERA)
    run = connection.run(detector.start_run("--trains", 100)["run"])
    first = run.first_train - FIRST
    wrong = [first + step for span in spans for step in range(*span)]
    detector.id_of = lambda trigger, module: FIRST + trigger + off_by * module * (trigger in wrong)
    for trigger in range(first, first + 100):
        while len(detector.sent_at) <= trigger + 3:
            time.sleep(0.01)
        source.send(FIRST + trigger, {"data.pixels": [1]})
    reasons = {row.reason for row in run.wait().source_ledgers()[CAMERA]}
    with suppress(trainline.Failed):
        source.close()
    assert not any("another trigger" in it for it in reasons), reasons
    assert reasons == {""}
