"""Devices that another server drives than their clients think, and servers that were away."""

import os
import signal
import time

import device_halls
import pytest
from device_halls import SERVERS, await_value, trainline

from devices.test_python_devices import table
from trainline_check.rig import faults

PLACED = '[[devices]]\nname = "X"\nclass = "motor"\nspeed = 0.01\nserver = "{}"\n'.format


def test_a_device_that_has_yet_to_move_can_be_stopped_and_is_not_saved_as_absent(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices.set("X", "targetPosition", 90)
    edited = hall.cli.config.with_name("edited.toml")
    edited.write_text(hall.cli.config.read_text().replace(*map(PLACED, SERVERS[:2])))
    newer = trainline.connect(edited, timeout=60)
    newer.call("X", "stop").wait()
    await_value(devices["X"], "state", "ON")
    with pytest.raises(trainline.Refused):
        newer.save("X*")


def test_the_history_knows_no_value_for_a_time_when_its_server_was_down(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    before = time.time()
    assert devices["X"].history("speed")
    faults.kill(hall, SERVERS[0])
    meanwhile = time.time()
    hall.revive(SERVERS[0])
    assert [it.value for it in devices["X"].history("speed", before, before)] == [0.01]
    assert [it.value for it in devices["X"].history("speed", meanwhile, meanwhile)] == [None]


FORKING = """
import os, sys, time, trainline

class Analyser(trainline.Driver):
    def __init__(self):
        if not os.fork():
            print(os.getpid(), flush=True)
            time.sleep(600)
            os._exit(0)

trainline.serve(sys.argv[1], "lab", Analyser)
"""


def test_a_drivers_forked_worker_does_not_keep_its_server_from_restarting(rig):
    hall, devices = device_halls.start(rig, table("A", "Analyser"), modules=1)
    devices.timeout = 60
    for _ in range(2):
        with device_halls.python(FORKING, hall.cli.config) as server:
            try:
                rig.stack.callback(os.kill, int(server.stdout.readline()), signal.SIGKILL)
                await_value(devices["A"], "state", "ON")
            finally:
                server.kill()
