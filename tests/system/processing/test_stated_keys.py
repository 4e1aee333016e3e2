"""No default of the synthetic detector decides for a real one what cannot be undone."""

from dataclasses import replace
from pathlib import Path

import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from udp_scenes import beam

KEYS = {"gain_stages": "none", "adu_per_photon": 100, "ceiling_adu": 12000}
LOSSY = [("--processing", "photons"), ("--keep", "hits"), ("--keep", "spots")]
SIZES = {"modules": 1, "frames": 2, "rows": 64, "cols": 64}


def spec_with(rig, keys, toml=""):
    stated = "".join(f"{key} = {KEYS[key]}\n" for key in keys if key != "gain_stages")
    return rig.spec(
        extra_toml=f"{toml}[processing]\n{stated}",
        replay_file=str(rig.folder / "staged0.h5"),
        detector_keys={key: KEYS[key] for key in keys if key == "gain_stages"},
        states_keys=False,
        **SIZES,
    )


def calibrated_hall(rig, keys, toml=""):
    """Its frames have 3 photons in one pixel, and another at the ceiling."""
    frames = np.random.default_rng(1).normal(5000, 9, (16, 64, 64)).astype("u2")
    stages.write(rig.folder / "staged0.h5", data=frames)
    hall = rig.start(spec_with(rig, keys, toml), dark=False)
    science.record(hall, 8, "--dark")
    frames[:, 0, :2] = 5300, 12000
    stages.replay(rig, hall, frames[None])
    return hall


def restart(rig, hall, spec):
    hall.cli("down").ok()
    hall.spec = spec
    spec.write(hall.cli.config, rig.base_port)
    hall.start()


def refusal(hall, *options):
    answer = hall.cli("run", "start", "--trains", 1, "--wait", *options)
    assert answer.code == 3, answer
    return answer.err


def first_counts(hall, run, folder, *options):
    hall.cli("fetch", run["run"], folder, *options).ok()
    return trainline.open_run(folder).frames(run["first_train"])[0, 0, 0, :3].tolist()


@pytest.mark.parametrize("key", KEYS)
def test_a_lossy_run_is_refused_until_the_key_is_stated(rig, key):
    hall = calibrated_hall(rig, KEYS.keys() - {key})
    hall.state_thresholds()
    for options in LOSSY:
        said = refusal(hall, *options)
        assert [it for it in KEYS if f".{it}" in said] == [key] and "tune" not in said


def test_one_refusal_names_all_that_is_missing_and_lossless_runs_start(rig, tmp_path):
    hall = calibrated_hall(rig, [])
    said = refusal(hall, "--keep", "hits")
    assert all(word in said for word in [*KEYS, "--lit", "--hit"])
    for options in [(), ("--processing", "raw"), ("--keep", "hits", "--also-keep", 100)]:
        science.record(hall, 1, *options)

    restart(rig, hall, spec_with(rig, KEYS))
    run = hall.record_when_ready("--trains", 1, "--processing", "photons").wait()
    assert first_counts(hall, run, tmp_path / "run") == [3, stages.UNKNOWN, 0]


def test_frames_are_dropped_only_by_thresholds_that_were_given_for_a_real_detector(rig):
    stages.write(rig.folder / "staged0.h5", data=np.full((2, 64, 64), 5000, "u2"))
    real = spec_with(rig, KEYS)
    hall = rig.start(replace(real, replay_file=None), dark=False)
    hall.cli("tune", "--lit", 0.6, "--hit", 2, "--spots", 9).ok()
    restart(rig, hall, real)
    hall.take_dark()
    assert "tune --spots N`" in refusal(hall, "--keep", "spots")
    hall.cli("tune", "--lit", 0.7, "--region", "beam=0,0:8,0:8").ok()
    assert "tune --hit PERCENT`" in refusal(hall, "--keep", "hits")

    # The run must not begin in the half second before they hold.
    tuned = hall.cli("tune", "--hit", 1.3).one()
    assert science.record(hall, 1, "--keep", "hits")["first_train"] >= tuned["from_train"]
    later = tuned["from_train"] + 6000
    hall.cli("tune", "--spots", 16, "--from", later).ok()
    assert f"until train {later}" in refusal(hall, "--keep", "spots")


def test_nominal_gains_count_no_photons_for_good(rig, tmp_path):
    detector = stages.Detector("jungfrau", 2, 1, 64, 64, gain_spread=0)
    hall = stages.start(rig, "jungfrau", detector.read_out(5), 1, beam(1.0))

    def take(*options, **datasets):
        file = stages.write(rig.folder / "constants.h5", **datasets)
        hall.cli("constants", "import", *options, file).ok()

    take(pedestal=detector.pedestal)
    run = science.record(hall, 1)
    assert first_counts(hall, run, tmp_path / "later", "--as", "photons") == [5, 5, 5]
    for module in range(2):
        said = refusal(hall, "--processing", "photons")
        assert "adu_per_photon" in said and "ceiling" not in said
        take("--module", module, gain=detector.gain[module : module + 1])
    run = science.record(hall, 1, "--processing", "photons")
    assert first_counts(hall, run, tmp_path / "run") == [5, 5, 5]


def test_a_lossless_run_is_counted_with_keys_that_were_stated_later(rig, tmp_path):
    hall = calibrated_hall(rig, [])
    run = science.record(hall, 1)
    refused = hall.cli("fetch", run["run"], tmp_path / "counts", "--as", "photons")
    assert refused.code == 2 and all(key in refused.err for key in KEYS)
    hall.cli("fetch", run["run"], tmp_path / "stored").ok()
    with pytest.raises(trainline.Invalid, match="no gains"):
        trainline.open_run(tmp_path / "stored").frames(run["first_train"], calibrated=True)

    spec_with(rig, KEYS).write(hall.cli.config, rig.base_port)
    assert first_counts(hall, run, tmp_path / "counts", "--as", "photons") == [3, stages.UNKNOWN, 0]
    counted = trainline.open_run(tmp_path / "counts").frames(run["first_train"], calibrated=True)
    assert counted[0, 0, 0, 0] == 3
    hall.cli.config.write_text(hall.cli.config.read_text().replace("photon = 100", "photon = 50"))
    assert hall.cli("fetch", run["run"], tmp_path / "counts", "--as", "photons").code == 2


def test_a_later_gain_counts_only_a_run_of_its_own_wavelength(rig, tmp_path):
    hall = calibrated_hall(rig, [], beam(1.0))
    run = science.record(hall, 1)
    spec_with(rig, KEYS, beam(0.5)).write(hall.cli.config, rig.base_port)
    refused = hall.cli("fetch", run["run"], tmp_path / "counts", "--as", "photons")
    assert refused.code == 2 and "adu_per_photon" in refused.err and "wavelength" in refused.err
    spec_with(rig, KEYS, beam(1.01)).write(hall.cli.config, rig.base_port)
    assert first_counts(hall, run, tmp_path / "counts", "--as", "photons") == [3, stages.UNKNOWN, 0]


def test_a_fetch_says_if_a_run_began_with_another_gain_than_todays(rig, tmp_path):
    hall = calibrated_hall(rig, KEYS)
    run = science.record(hall, 1)["run"]
    assert not hall.cli("fetch", run, tmp_path / "same", "--as", "photons").one().get("notes")
    hall.cli.config.write_text(hall.cli.config.read_text().replace("photon = 100", "photon = 50"))
    (note,) = hall.cli("fetch", run, tmp_path / "other", "--as", "photons").one()["notes"]
    assert "adu_per_photon was 100" in note


def test_no_master_file_is_written_until_the_detector_is_described(rig, tmp_path):
    hall = calibrated_hall(rig, [], beam(1.0))
    run = science.record(hall, 1)["run"]
    report = hall.cli("fetch", run, tmp_path / "run").one()
    assert not report["crystallography"]
    assert all(key in " ".join(report["notes"]) for key in [*KEYS, "orientation", "pixel_mm"])

    geometry = beam(1.0) + 'orientation = "psi"\npixel_mm = 0.05\n'
    spec_with(rig, KEYS, geometry).write(hall.cli.config, rig.base_port)
    master, geom = map(Path, hall.cli("fetch", run, tmp_path / "run").one()["crystallography"])
    assert "res = 20000\nadu_per_photon = 100\n" in geom.read_text()
    assert "p0/ss = +0.000000000x +1.000000000y" in geom.read_text()
    with h5py.File(master) as file:
        assert file["entry/instrument/detector/saturation_value"][()] < 12000 - 5000


def test_a_later_geometry_file_gives_a_run_no_default_pixel_size(rig, tmp_path):
    hall = calibrated_hall(rig, KEYS, beam(1.0) + 'orientation = "psi"\n')
    run = science.record(hall, 1)["run"]
    panel = {"min_fs": 0, "max_fs": 63, "min_ss": 0, "max_ss": 63, "corner_x": 0, "corner_y": 0}
    panel |= {"fs": "x", "ss": "y", "res": 20000, "clen": 0.1}
    text = "".join(f"p0/{key} = {value}\n" for key, value in panel.items())
    hall.cli.config.with_name("refined.geom").write_text(text)
    geometry = '[geometry]\nwavelength_angstrom = 1.0\nfile = "refined.geom"\n'
    spec_with(rig, KEYS, geometry).write(hall.cli.config, rig.base_port)
    report = hall.cli("fetch", run, tmp_path / "run").one()
    assert not report["crystallography"] and "pixel_mm" in " ".join(report["notes"])

    spec_with(rig, KEYS, geometry + "pixel_mm = 0.05\n").write(hall.cli.config, rig.base_port)
    _, geom = hall.cli("fetch", run, tmp_path / "run").one()["crystallography"]
    assert "res = 20000\n" in Path(geom).read_text()
