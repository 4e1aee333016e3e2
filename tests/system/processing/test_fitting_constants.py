"""Frames get the constants of their own module, mode, stage, cell and wavelength."""

import numpy as np
import pytest
import science
from device_halls import trainline
from gain_stages import write
from udp_scenes import FORCED, HIGH_GAIN, SIDE, Scenes, beam, level, planes

PEDESTALS = (3000, 14000, 15000)


def test_a_udp_detector_is_a_jungfrau_by_default(rig):
    detector = Scenes(rig, level(3000), toml=beam(1.0))
    for stage in (2, 1, 0):
        detector.dark(level(PEDESTALS[stage], stage, FORCED[stage]))
    detector.show(level(3000 + 2 * 508))
    assert detector.medians(detector.record(), "--as", "photons") == {2}


def test_an_imported_mask_leaves_each_cell_its_offsets(rig):
    toml = "[processing]\ncommon_mode = false"
    detector = Scenes(rig, level(5000), (3, 2, 1, 0), toml, gain_stages="none")
    detector.dark(level(lambda cell: 5000 + 132 * cell))
    detector.take(mask=np.eye(SIDE)[None])
    detector.show(level(lambda cell: 5000 + 132 * cell + 5 * 66))
    assert detector.counts() == {5}


def test_no_run_subtracts_the_pedestals_of_the_other_gain_mode(rig):
    detector = Scenes(rig, level(3000), toml=beam(1.0), gain_stages="jungfrau")
    detector.take(gains=planes(41, -1.439, -0.1145, 100)[0])
    detector.take(gains=planes(*PEDESTALS, 3800)[0])
    assert detector.medians(detector.record()) == {0}

    detector.show(level(3800 + 3 * 1240, flags=HIGH_GAIN))
    assert "high gain" in detector.refusal("--processing", "offset")
    run = detector.record()
    assert (run["processing"], detector.medians(run)) == ("raw", {3800 + 3 * 1240})
    assert detector.medians(run, "--as", "photons") == {3}


def test_no_run_subtracts_the_pedestals_of_another_cell(rig):
    detector = Scenes(rig, level(4500), toml=beam(1.0), gain_stages="jungfrau")
    pedestal = np.repeat(planes(*PEDESTALS)[:, :, None], 16, axis=2)
    pedestal[0, 0] += 100 * np.arange(16)[:, None, None]
    detector.take(pedestal=pedestal)
    assert detector.medians(detector.record("--processing", "offset")) == {0}


def test_hits_are_kept_in_a_cell_that_the_mask_lacks(rig):
    detector = Scenes(rig, level(5500), (15, 0, 1, 2), gain_stages="jungfrau")
    mask = np.zeros((1, 4, SIDE, SIDE))
    gain = np.repeat(planes(500, -17.5, -1.4)[:, :, None], 16, axis=2)
    detector.take(pedestal=planes(*PEDESTALS), gain=gain, mask=mask)
    detector.hall.state_thresholds()
    cells = detector.frames(detector.record("--keep", "hits"), key="cellId")
    assert set(cells.ravel()) == {15, 0, 1, 2}


def test_no_modules_gains_of_another_wavelength_count_photons(rig, tmp_path):
    detector = Scenes(rig, level(5540), toml=beam(1.0), modules=2, gain_stages="jungfrau")
    detector.take(pedestal=planes(*PEDESTALS, modules=2), gain=planes(508, -17.8, -1.42, modules=2))
    config = detector.hall.cli.config
    config.write_text(config.read_text().replace("angstrom = 1.0", "angstrom = 2.0"))
    detector.take("--module", 0, gain=planes(254, -8.9, -0.71))
    assert "module 1's gains" in detector.refusal("--processing", "photons")
    assert "module 1's gains" in detector.refusal("--keep", "hits")
    run = detector.record()
    assert "angstrom" in " ".join(run["warnings"])
    assert detector.hall.cli("fetch", run["run"], tmp_path / "out", "--as", "photons").code == 2
    detector.hall.cli("fetch", run["run"], tmp_path / "plain").ok()
    with pytest.raises(Exception, match="another wavelength"):
        trainline.open_run(tmp_path / "plain").frames(run["last_train"], calibrated=True)

    detector.take("--module", 1, gain=planes(254, -8.9, -0.71))
    assert detector.counts(module=1) == {10}


def test_gains_in_adu_a_kev_leave_another_modules_configured_gain(rig):
    toml = beam(2.0) + "[processing]\nadu_per_photon = 300"
    detector = Scenes(rig, level(9000), toml=toml, modules=2, gain_stages="jungfrau")
    detector.take(pedestal=planes(*PEDESTALS, modules=2))
    detector.take("--module", 1, "--gain-unit", "kev", gain=planes(300, -10.5, -0.84) / 6.1992)
    assert detector.counts(0) == detector.counts(1) == {20}


@pytest.mark.parametrize("key_comes_first", [True, False])
def test_nominal_gains_follow_the_key_whenever_it_is_set(rig, tmp_path, key_comes_first):
    detector = Scenes(rig, level(9000), toml=beam(2.0), modules=2, gain_stages="jungfrau")
    hall, config = detector.hall, detector.hall.cli.config
    detector.take(pedestal=planes(*PEDESTALS, modules=2))

    def set_key():
        hall.cli("down").ok()
        config.write_text(config.read_text() + "\n[processing]\nadu_per_photon = 300\n")
        hall.revive(*hall.spec.nodes())
        detector.show(level(9000))

    def import_gains():
        detector.take("--module", 1, "--gain-unit", "kev", gain=planes(250, -8.8, -0.7) / 6.1992)

    for step in (set_key, import_gains) if key_comes_first else (import_gains, set_key):
        step()
    assert (detector.counts(0), detector.counts(1)) == ({20}, {24})
    run = detector.record()
    assert detector.medians(run, "--as", "photons") == {20}
    hall.cli("fetch", run["run"], tmp_path / "plain").ok()
    fetched = trainline.open_run(tmp_path / "plain")
    rows = hall.cli("ledger", run["run"]).lines()
    train = next(it["train_id"] for it in rows if it["outcome"] == "complete")
    photons = np.median(fetched.frames(train, calibrated=True), axis=(0, 2, 3))
    assert photons == pytest.approx([20, 24], abs=0.1)


def test_no_master_file_states_gains_of_another_wavelength(rig, tmp_path):
    toml = beam(1.0) + 'orientation = "euxfel"\n'
    hall = science.start(rig, toml, dark=True, modules=1, frames=2, rows=SIDE, cols=SIDE)
    hall.cli("constants", "import", write(tmp_path / "g.h5", gain=planes(66))).ok()

    def fetch(name):
        return hall.cli("fetch", science.record(hall, 2)["run"], tmp_path / name).one()

    assert fetch("fitting")["crystallography"]
    hall.cli.config.write_text(hall.cli.config.read_text().replace(beam(1.0), beam(2.0)))
    report = fetch("misfit")
    assert not report["crystallography"] and "another wavelength" in " ".join(report["notes"])


def test_a_lit_dark_run_of_a_later_stage_is_not_used(rig):
    detector = Scenes(rig, level(3000), gain_stages="jungfrau")
    for stage in (0, 1, 1):
        assert detector.dark(level(PEDESTALS[stage], stage, FORCED[stage]))["constants"]["in_use"]
    assert not detector.dark(level(12200, 1, FORCED[1], noise=178))["constants"]["in_use"]


def test_a_long_dark_run_renews_stages_that_only_some_trains_are_in(rig):
    """Every second train has only one of the two later stages, wherever the run begins."""
    scenes = [level(PEDESTALS[stage], stage, FORCED[stage]) for stage in (1, 2, *[0] * 8)]
    detector = Scenes(rig, level(3000), rate_hz=100, gain_stages="jungfrau")
    detector.dark(lambda train, cell: scenes[train % 10](train, cell), trains=1600)
    parts = detector.hall.cli("constants", "show").one()["parts"]
    assert {part["stage"] for part in parts if part["kind"] == "pedestals"} == {0, 1, 2}
