"""A run stores no stale value as known, and no value under another's unit."""

import time
from tempfile import TemporaryDirectory

import device_halls
from device_halls import MOTOR, SERVERS, await_value, frozen, trainline
from epics_ioc import record, start_beamline
from extra_data import RunDirectory

from devices.test_device_recording import await_trains, open_run
from devices.test_python_devices import table
from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for


def known_values(data, device, name, after=0):
    known, values = (data[device, key].ndarray() for key in (f"{name}.known", name))
    rows = zip(data.train_ids, known, values, strict=True)
    return {value for train, is_known, value in rows if is_known and train > after}


def await_known(run, devices, device, name, after=0):
    """A server that stalls vouches for nothing meanwhile, so a count of trains is not enough."""

    def is_recorded():
        with TemporaryDirectory() as folder:
            data = RunDirectory(run.fetch(folder))
            return (device, name) in data and known_values(data, device, name, after)

    await_trains(run, devices, 40)
    wait_for(f"a known {name}", is_recorded, every_s=1)


def end(run, devices, folder):
    devices.stop_run()
    return open_run(run.wait(), folder)


def test_a_run_follows_a_class_that_changes_its_properties_and_units(rig, tmp_path):
    def server(**properties):
        return trainline.Server(
            hall.cli.config, "lab", type("Cell", (device_halls.Measured,), properties)
        )

    hall, devices = device_halls.start(rig, table("CELL", "Cell", "record = true"))
    declare = trainline.Property
    with server(pressure=declare(2.0, unit="mbar"), heater=declare(10.0)):
        run = devices.start_run()
        await_known(run, devices, "CELL", "pressure")
    with server(pressure=declare(200.0, unit="Pa"), power=declare(55.0, unit="W")):
        changed = devices.train_id()
        await_known(run, devices, "CELL", "power")
        data = end(run, devices, tmp_path)
    expected = {"pressure": ({200}, "Pa"), "power": ({55}, "W"), "pressure-1": ({2}, "mbar")}
    assert not known_values(data, "CELL", "heater", changed)
    for name, values_and_unit in expected.items():
        assert (known_values(data, "CELL", name), data["CELL", name].units) == values_and_unit


def test_a_server_vouches_for_no_device_that_has_left_it(rig, tmp_path):
    motor = '[[devices]]\nname = "X"\nclass = "motor"\nrecord = true\nserver = "{}"\n'.format
    hall, devices = device_halls.start(rig, motor(SERVERS[0]))
    devices.start_run(10).wait()  # So the control nodes have heard of it.
    before = hall.cli.config.read_text()
    faults.kill(hall, *SERVERS[:2])
    hall.cli.config.write_text(before.replace(motor(SERVERS[0]), motor(SERVERS[1])))
    hall.launch(*SERVERS[:2])  # With no reload.
    hall.await_up(SERVERS)
    trainline.connect(hall.cli.config)["X"].move(1)
    data = open_run(devices.start_run(30).wait(), tmp_path)
    assert known_values(data, "X", "actualPosition") <= {1}


def test_values_are_right_again_once_a_servers_clock_is(rig, tmp_path):
    clock = WrongClock(rig.folder, 0)
    _, devices = device_halls.start(rig, wrappers={SERVERS[0]: clock.wrapper})
    motor = devices[MOTOR]
    clock.step_to(3600)
    motor.move(1)
    run = devices.start_run()
    await_trains(run, devices, 15)
    clock.step_to(0)
    motor.move(2)
    arrived = devices.train_id()
    await_known(run, devices, MOTOR, "actualPosition", arrived)
    data = end(run, devices, tmp_path)
    assert min(known_values(data, MOTOR, "actualPosition")) >= 1
    assert known_values(data, MOTOR, "actualPosition", arrived) == {2}
    assert motor.history("actualPosition", end=time.time())[-1].value == 2


def test_a_frozen_iocs_values_are_unknown_from_its_last_answer(rig, monkeypatch, tmp_path):
    gauge = '[[devices]]\nname = "G"\nclass = "epics"\nrecord = true\npvs.level = "G"\n'
    ioc, _, devices = start_beamline(rig, monkeypatch, record("ai", "G", VAL=5, PINI="YES"), gauge)
    await_value(devices["G"], "level", 5)
    run = devices.start_run()
    await_known(run, devices, "G", "level")
    with frozen(ioc.process):
        froze = devices.train_id()
        wait_for("the gateway to notice", lambda: devices["G"].level is None)
        data = end(run, devices, tmp_path)
    assert known_values(data, "G", "level") == {5}
    assert not known_values(data, "G", "level", froze)
