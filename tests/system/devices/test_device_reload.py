"""Devices are added to a running hall, on the server that their table chooses."""

import json

import device_halls
import expect
import numpy as np
from device_halls import MOTOR, SERVERS, await_value, events_until, trainline
from extra_data import RunDirectory

from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

NEW = "HLS/MOTOR/NEW"


def edit(hall, old, new):
    config = hall.cli.config
    assert old in config.read_text()
    config.write_text(config.read_text().replace(old, new, 1))


def add(hall, name, keys=""):
    edit(hall, "[[devices]]", f'[[devices]]\nname = "{name}"\nclass = "motor"\n{keys}\n[[devices]]')


def test_devices_join_while_a_motor_moves_and_a_run_records(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    pids = {name: node["pid"] for name, node in hall.cli.status().items()}
    devices[MOTOR].speed = 0.01
    move, run = devices.set(MOTOR, "targetPosition", 50), devices.start_run()
    next(run.follow())

    with devices.subscribe("HLS/MOTOR/*", properties="state") as older:
        add(hall, NEW, f'server = "{SERVERS[1]}"\nrecord = true')
        edit(hall, "count = 150", "count = 160")
        for n in range(12):
            add(hall, f"SPREAD/{n}", 'server = "*"')
        hall.cli("reload").ok()
        hall.cli("set", NEW, "targetPosition", 1, "--wait").ok()
        events = events_until(older, lambda event: event.device == NEW)
    assert not {"gap", "stale"} & {event.kind for event in events} and not move.done
    assert pids == {name: node["pid"] for name, node in hall.cli.status().items()}

    listed = {row["device"]: row for row in hall.cli("devices").lines()}
    assert (listed[NEW]["server"], listed["AWKWARD/159"]["state"]) == (SERVERS[1], "ON")
    assert {listed[f"SPREAD/{n}"]["server"] for n in range(12)} == set(SERVERS)
    newer = trainline.connect(hall.cli.config)
    assert [newer[NEW].history("actualPosition")[at].value for at in (0, -1)] == [0, 1]

    def console_lists_it():
        try:
            with viewers.DIRECT.open(viewers.console_url(hall) + "api/devices?words=new") as page:
                return json.load(page)["found"]
        except OSError:
            return False

    wait_for("the console to list it", console_lists_it)
    last = devices.train_id() + 10
    next(row for row in run.follow() if row.train_id >= last)
    devices.stop_run()
    data = RunDirectory(run.wait().fetch(tmp_path / "fetched"))
    positions = data[NEW, "actualPosition"].ndarray()
    assert np.isnan(positions[0]) and positions[-1] == 1 and not run.lost
    assert data[MOTOR, "speed.known"].ndarray().all()

    newer[NEW].speed = 3
    faults.kill(hall, SERVERS[1])
    hall.revive(SERVERS[1])
    assert (newer[NEW].speed, newer[NEW].actualPosition) == (3, 1)


def test_a_reload_never_disturbs_a_device_that_is_running(rig):
    hall, devices = device_halls.start(rig)
    original = hall.cli.config.read_text()
    for old, new, cause in [
        ('class = "camera"', 'class = "camra"', "no class"),
        (f'name = "{device_halls.VALVE}"', 'name = "A//B"', "cannot be recorded"),
        ("travel_s = 0.1", "travel_s = 0.2", "until it is restarted"),
        ("device_servers = 3", "device_servers = 2", "device_servers"),
    ]:
        edit(hall, old, new)
        reply = hall.cli("reload")
        assert reply.code == 1 and cause in reply.err, reply
        devices[device_halls.VALVE].open().wait()
        hall.cli.config.write_text(original)
        hall.cli("reload").ok()

    # A device that is moved has one driver at every moment.
    edit(hall, 'class = "camera"', f'class = "camera"\nserver = "{SERVERS[2]}"')
    assert f"{SERVERS[0]} already drives" in hall.cli("reload").err
    expect.warning(hall, SERVERS[2], "already drives")
    devices[device_halls.CAMERA].snap().wait()
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    wait_for("the camera to move", lambda: hall.cli("reload").code == 0)
    await_value(trainline.connect(hall.cli.config)[device_halls.CAMERA], "state", "ON")
