"""Two servers never drive one device, and a server keeps what it has acknowledged."""

import shutil
import sqlite3
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace

import expect
import pytest
from device_halls import await_value, trainline

from trainline_check.rig import faults
from trainline_check.rig.client import Client
from trainline_check.rig.network import HOME
from trainline_check.rig.preloads import SickDisk
from trainline_check.rig.waiting import wait_for

SERVER, MOTOR = "device-server-0", "MOTOR"
TABLE = f'[[devices]]\nname = "{MOTOR}"\nclass = "motor"'


def start(rig, **options):
    spec = rig.spec(extra_toml=TABLE, hall_keys={"device_servers": 1})
    hall = rig.configure(spec, **options)
    hall.start()
    hall.revive(SERVER)
    return hall, trainline.connect(hall.cli.config)[MOTOR]


class Twin:
    """The same server, configured for another host, which cannot see the first one's processes."""

    def __init__(self, rig, hall):
        keys = {**hall.spec.hall_keys, "data_dir": "twin"}
        spec = replace(hall.spec, hall_keys=keys, hosts={**hall.spec.hosts, SERVER: HOME})
        spec.write(hall.folder / "twin.toml", rig.base_port)
        self.cli = Client(hall.folder / "twin.toml")
        self.folder = hall.folder / "twin" / SERVER
        rename = ["unshare", "--uts", "sh", "-c", 'hostname twin && exec "$@"', "sh"]
        self._argv = [*rename, *self.cli.argv("node", SERVER, as_json=False)]

    def assert_refused(self):
        with self.running() as process:
            while process.poll() is None:
                status = self.cli.status()[SERVER]
                assert status["state"] != "up" and not status.get("updates")
            assert process.returncode == 1
            assert f"{SERVER} already drives {MOTOR}" in process.stderr.read()

    def await_up(self):
        wait_for("the twin", lambda: self.cli.status()[SERVER]["state"] == "up")

    @contextmanager
    def running(self):
        with subprocess.Popen(self._argv, stderr=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()


def test_a_server_that_is_cut_off_or_paused_keeps_its_devices(rig):
    hall, motor = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    motor.speed = 1
    motor.set("targetPosition", 100)
    with rig.network.cut(SERVER, None), rig.network.cut(None, SERVER):
        twin.assert_refused()
    shutil.rmtree(twin.folder)
    with faults.paused(hall, SERVER):
        shutil.copytree(hall.folders[SERVER], twin.folder)
        twin.assert_refused()
    wait_for("the server", lambda: hall.cli("get", MOTOR, "state").code == 0)
    assert motor.state == "MOVING"


def test_devices_pass_to_another_host_when_handed_back_or_disowned(rig):
    hall, motor = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    assert hall.cli("disown", SERVER).code == 2

    # The operator is wrong: the server is only cut off. It stops as soon as it learns of the twin.
    first = hall.pids[SERVER]
    with ExitStack() as stack:
        with rig.network.cut(SERVER, None), rig.network.cut(None, SERVER):
            assert hall.cli("disown", SERVER, "--yes").one()["held_devices"]
            stack.enter_context(twin.running())
            twin.await_up()
        wait_for("the first to exit", lambda: all(it.pid != first for it in hall.processes()))
        assert "already drives" in (hall.folder / f"{SERVER}.log").read_text()

    # The twin has crashed, which only its own host can know.
    hall.launch(SERVER)
    expect.warning(hall, SERVER, f"trainline disown {SERVER}")
    wait_for("it to give up", lambda: all(it.pid != hall.pids[SERVER] for it in hall.processes()))
    with twin.running() as process:
        twin.await_up()
        process.terminate()
        assert process.wait() == 0
    hall.revive(SERVER)
    motor.move(0.1)


def test_a_server_drives_on_without_a_quorum_and_returns_with_an_empty_disk(rig):
    hall, motor = start(rig)
    faults.kill(hall, "control-0", "control-1")
    motor.speed = 1
    motor.move(3)  # Longer than the server waits between looks at its claims.

    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    hall.launch(SERVER)
    expect.warning(hall, SERVER, "majority of the control nodes")
    hall.revive("control-1")
    hall.await_up([SERVER])
    motor.move(0.1)


def test_a_setting_is_finished_only_when_it_is_on_disk(rig):
    disk = SickDisk(rig.folder)
    hall, motor = start(rig, wrappers={SERVER: disk.wrapper})
    with disk.sick(1):
        for change in [
            lambda: hall.cli("set", MOTOR, "speed", 2).ok(),
            lambda: setattr(motor, "speed", 3),
            lambda: motor.set("speed", 4).wait(),
            lambda: motor.lock("mine", 1),
        ]:
            began = time.monotonic()
            change()
            assert time.monotonic() - began >= 1
    await_value(motor, "lockedBy", "")

    with disk.sick(None):
        reply = hall.cli("set", MOTOR, "speed", 5)
    assert (reply.code, "applied" in reply.err, "may not survive" in reply.err) == (4, True, True)
    assert motor.speed == 5
    expect.warning(hall, SERVER, "power cut")
    reply = hall.cli("set", MOTOR, "targetPosition", 0.1, "--wait")
    assert (reply.code, "may not survive" in reply.err, motor.actualPosition) == (4, True, 0.1)


@pytest.mark.parametrize(
    ("settings", "stops"), [(50, 100), pytest.param(5000, 0, marks=pytest.mark.hall_only)]
)
def test_commands_are_applied_in_time_while_the_disk_stalls_and_survive_a_crash(
    rig, settings, stops
):
    """So many that SQLite, given each at once, would wait for a checkpoint."""
    disk = SickDisk(rig.folder)
    hall, motor = start(rig, wrappers={SERVER: disk.wrapper})
    with disk.sick(600):
        for speed in [1, 2] * (settings // 2) + [3]:
            for _ in range(stops):
                motor.call("stop")
            motor.set("speed", speed)
        faults.kill(hall, SERVER)
    hall.revive(SERVER)
    assert motor.speed == 3


@pytest.mark.parametrize("name", ["settings.sqlite", "history.sqlite"])
def test_files_of_another_format_are_refused_and_left_alone(rig, name):
    hall, _ = start(rig)
    faults.kill(hall, SERVER)
    file = hall.folders[SERVER] / name
    with closing(sqlite3.connect(file)) as database:
        assert database.execute("PRAGMA user_version").fetchone() == (1,)
        database.execute("PRAGMA user_version = 2")
    before = file.read_bytes()
    reply = hall.cli("up", SERVER, "--detach")
    assert (
        reply.code == 1 and f"{name} is in format 2, but this release reads format 1" in reply.err
    )
    assert file.read_bytes() == before
