"""Open bugs of readers, streams, Python and the console. See the README's known issues."""

import subprocess
import sys

import device_halls
import pytest
import science
from device_halls import trainline
from test_lasting_clients import MOTOR, SMALL

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for


def known(reason):
    """Load could make any of these fail, or pass, in another way."""
    return pytest.mark.xfail(reason=reason, strict=False)


def with_motor(rig, tables=MOTOR):
    hall, connection = device_halls.start(rig, tables, synthetic=True, **SMALL)
    hall.take_dark()
    return hall, connection


def drain(stream):
    return [train.id for train in iter(lambda: stream.poll(2), None)]


@known("a train counts as taken before the worker's program has got it")
def test_a_worker_that_leaves_takes_no_train_with_it(rig):
    _, connection = with_motor(rig)
    with connection.stream("g", max_lag=60) as steady:
        with connection.stream("g") as leaver:
            leaver.poll()
            connection.start_run(5).wait()
            wait_for("its train", lambda: leaver.taken)
        assert len(drain(steady)) + steady.skipped == 5


@known("the trains of a deleted run are neither taken nor skipped")
def test_a_stream_counts_the_trains_of_a_deleted_run(rig):
    hall, connection = with_motor(rig)
    with connection.stream(max_lag=60) as stream:
        hall.cli("run", "delete", connection.start_run(10).wait().number, "--yes").ok()
        connection.start_run(2).wait()
        drain(stream)
        assert stream.taken + stream.skipped == 12


@known("a stream knows a device's properties only once its server has answered")
def test_a_stream_gives_none_for_a_device_that_was_never_in_reach(rig):
    hall, connection = with_motor(rig, MOTOR.replace("true", '["speed"]'))
    faults.kill(hall, "device-server-0")
    with connection.stream() as stream:
        connection.start_run()
        assert "speed" in stream.poll(60).values["X"]


VALUES = """
import sys, trainline
stream = trainline.connect(sys.argv[1]).stream()
print([stream.poll(30).values["X"].get("speed") for _ in range(10)].count(None))
"""


@known("a stream waits for device values by its own machine's clock")
def test_a_stream_with_a_fast_clock_has_the_devices_values(rig, tmp_path):
    hall, connection = with_motor(rig)
    connection.start_run()
    clock, path = WrongClock(tmp_path, 2), f"PYTHONPATH={device_halls.BUILD / 'python'}"
    argv = [*clock.wrapper, path, sys.executable, "-c", VALUES, hall.cli.config]
    assert int(subprocess.check_output(argv, timeout=120)) < 3


@known("a client asks only the storage nodes that its file had")
def test_a_connection_from_before_nodes_were_added_calls_no_train_lost(rig):
    hall = science.start(rig, storage=6, **SMALL | {"modules": 5})
    old = hall.cli.config.with_name("old.toml")
    old.write_text(hall.cli.config.read_text().replace("storage = 6", "storage = 3"))
    assert trainline.connect(old).start_run(2).wait().verify() == []


MASTERS = """
import glob, resource, sys, h5py
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
views = [h5py.File(it)["entry/data/data"] for it in sorted(glob.glob(sys.argv[1] + "/*.nxs"))]
print(sum(bool((frame == -32768).all()) for view in views for frame in view))
"""


@known("the limit of open files is a process's, not a master file's")
def test_a_program_can_read_all_master_files_of_a_run(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    sizes = SMALL | {"modules": 8, "frames": 1}
    hall = science.start(rig, geometry, dark=True, trains_per_file=1, **sizes)
    folder = trainline.connect(hall.cli.config).start_run(135).wait().fetch(tmp_path / "out")
    assert int(subprocess.check_output([sys.executable, "-c", MASTERS, folder])) == 0


@known("an empty file is a valid configuration, with no geometry")
def test_no_run_loses_its_geometry_while_the_file_is_being_saved(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = science.start(rig, geometry, dark=True, **SMALL)
    connection, text = trainline.connect(hall.cli.config), hall.cli.config.read_text()
    hall.cli.config.write_text("")
    try:
        run = connection.start_run(2)
    except trainline.Invalid:
        return
    finally:
        hall.cli.config.write_text(text)
    assert list(run.wait().fetch(tmp_path / "out").glob("*.nxs"))
