"""Open bugs of device servers and their history. See docs/known-issues.md."""

import device_halls
from device_halls import await_value, trainline
from live.test_lasting_clients import MOTOR
from recording.test_known_requests import known
from udp_scenes import Scenes, level

from devices.test_python_devices import table
from trainline_check.rig.waiting import wait_for

TINY = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}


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
