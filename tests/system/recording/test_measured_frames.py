"""The main job on measured frames, which are other people's and lie beside the repository."""

import expect
import h5py
import numpy as np
import pytest
import science
from exposures import Exposures
from extra_data import RunDirectory
from measured import MEASURED, needs_measured
from membership.test_maintenance import await_trains
from membership.test_membership import edit
from storage.test_survival import on

from recording.test_frontend_faults import FOREVER, IN_FLIGHT_S, lack_only
from trainline_check.rig import faults

pytestmark = needs_measured


def test_jungfrau_frames_read_back_through_a_builders_and_a_storage_nodes_death(rig, tmp_path):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw = file["raw"][:]
    for module in range(2):
        with h5py.File(tmp_path / f"module{module}.h5", "w") as file:
            file["data"] = np.roll(raw, module, axis=0)
    sizes = {"modules": 2, "frames": 1, "rows": 512, "cols": 1024}
    hall = rig.start(rig.spec(replay_file=f"{tmp_path}/module{{module}}.h5", **sizes), dark=False)
    plain = hall.record(seconds=1)
    expect.flawless(hall, plain)
    hall.take_dark()

    run = hall.record(seconds=6)
    run.await_trigger(run.first + 10)
    faults.kill(hall, faults.working_builder(hall))
    run.await_trigger(run.first + 35, plus_s=0.01)
    faults.kill(hall, "storage-1")
    for recording in (run, plain):
        expect.reads_back(hall, recording)
        expect.complete(recording)
    assert run.history.started["processing"] == "offset"


def test_jungfrau_packets_read_back_through_two_deaths_and_the_loss_of_all_control_disks(
    rig, tmp_path
):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw = file["raw"][:]
    for module in range(2):
        with h5py.File(tmp_path / f"module{module}.h5", "w") as file:
            file["data"] = np.roll(raw, module, axis=0)
    sizes = {"modules": 2, "frames": len(raw), "rows": 512, "cols": 1024, "rate_hz": 2}
    spec = rig.spec(replay_file=f"{tmp_path}/module{{module}}.h5", trains_per_file=4, **sizes)
    hall = rig.start(rig.with_udp(spec), dark=False)
    rig.emulate(hall, "--gbit", 0.2)
    control = hall.spec.nodes("control")

    run = hall.record("--trains", 24)
    run.await_trigger(run.first + 3, plus_s=0.1)
    faults.kill(hall, "builder-1")
    run.await_trigger(run.first + 7, plus_s=0.1)
    faults.kill(hall, "storage-1")
    run.await_trigger(run.first + 11, plus_s=0.1)
    faults.kill(hall, *control)
    for node in control:
        hall.wipe(node)
    hall.revive(*control)
    expect.reads_back(hall, run)
    expect.complete(run)

    fetched = RunDirectory(run.fetch(tmp_path / "run"))
    for module in range(2):
        frames = science.stored(fetched, module, "data")
        assert np.array_equal(frames, np.stack([np.roll(raw, module, axis=0)] * 24))


def test_jungfrau_packets_read_back_after_a_node_is_added_one_drained_and_a_machine_lost(
    rig, tmp_path
):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw = file["raw"][:]
    for module in range(2):
        with h5py.File(tmp_path / f"module{module}.h5", "w") as file:
            file["data"] = np.roll(raw, module, axis=0)
    sizes = {"modules": 2, "frames": len(raw), "rows": 512, "cols": 1024, "rate_hz": 2}
    replay_file = f"{tmp_path}/module{{module}}.h5"
    spec = rig.spec(replay_file=replay_file, trains_per_file=4, **sizes, **on(0, 0, 1, 1, 2))
    hall = rig.start(rig.with_udp(spec), dark=False)
    rig.emulate(hall, "--gbit", 0.2)

    run = hall.record()
    await_trains(run)
    edit(rig, hall, **on(0, 0, 1, 1, 2, 2))
    hall.revive("storage-5")
    await_trains(run)
    hall.cli("drain", "storage-0").ok()
    await_trains(run)
    faults.kill(hall, "storage-0", "storage-4", "storage-5")
    await_trains(run)
    hall.cli("run", "stop").ok()
    expect.reads_back(hall, run)
    expect.complete(run)

    fetched = RunDirectory(run.fetch(tmp_path / "run"))
    for module in range(2):
        sent = np.stack([np.roll(raw, module, axis=0)] * len(run.history.ledger))
        assert np.array_equal(science.stored(fetched, module, "data"), sent)


@pytest.mark.alone
def test_jungfrau_packets_at_100_hz_lack_only_a_dead_front_ends_module_through_a_stall(
    rig, tmp_path
):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw = file["raw"][:]
    for module in range(3):
        with h5py.File(tmp_path / f"module{module}.h5", "w") as file:
            file["data"] = np.roll(raw, module, axis=0)
    sizes = {"modules": 3, "frames": 1, "rows": 512, "cols": 1024, "rate_hz": 100}
    spec = rig.spec(replay_file=f"{tmp_path}/module{{module}}.h5", trains_per_file=128, **sizes)
    hall = rig.start(rig.with_udp(spec), dark=False)
    rig.emulate(hall, "--gbit", 2)

    run = hall.record(seconds=6)
    run.await_trigger(run.first + 100)
    died_at = faults.kill(hall, "frontend-1")
    faults.pause(hall, 3, *hall.spec.nodes("storage"))
    expect.reads_back(hall, run)
    may = run.triggered_between(died_at - IN_FLIGHT_S, died_at + IN_FLIGHT_S)
    lack_only(run, 1, run.triggered_between(died_at + IN_FLIGHT_S, FOREVER), may)


def test_a_powder_pattern_keeps_its_photons(rig, tmp_path, record_property):
    with h5py.File(MEASURED / "AgBehenate_228.hdf5") as file:
        photons = file["entry/data/data"][:].clip(0, 880)  # With the pedestal, these fit 16 bits.
    hall = Exposures(rig, 1, 4, *photons.shape, common_mode=6).calibrate_and_play(photons)
    run = science.record(hall, 1, "--processing", "photons")
    counts = science.stored(science.fetch(hall, run, tmp_path / "run"), 0, "data")[0]

    record_property("kept", float(counts.mean() / photons.mean()))
    assert run["clipped"] == 0
    assert counts.sum(axis=(1, 2)) == pytest.approx(photons.sum(), rel=0.01)
    assert np.abs(counts - photons).max() <= 1
