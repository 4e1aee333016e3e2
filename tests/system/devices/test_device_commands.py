"""Commands to devices: what is refused, what is applied, and what is reported as finished."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import device_halls
import expect
import pytest
from device_halls import CAMERA, MOTOR, OTHER_MOTOR, PLUGIN, SERVERS, VALVE, await_value, trainline

from trainline_check.rig import faults


def test_the_shell_commands_follow_the_interface(rig):
    hall, _ = device_halls.start(rig, device_halls.counters(30, 0))
    assert [row["device"] for row in hall.cli("devices", "LOAD/2*").lines()] == [
        f"LOAD/{n}" for n in (2, *range(20, 30))
    ]
    assert [row["server"] for row in hall.cli("devices").lines()] == SERVERS * 10
    assert hall.cli("devices", "LOAD.>").lines() == []
    for typed, value in [("-5", -5), (" 1e3 ", 1000), ("+2.5", 2.5), ("-0.25", -0.25)]:
        began = time.time()
        hall.cli("set", "LOAD/4", "setpoint", typed).ok()
        reading = hall.cli("get", "LOAD/4", "setpoint").one()
        assert began <= reading.pop("time") <= time.time()
        assert reading == {"device": "LOAD/4", "property": "setpoint", "value": value}


def test_bad_input_is_refused_with_its_cause_and_changes_nothing(rig):
    hall, devices = device_halls.start(rig)
    devices.call(CAMERA, "start")
    before = devices.read("HLS/MOTOR/*", "AWKWARD/0", VALVE)
    for code, cause, *words in [
        (2, "no device", "set", "HLS/MOTOR/2", "speed", 1),
        (2, "no device", "set", "HLS/MOTOR/00", "speed", 1),
        (2, "a pattern", "set", "HLS/MOTOR/*", "speed", 1),
        (2, "no device", "call", ">", "stop"),
        (2, "no device", "get", "HLS/MOTOR/0\r\nPUB x 0", "speed"),
        (2, "no device matches", "watch", "trainline.>"),
        (2, '"alarms"', "watch", "*", "--property", "isOpen", "--property", "alarms"),
        (2, "ends before", "history", MOTOR, "speed", "--from", 5, "--to", 2),
        (2, "no property", "set", MOTOR, "sped", 1),
        (2, "no property", "get", MOTOR, "*"),
        (2, "no command", "call", MOTOR, "go"),
        (2, "read-only", "set", MOTOR, "actualPosition", 1),
        (2, "read-only", "set", MOTOR, "state", "ON"),
        (2, "of type number", "set", MOTOR, "targetPosition", "1,5"),
        (2, "of type number", "set", MOTOR, "targetPosition", ""),
        (2, "of type number", "set", MOTOR, "targetPosition", "1e999"),
        (2, "finite", "set", MOTOR, "targetPosition", "NaN"),
        (2, "finite", "set", "AWKWARD/0", "level", "inf"),
        (2, "out of range", "set", MOTOR, "targetPosition", 100.001),
        (2, "at most", "set", "AWKWARD/0", "label", "x" * 70_000),
        (2, "0 argument", "call", MOTOR, "stop", 1),
        (2, "of type boolean", "call", VALVE, "simulateInterlock", "maybe"),
        (3, "ACQUIRING", "set", CAMERA, "exposureTime", 1),
        (1, "hardware said no", "call", "AWKWARD/0", "refuse"),
    ]:
        reply = hall.cli(*words)
        assert (reply.code, cause in reply.err) == (code, True), reply
    for value in (float("nan"), "1", True, None, [1.0], 10**30):
        with pytest.raises(trainline.Invalid):
            devices.set(MOTOR, "targetPosition", value)
    for ask in (devices.read, devices.subscribe):
        with pytest.raises(trainline.Invalid, match="isOpen"):
            ask("HLS/MOTOR/*", properties=["speed", "isOpen"])
    assert devices.read("HLS/MOTOR/*", "AWKWARD/0", VALVE) == before
    assert not (hall.folders[SERVERS[0]] / "applied.jsonl").exists()


def test_only_a_move_that_arrived_reports_that_it_finished(rig):
    hall, devices = device_halls.start(rig)
    motor = devices[MOTOR]

    motor.move(1)
    assert (motor.actualPosition, motor.state) == (1, "ON")
    assert motor.set("targetPosition", 1).done  # Of zero length.
    motor.move(1)

    stopped = motor.set("targetPosition", 100)
    assert not stopped.done and motor.state == "MOVING"
    hall.cli("call", MOTOR, "stop").ok()
    with pytest.raises(trainline.Interrupted, match="stopped"):
        stopped.wait()
    assert motor.targetPosition == motor.actualPosition < 100

    # The second move passes the first one's target.
    motor.speed = 1
    first = motor.set("targetPosition", 20)
    second = motor.set("targetPosition", 30)
    motor.speed = 100
    second.wait()
    assert motor.actualPosition == 30
    with pytest.raises(trainline.Interrupted, match="replaced"):
        first.wait()

    reply = hall.cli("call", "AWKWARD/0", "dieUnderway", 0.1, "--wait")
    assert (reply.code, json.loads(reply.out)["completion"]) == (4, "interrupted")

    motor.speed = 1
    orphan = motor.set("targetPosition", -100)
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    with pytest.raises(trainline.Unknown, match="restarted"):
        orphan.wait()


def test_a_restart_keeps_settings_locks_and_history_and_moves_nothing(rig):
    hall, devices = device_halls.start(rig)
    motor, awkward = devices[MOTOR], devices["AWKWARD/0"]
    devices[VALVE].open().wait()
    awkward.label, awkward.curve = "<b>é\n", [1, 2.5]
    motor.move(2)
    assert motor.history("actualPosition")[-1].value == 2
    motor.speed = 0.5
    motor.lock("scan", 600)
    motor.set("targetPosition", 50)
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])

    assert (motor.speed, motor.state, motor.lockedBy) == (0.5, "ON", "scan")
    assert 2 <= motor.actualPosition == motor.targetPosition < 50
    assert (awkward.label, awkward.curve, devices[VALVE].state) == ("<b>é\n", [1, 2.5], "OPENED")
    assert [(row.command, row.outcome) for row in motor.commands()] == [
        ("set targetPosition 2.0", "applied"),
        ("set speed 0.5", "applied"),
        ("lock scan 600.0", "applied"),
        ("set targetPosition 50.0", "applied"),
    ]
    history = motor.history("actualPosition")
    assert history[0].value == 0 and len(history) > 3
    train = devices.train_id(history[3].time)
    rows = hall.cli("history", MOTOR, "actualPosition", "--trains", train).lines()
    assert rows[0]["train_id"] < train and {row["train_id"] for row in rows[1:]} == {train}
    assert history[3].value in [row["value"] for row in rows]


def test_a_lock_keeps_others_out_until_it_expires_but_never_blocks_stop(rig):
    hall, devices = device_halls.start(rig)
    motor = devices[MOTOR]
    with motor.locked(600, "scan"):
        move = motor.set("targetPosition", 100)
        for words in [("set", MOTOR, "speed", 1), ("lock", MOTOR, "me"), ("unlock", MOTOR, "me")]:
            reply = hall.cli(*words)
            assert reply.code == 3 and '"scan"' in reply.err
        hall.cli("set", MOTOR, "speed", 9, "--lock", "scan").ok()
        hall.cli("call", MOTOR, "stop").ok()
        with pytest.raises(trainline.Interrupted):
            move.wait()
    hall.cli("set", MOTOR, "speed", 1).ok()

    motor.lock("brief", 0.2)
    await_value(motor, "lockedBy", "")
    hall.cli("set", MOTOR, "speed", 2).ok()
    with pytest.raises(trainline.Refused, match="expired"):
        motor.speed = 3


def test_settings_are_saved_compared_and_restored(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    file = tmp_path / "my settings.json"
    hall.cli("settings", "save", file, "HLS/*").ok()
    assert json.loads(file.read_text()) == devices.save("HLS/*")
    file.write_bytes(
        b"\xef\xbb\xbf" + file.read_bytes().replace(b"10.0", b"10").replace(b"\n", b"\r\n")
    )
    assert hall.cli("settings", "compare", file).lines() == []

    devices[MOTOR].speed = 50
    devices[OTHER_MOTOR].move(1)
    assert hall.cli("settings", "compare", file).code == 1
    hall.cli("settings", "restore", file).ok()
    assert (devices[MOTOR].speed, devices[OTHER_MOTOR].actualPosition) == (10, 1)
    hall.cli("settings", "restore", file, "--move").ok()
    assert devices[OTHER_MOTOR].actualPosition == 0

    with pytest.raises(ExceptionGroup) as raised:
        devices.restore({MOTOR: {"speed": -1}, OTHER_MOTOR: {"speed": 7}})
    (error,) = raised.value.exceptions
    assert isinstance(error, trainline.Invalid) and "out of range" in str(error)
    assert raised.value.__notes__ == [f"wrote {OTHER_MOTOR} speed: 10.0 -> 7.0"]
    assert (devices[MOTOR].speed, devices[OTHER_MOTOR].speed) == (10, 7)


def test_drivers_that_block_or_throw_affect_only_their_own_devices(rig):
    hall, devices = device_halls.start(rig)
    neighbours = [devices[f"AWKWARD/{n}"] for n in range(3, 150, 3)]  # On the motor's server.
    with ThreadPoolExecutor(len(neighbours)) as pool:
        calls = [pool.submit(device.call, "block", 600, timeout=2) for device in neighbours]
    assert all(isinstance(call.exception(), trainline.Unknown) for call in calls)
    await_value(neighbours[-1], "state", "UNKNOWN")
    expect.warning(hall, SERVERS[0], "blocked")
    devices[MOTOR].move(1)

    thrower = devices["AWKWARD/0"]
    assert hall.cli("call", thrower.name, "throw").code == 4
    assert (thrower.state, thrower.status) == ("ERROR", "the cable is out")
    assert hall.cli("set", thrower.name, "level", 2).code == 3
    devices[MOTOR].move(2)
    thrower.reset()
    thrower.level = 2
    hall.cli("down").ok()


def test_a_command_is_never_accepted_after_its_deadline(rig):
    hall, devices = device_halls.start(rig)
    motor = devices[MOTOR]
    motor.speed = 1
    with faults.paused(hall, SERVERS[0]):
        with pytest.raises((trainline.Unknown, trainline.Refused)):
            motor.set("speed", 2, timeout=0.5)
        assert hall.cli("set", MOTOR, "speed", 3, "--timeout", 0.5).code == 3
    motor.speed = 4
    lines = (hall.folders[SERVERS[0]] / "applied.jsonl").read_text().splitlines()
    assert [(line["event"], *line["arguments"]) for line in map(json.loads, lines)] == [
        (event, speed) for speed in (1, 4) for event in ("accepted", "applied")
    ]


def test_valves_cameras_and_the_example_plugin(rig):
    _, devices = device_halls.start(rig)
    valve = devices[VALVE]
    valve.travelTime = 60
    opening = valve.open()
    valve.simulateInterlock(True)
    with pytest.raises(trainline.Interrupted, match="interlock"):
        opening.wait()
    with pytest.raises(trainline.Refused, match="INTERLOCKED"):
        valve.open()
    valve.simulateInterlock(False)
    assert (valve.state, valve.isOpen) == ("CLOSED", False)

    camera = devices[CAMERA]
    with pytest.raises(trainline.Failed, match="no image"):
        camera.image()
    camera.snap().wait()
    image = camera.image()
    assert (image.shape, image.max(), camera.alarm) == ((240, 320), camera.peak, "none")
    camera.exposureTime = 0.1
    camera.snap().wait()
    assert camera.alarm == "alarm"

    heater = devices["HEATER"]
    heater.rate = 1000
    heater.set("target", 450).wait()
    assert (heater.temperature, heater.alarm) == (450, "warning")


def test_a_server_does_not_start_on_devices_that_another_drives(rig):
    hall, devices = device_halls.start(rig, device_halls.counters(12, 0))
    config = hall.cli.config
    config.write_text(config.read_text().replace("device_servers = 3", "device_servers = 4"))
    reply = hall.cli("node", "device-server-3", as_json=False)
    assert reply.code == 1 and "already drives LOAD/" in reply.err
    devices["LOAD/3"].setpoint = 1


def test_servers_that_crashed_restart_with_their_devices_spread_anew(rig):
    hall, _ = device_halls.start(rig, device_halls.counters(12, 0))
    faults.kill(hall, *SERVERS)
    config = hall.cli.config
    config.write_text(config.read_text().replace("device_servers = 3", "device_servers = 2"))
    hall.revive(*SERVERS[:2])
    assert {row["state"] for row in hall.cli("devices").lines()} == {"ON"}


def test_a_client_of_another_protocol_version_is_named(rig):
    hall, _ = device_halls.start(rig, device_halls.counters(3, 0))
    nats, _, key = hall.cli.status()["control-0"]["ports"][4:]
    with socket.create_connection(("127.0.0.1", key)) as desk:
        password = desk.recv(100).decode().strip()
    with socket.create_connection(("127.0.0.1", nats)) as broker:
        publish = f"PUB trainline.command.{SERVERS[0]} 4\r\n\1\0\0\0\r\n"
        broker.sendall(f'CONNECT {{"auth_token": "{password}"}}\r\n{publish}'.encode())
        expect.warning(hall, SERVERS[0], "speaks device protocol 1")


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ('class = "motr"', "no class"),
        ('class = "motor"\nsped = 1', "no key sped"),
        ('class = "motor"\nspeed = "fast"', "must be a number"),
        ('class = "motor"\nrecord = ["position"]', "record names position"),
        ('class = "x"\nplugin = "absent.so"', "absent.so"),
        ('name = "A/*"', "no *"),
        ('server = "device-server-3"', "the last is device-server-2"),
        ('server = "device-server-1"\nclass = "motr"', "no class"),
        ('name = "A"\n[[devices]]\nname = "A"', "two are named"),
        ('name = "A//B"\nrecord = true', "cannot be recorded"),
        ('name = "A/./B"\nrecord = true', "cannot be recorded"),
        ('name = "trainId/B"\nrecord = true', "cannot be recorded"),
        (f'class = "awkward"\nplugin = "{PLUGIN}"\ncount = 65\nrecord = true', "fewer properties"),
    ],
)
def test_a_bad_table_starts_nothing(rig, table, cause):
    hall = rig.configure(device_halls.spec(rig, f"[[devices]]\n{table}\n"))
    reply = hall.cli("up", "--detach")
    assert reply.code == 2 and cause in reply.err, reply
    assert not hall.processes()
