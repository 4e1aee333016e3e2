"""Open bugs of device servers and their history. See docs/known-issues.md."""

import threading

import device_halls
from device_halls import await_value, trainline
from live.test_lasting_clients import MOTOR
from recording.test_known_requests import known
from udp_scenes import Scenes, level

from devices.test_python_devices import table
from trainline_check.rig.waiting import wait_for

TINY = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}

TWO_THAT_HANG = """
import sys, time, trainline

class Stuck(trainline.Driver):
    def close(self):
        print("closing", self.name, flush=True)
        time.sleep(3600)

trainline.serve(sys.argv[1], "lab", Stuck)
"""


@known("drivers are closed one after another, with no time limit")
def test_a_close_that_hangs_does_not_keep_another_driver_open(rig):
    hall, _ = device_halls.start(rig, table("S/{n}", "Stuck", "count = 2"), **TINY)
    program = rig.stack.enter_context(device_halls.python(TWO_THAT_HANG, hall.cli.config))
    rig.stack.callback(program.kill)
    wait_for(
        "the devices", lambda: all('"ON"' in hall.cli("get", f"S/{n}", "state").out for n in (0, 1))
    )
    program.terminate()
    assert program.stdout.readline()
    rig.stack.callback((timer := threading.Timer(8, program.kill)).cancel)
    timer.start()
    assert program.stdout.readline(), "the second driver was not closed"


@known("a server does not start without its history")
def test_a_device_server_starts_with_a_damaged_history(rig):
    spec = rig.spec(extra_toml=MOTOR, hall_keys={"device_servers": 1}, **TINY)
    hall = rig.start(spec, dark=False)
    hall.await_up([server := "device-server-0"])
    hall.cli("down", server).ok()
    history = hall.folders[server] / "history.sqlite"
    history.write_bytes(history.read_bytes()[:4096].ljust(history.stat().st_size, b"\0"))
    started = hall.cli("up", server, "--detach", "--no-restart")
    assert started.code == 0, started.text


@known("changes are labelled by the present train IDs, and not by those of their own run")
def test_a_change_keeps_its_train_id_in_the_history_after_a_jump(rig):
    detector = Scenes(rig, level(3000), toml=MOTOR)
    cli = detector.hall.cli
    cli("run", "start").ok()
    wait_for("a train", lambda: cli("run", "show", 1).one()["complete"])
    cli("set", "X", "speed", 6).ok()
    detector.show(level(3000))
    cli("run", "stop").ok()
    run = cli("run", "wait", 1).one()
    detector.id_offset = 100_000
    detector.show(level(3000))
    wait_for("a run with the new IDs", lambda: detector.record(trains=1)["first_train"] > 100_000)
    train = cli("history", "X", "speed").lines()[-1]["train_id"]
    assert run["first_train"] <= train <= run["last_train"]


class Heater(trainline.Driver):
    given = None
    watts = trainline.Setting(1.0)

    def __init__(self):
        Heater.given = self.watts

    @trainline.command
    def blow_fuse(self):
        self.watts = 0
        raise OSError("its fuse has blown")


@known("a reset makes the new driver from the last published values")
def test_a_reset_gives_the_driver_its_stored_settings(rig):
    hall, devices = device_halls.start(rig, table("H", "Heater"), **TINY)
    with trainline.Server(hall.cli.config, "lab", Heater):
        devices["H"].set("watts", 40, timeout=60).wait()
        hall.cli("call", "H", "blow_fuse")
        await_value(devices["H"], "state", "ERROR")
        devices["H"].call("reset", timeout=60).wait()
        assert Heater.given == 40
