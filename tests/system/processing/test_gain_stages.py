"""Photons are counted rightly in every gain stage, with constants from a file or from dark runs."""

import shutil

import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
from gain_stages import UNKNOWN, Detector
from measured import MEASURED, needs_measured
from science import result, stored

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

PLAIN = "[processing]\ncommon_mode = false"


def first_train(data, modules, key="data"):
    return np.array([stored(data, module, key)[0] for module in range(modules)])


def record_and_fetch(hall, folder, *options):
    run = science.record(hall, 2, *options)
    return run, science.fetch(hall, run, folder)


def raw_of(data, folder, modules):
    with h5py.File(folder / "calibration/offset.h5") as file:
        return first_train(data, modules).view("u2") + file["offset"][:]


def scene(detector):
    """Frames that are dark, faint, and bright in every stage up to saturation."""
    photons = detector.random.poisson(0.005, detector.train).astype(float)
    photons[:, 1] = np.rint(np.exp(detector.random.uniform(0, 9, photons[:, 1].shape)))
    photons[:, 2, :30] = 3000
    photons[:, 2, 40, :5] = 1e6
    return photons


@needs_measured
def test_measured_jungfrau_frames_give_the_photons_that_another_program_finds(rig, tmp_path):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw, theirs, pedestal, gain = (
            file[name][:][None] for name in ("raw", "photons", "pedestal", "gain")
        )
    theirs = np.where(theirs == 32678, np.nan, theirs)
    hall = stages.start(rig, "jungfrau", raw, 4)
    _, data = record_and_fetch(hall, tmp_path / "raw")
    assert np.array_equal(first_train(data, 1), raw)

    hall.cli(
        "constants", "import", stages.write(tmp_path / "c.h5", pedestal=pedestal, gain=gain)
    ).ok()
    run, data = record_and_fetch(hall, tmp_path / "offset")
    assert run["processing"] == "offset" and run["clipped"] == 2 * np.isnan(theirs).sum()
    assert np.array_equal(raw_of(data, tmp_path / "offset", 1), raw)

    _, data = record_and_fetch(hall, tmp_path / "photons", "--processing", "photons")
    is_near_tie = np.abs(theirs % 1 - 0.5) < 0.001  # The gains give their values to within this.
    counts = first_train(data, 1)
    assert np.array_equal(counts[~is_near_tie], stages.counts(theirs)[~is_near_tie])
    assert np.abs(counts[is_near_tie] - theirs[is_near_tie].clip(0)).max() < 0.502
    np.testing.assert_allclose(stages.live_frames(hall), theirs, atol=0.01, rtol=0)


@pytest.mark.parametrize("kind", ["jungfrau", "agipd"])
def test_imported_constants_apply_by_stage_and_cell(rig, tmp_path, kind):
    detector = Detector(kind, 2, 3, 70, 66)
    raw = detector.read_out(scene(detector), noise=5)
    if kind == "jungfrau":
        raw[0, 0, 5, 5] = 0x8123  # An invalid stage.
    mask = np.zeros(detector.train, "u4")
    mask[0, :, 3, 4] = mask[1, 1, 8, 9] = 1
    calibrated = np.where(mask, 0, detector.calibrate(raw))
    unknown = np.isnan(calibrated)
    lit = ((calibrated > 0.7) | unknown & (detector.stages(raw) != 3)).sum(axis=(0, 2, 3))
    hall = stages.start(rig, kind, raw, 3, PLAIN)
    file = stages.write(tmp_path / "constants.h5", mask=mask, **detector.constants())
    assert hall.cli("constants", "import", file).one()["in_use"]

    # They outlast the file, a storage node and a restart.
    file.unlink()
    nodes = hall.spec.nodes()
    hall.cli("down").ok()
    hall.revive(*nodes)
    run, data = record_and_fetch(hall, tmp_path / "offset")
    assert np.array_equal(raw_of(data, tmp_path / "offset", 2), raw)
    assert run["clipped"] == 2 * unknown.sum() > 0
    assert list(result(data, "hits")) == [np.sum(lit > 0.013 * 2 * 70 * 66)] * 2 == [2, 2]

    _, data = record_and_fetch(hall, tmp_path / "photons", "--processing", "photons")
    assert np.array_equal(first_train(data, 2), stages.counts(np.where(mask, np.nan, calibrated)))
    hall.state_thresholds()
    _, data = record_and_fetch(hall, tmp_path / "hits", "--keep", "hits")
    assert first_train(data, 2, "cellId").tolist() == [[1, 2]] * 2
    np.testing.assert_allclose(
        stages.live_frames(hall), np.where(mask, np.nan, calibrated), rtol=1e-6
    )

    faults.kill(hall, "storage-0")
    hall.cli("fetch", run["run"], tmp_path / "again").ok()
    assert (tmp_path / "again/calibration/offset.h5").exists()


@pytest.mark.parametrize("kind", ["jungfrau", "agipd"])
def test_each_dark_run_adds_the_pedestals_of_its_stage(rig, tmp_path, kind):
    detector = Detector(kind, 1, 3, 70, 66, gain_spread=0)
    raw = detector.read_out(scene(detector))
    expected = stages.counts(detector.calibrate(raw))
    hall = stages.start(rig, kind, raw, 3, f"{PLAIN}\nadu_per_photon = {stages.NOMINAL[kind][0]}")
    for stage in range(3):
        darks = [detector.read_out(0, stage, noise=2) for _ in range(8)]
        stages.replay(rig, hall, np.concatenate(darks, axis=1))
        science.record(hall, 8, "--dark", *["--gain-stage", stage] * (kind == "agipd"))
        if stage == 1:
            continue
        stages.replay(rig, hall, raw)
        if stage == 0:
            refused = hall.cli("run", "start", "--processing", "photons")
            assert refused.code == 3 and "stages 1, 2 in cells 0-2" in refused.err
            run = science.record(hall, 2)["run"]
            hall.cli("fetch", run, tmp_path / "after0", "--as", "photons").ok()
            data = science.RunDirectory(tmp_path / "after0")
        else:
            _, data = record_and_fetch(hall, tmp_path / "after2", "--processing", "photons")
        counts, is_known = first_train(data, 1), detector.stages(raw) <= stage
        good = science.constants_in(tmp_path / f"after{stage}", "mask")[:, None] == 0
        assert good.mean() > 0.99
        assert np.all(counts[~is_known & good] == UNKNOWN)
        # A pedestal is off by up to 4 ADU, which are several photons in the last stage.
        error = np.abs(counts.astype(int) - expected)
        most = np.ceil(4 / np.abs(stages.NOMINAL[kind]) - 0.1)[detector.stages(raw)]
        assert np.all((error <= most)[is_known & good])


def test_a_dark_run_renews_imported_pedestals_and_keeps_the_gains(rig, tmp_path):
    detector = Detector("jungfrau", 1, 3, 70, 66)
    file = stages.write(tmp_path / "constants.h5", **detector.constants())
    detector.pedestal[:, 0] = np.rint(detector.pedestal[:, 0] + 700)
    hall = stages.start(rig, "jungfrau", detector.read_out(0), 3)
    imported = hall.cli("constants", "import", file).one()["dark_run"]
    dark = science.record(hall, 8, "--dark")
    assert hall.cli("constants", "show").one()["dark_run"] == dark["run"]
    assert hall.cli("run", "delete", imported, "--yes").code == 3  # Its gains are in use.

    raw = detector.read_out(scene(detector))
    stages.replay(rig, hall, raw)
    _, data = record_and_fetch(hall, tmp_path / "run", "--processing", "photons")
    assert np.array_equal(first_train(data, 1), stages.counts(detector.calibrate(raw)))


def test_a_file_that_does_not_fit_is_refused_with_the_cause(rig, tmp_path):
    detector = Detector("jungfrau", 1, 3, 8, 8)
    hall = stages.start(rig, "jungfrau", detector.read_out(0), 3)
    good = detector.constants()
    (tmp_path / "text.h5").write_text("pedestal")
    for file, cause in [
        (tmp_path / "absent.h5", "no such file"),
        (tmp_path / "text.h5", "not an HDF5 file"),
        (stages.write(tmp_path / "a.h5", other=good["pedestal"]), "none of /pedestal"),
        (stages.write(tmp_path / "b.h5", **good | {"gain": good["gain"][:, :, :2]}), "3 cells"),
        (stages.write(tmp_path / "c.h5", **good | {"gain": good["gain"][0, :, 0]}), "(1, 3, 8, 8)"),
        (stages.write(tmp_path / "d.h5", **good | {"gain": good["gain"] * 0}), "never written"),
    ]:
        answer = hall.cli("constants", "import", file)
        assert answer.code == 2 and cause in answer.err, answer
    assert hall.cli("run", "list").lines() == []


def test_one_stage_constants_and_a_detectors_name_outlast_each_disk_in_turn(rig, tmp_path):
    random = np.random.default_rng(1)
    pedestal = random.uniform(4000, 6000, (2, 1, 3, 64, 128)).astype("f4")
    gain = random.uniform(40, 90, (2, 1, 64, 128)).astype("f4")
    photons = random.poisson(0.3, (2, 3, 64, 128))
    shift = 25  # Common mode, which would turn some pixels' counts.
    raw = np.rint(pedestal[:, 0] + gain * photons + shift).astype("u2")
    hall = stages.start(rig, "none", raw, 3, name="FXE_DET_LPD1M-1")
    file = stages.write(tmp_path / "constants.h5", pedestal=pedestal, gain=gain)
    hall.cli("constants", "import", file).ok()
    run = science.record(hall, 2)

    for node in hall.spec.nodes("storage")[:3]:
        hall.cli("down", node).ok()
        shutil.rmtree(hall.cli.config.parent / "data" / node / "runs")
        hall.revive(node)
        wait_for("repair", lambda: hall.cli("verify", run["run"]).code == 0)
    hall.cli("fetch", run["run"], tmp_path / "run", "--as", "photons").ok()
    assert len(list(hall.cli.config.parent.glob("data/*/runs/*/CORR-R0002-LPD0?-S00000.h5"))) == 2
    data = science.RunDirectory(tmp_path / "run")
    for module in range(2):
        counts = data[f"FXE_DET_LPD1M-1/DET/{module}CH0:xtdf", "image.data"].ndarray()
        assert np.array_equal(counts[:3], photons[module])
