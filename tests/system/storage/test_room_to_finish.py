"""A run keeps room for all that may come: bright trains, device values, constants and sources."""

import device_halls
import expect
import numpy as np
import pytest
from catalog.small_halls import happens
from device_halls import trainline
from devices.spectra import SPECTRA, changing_spectra
from devices.test_python_devices import table
from membership.test_maintenance import await_trains

from storage.test_full_disks import MB, MOTOR, on_small_disks
from storage.test_known_storage import TRIALS
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import leave_free
from trainline_check.rig.waiting import wait_for

IMPATIENT = "[recovery]\npatience_s = 5\n"
STORAGE = ["storage-0", "storage-1", "storage-2"]
SMALL = {"synthetic": True, "modules": 2, "builders": 2, "storage": len(STORAGE)}


@pytest.mark.parametrize("trial", range(TRIALS))
def test_a_run_whose_trains_grow_ends_before_the_disks_are_full(rig, trial):
    disks = on_small_disks(rig, STORAGE, 1000 * MB)
    keys = {"sample_motor": "MOTOR", "sample_position": 1, "sample_width": 0.1}
    sizes = SMALL | {"frames": 32, "rate_hz": 20, "rows": 64, "cols": 128, "trains_per_file": 256}
    hall_keys = {"device_servers": 1, "keep_free_gb": 0}
    spec = rig.spec(extra_toml=IMPATIENT + MOTOR, hall_keys=hall_keys, detector_keys=keys, **sizes)
    hall = rig.start(spec, dark=False)
    hall.await_up(["device-server-0"])
    hall.take_dark(20)
    hall.cli("set", "MOTOR", "targetPosition", 0, "--wait").ok()
    await_trains(run := hall.record_when_ready("--keep", "hits"), 240)
    for disk in disks:
        leave_free(disk, 27 * MB)
    await_trains(run, 40)  # The room is ample for these.
    hall.cli("set", "MOTOR", "targetPosition", 1).ok()
    assert run.wait()["end_cause"] == "storage_full"
    expect.complete(run)


def test_a_run_with_recorded_arrays_ends_with_room_to_seal(rig):
    on_small_disks(rig, STORAGE, 12 * MB)
    hall, _ = device_halls.start(rig, IMPATIENT + SPECTRA, frames=8, trains_per_file=256, **SMALL)
    with changing_spectra(hall):
        run = hall.record_when_ready().run
        wait_for("its end", lambda: listed(hall, run).get("end_cause") == "storage_full", 120)
        assert happens(lambda: listed(hall, run)["state"] == "finished", 15)


class Still(trainline.Driver):
    counts = trainline.Property(list)

    def __init__(self):
        self.counts = np.arange(8000.0)


def test_arrays_that_never_change_do_not_end_a_fast_run(rig):
    on_small_disks(rig, STORAGE, 1000 * MB)
    tables = table("TABLE/{n}", "Still", "count = 96\nrecord = true")
    sizes = SMALL | {"modules": 1, "frames": 1, "rate_hz": 200, "trains_per_file": 1000}
    hall, _ = device_halls.start(rig, tables, **sizes)
    with trainline.Server(hall.cli.config, "lab", Still):
        wait_for("their values", lambda: hall.cli("get", "TABLE/95", "counts").code == 0)
        run = hall.record_when_ready("--trains", 1500)
        assert run.wait().get("end_cause") != "storage_full"


def test_a_jungfraus_dark_run_is_refused_or_has_room_for_its_constants(rig):
    on_small_disks(rig, STORAGE, 12 * MB)
    sizes = {"frames": 1, "rows": 256, "cols": 512, "detector_keys": {"gain_stages": "jungfrau"}}
    hall = rig.start(rig.spec(**SMALL, **sizes, trains_per_file=256), dark=False)

    def ask():
        reply = hall.cli("run", "start", "--dark", "--trains", 20)
        return (reply.code == 0 or "not enough room" in reply.err) and reply

    if wait_for("a start, or its refusal for lack of room", ask).code == 0:
        waited = hall.cli("run", "wait", 1)
        assert waited.code == 0, waited.err
