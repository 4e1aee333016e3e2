"""No fault of the control nodes, and no reload, costs the values of a device that is in reach."""

import device_halls
import h5py
import pytest

from devices.test_device_recording import await_trains
from devices.test_device_reload import edit
from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock

TABLE = '[[devices]]\nname = "M"\nclass = "motor"\nrecord = ["speed"]\n'


def start(rig, **options):
    return device_halls.start(rig, TABLE, modules=1, **options)


def speeds_of(run, folder):
    """By train ID, and NaN where unknown."""
    (file,) = run.wait().fetch(folder).glob("*DA01*")
    with h5py.File(file) as data:
        trains, speeds = data["INDEX/trainId"][:], data["CONTROL/M/speed/value"][:]
    return dict(zip(trains.tolist(), speeds.tolist(), strict=True))


def test_the_control_node_that_lived_through_an_outage_gives_its_values(rig, tmp_path):
    hall, devices = start(rig)
    run = devices.start_run()
    await_trains(run, devices, 20)
    died = devices.train_id(faults.kill(hall, "control-0", "control-1"))
    devices["M"].speed = 3
    hall.revive("control-0", "control-1")
    await_trains(run, devices, 5)
    devices.stop_run()
    assert speeds_of(run, tmp_path / "fetched")[died] == 10


@pytest.mark.parametrize("offset_s", [30, -30])
def test_the_coordinators_clock_is_off(rig, tmp_path, offset_s):
    _, devices = start(rig, wrappers={"control-0": WrongClock(rig.folder, offset_s).wrapper})
    assert 10 in speeds_of(devices.start_run(40), tmp_path / "fetched").values()


def test_files_wait_for_their_values_while_the_catalog_is_out(rig, tmp_path):
    hall, devices = start(rig, frames=1, rows=16, cols=16, rate_hz=100, trains_per_file=8)
    run = devices.start_run()
    for _ in range(3):
        await_trains(run, devices, 115)
        faults.pause(hall, 2, "control-1", "control-2")
    await_trains(run, devices, 10)
    devices.stop_run()
    unknown = sum(speed != 10 for speed in speeds_of(run, tmp_path / "fetched").values())
    # On a busy machine the server itself can be silent, and the summary then counts those trains.
    warnings = hall.cli("run", "show", run.number).one()["warnings"]
    assert unknown == 0 or any(f"M was silent for {unknown} " in text for text in warnings)


def test_a_change_of_record_keeps_the_values_that_are_not_written_yet(rig, tmp_path):
    hall, devices = start(rig)
    run = devices.start_run()
    await_trains(run, devices, 20)
    died = devices.train_id(faults.kill(hall, "control-1", "control-2"))
    devices["M"].speed = 3
    edit(hall, '["speed"]', '["speed", "actualPosition"]')
    hall.cli("reload").ok()
    hall.revive("control-1", "control-2")
    await_trains(run, devices, 5)
    devices.stop_run()
    assert speeds_of(run, tmp_path / "fetched")[died] == 10
