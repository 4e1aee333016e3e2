"""Fetched runs carry masks, gain stages and a geometry that other programs understand."""

import re
import subprocess
import sys
from pathlib import Path

import dials_reader as dials
import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from extra_data.components import AGIPD1M, JUNGFRAU
from gain_stages import OUT_OF_RANGE, UNKNOWN, Detector
from master_file import assert_valid, places_in_master

from trainline_check.rig import faults

NAME = "SPB_IRDA_JF4M"
BEAM = "[geometry]\ndistance_mm = 40\nwavelength_angstrom = 1.3\n"
GEOMETRY = """
[geometry]
distance_mm = 40
orientation = "euxfel"
wavelength_angstrom = 1.3
[[geometry.modules]]
x = 64
y = 100
[[geometry.modules]]
x = -40
y = -5
rotation_deg = 90
"""
# Module, row and column, and where that pixel's middle is, in pixels from the beam.
SPOTS = {
    (0, 20, 30): (33.5, 79.5),
    (0, 70, 100): (-36.5, 29.5),
    (1, 15, 60): (-24.5, -65.5),
    (1, 80, 20): (40.5, -25.5),
}


def source(module, name="HLS_DET_AGIPD1M-1"):
    return f"{name}/DET/{module}CH0:xtdf"


def image(data, key, module, name="HLS_DET_AGIPD1M-1"):
    return data[source(module, name), f"image.{key}"].select_trains(slice(1)).ndarray()


@pytest.mark.parametrize("processing", ["offset", "photons"])
def test_masked_data_leaves_out_the_bad_pixels(rig, tmp_path, processing):
    hall = science.start(rig, modules=2)
    science.record(hall, 8, "--dark")
    data = science.fetch(hall, science.record(hall, 3, "--processing", processing), tmp_path / "r")
    bad = science.constants_in(tmp_path / "r", "mask") != 0
    masked = AGIPD1M(data).masked_data().ndarray(astype="f4")
    assert bad.any() and masked.shape == (2, 30, 96, 80)
    assert np.array_equal(np.isnan(masked), np.broadcast_to(bad[:, None], masked.shape))


@pytest.mark.parametrize("kind", ["jungfrau", "agipd"])
def test_each_frame_has_its_own_mask_and_gain_stages(rig, tmp_path, kind):
    detector = Detector(kind, 2, 3, 70, 66)
    photons = np.exp(detector.random.uniform(0, 9, detector.train))
    photons[1, 2, 40, :5] = 1e6
    raw = detector.read_out(photons)
    calibrated = detector.calibrate(raw)
    mask = np.zeros(detector.train, "u4")
    mask[0, :, 3, 4] = mask[1, 1, 8, 9] = 1
    hall = stages.start(rig, kind, raw, 3, "[processing]\ncommon_mode = false")

    data = science.fetch(hall, science.record(hall, 2), tmp_path / "raw")
    if kind == "agipd":
        frames = AGIPD1M(data, raw=True).select_trains(slice(1))["image.data"].ndarray()
        assert np.array_equal(frames, raw)
    file = stages.write(tmp_path / "constants.h5", mask=mask, **detector.constants())
    hall.cli("constants", "import", file).ok()
    run = science.record(hall, 2)
    data = science.fetch(hall, run, tmp_path / "offset")
    for module in range(2):
        assert np.array_equal(image(data, "gain", module), detector.stages(raw)[module])
        bits = image(data, "mask", module).reshape(3, -1, 70, 66)[:, 0]
        assert np.array_equal(bits & OUT_OF_RANGE != 0, np.isnan(calibrated[module]))
        assert np.array_equal(bits & ~np.uint32(OUT_OF_RANGE) != 0, mask[module])

    hall.cli("fetch", run["run"], tmp_path / "photons", "--as", "photons").ok()
    hall.cli("verify", tmp_path / "photons").ok()
    counts = AGIPD1M(science.RunDirectory(tmp_path / "photons")).select_trains(slice(1))
    expected = np.where(mask, np.nan, np.rint(calibrated).clip(0))
    assert np.array_equal(counts.masked_data().ndarray(astype="f4"), expected, equal_nan=True)


@pytest.fixture
def crystal(rig, tmp_path):
    """A hall that sees SPOTS, and the master file and photons of a run of two trains."""
    detector = Detector("jungfrau", 2, 2, 96, 128)
    photons = detector.random.poisson(0.3, detector.train).astype(float)
    for module, row, col in SPOTS:
        photons[module, :, row - 1 : row + 2, col - 1 : col + 2] = 100
        photons[module, :, row, col] = 2000
    photons[0, :, 50, 50] = 1e6
    raw = detector.read_out(photons)
    mask = np.zeros((2, 96, 128), "u4")
    mask[1, 5, 6] = 1
    hall = stages.start(rig, "jungfrau", raw, 2, GEOMETRY, name=NAME)
    file = stages.write(tmp_path / "constants.h5", mask=mask, **detector.constants())
    hall.cli("constants", "import", file).ok()
    run = science.record(hall, 2, "--processing", "photons")
    science.fetch(hall, run, tmp_path / "fetched")
    counts = stages.counts(np.where(mask[:, None], np.nan, detector.calibrate(raw)))
    return hall, (tmp_path / "fetched").rename(tmp_path / "moved") / "r0002.nxs", counts


def test_the_master_file_is_valid_and_shows_all_modules(crystal, tmp_path):
    hall, master, counts = crystal
    assert (master.parent / "CORR-R0002-JNGFR01-S00000.h5").exists()
    assert np.array_equal(image(science.RunDirectory(master.parent), "data", 1, NAME), counts[1])
    assert_valid(master)
    stacked = np.concatenate(counts, axis=1)
    geom = dict(
        re.findall(r"^(\S+) = (.*)$", master.with_suffix(".geom").read_text(), re.MULTILINE)
    )
    with h5py.File(master) as file:
        assert np.array_equal(file[geom["data"]], [*stacked, *stacked])
        assert np.argwhere(file[geom["mask0_data"]][:]).tolist() == [[96 + 5, 6]]
        for (module, row, col), (x, y) in SPOTS.items():
            assert 1000 * places_in_master(master)[96 * module + row, col] == pytest.approx(
                [0.075 * x, 0.075 * y, 40]
            )
            fs, ss = (
                np.array(re.findall(r"[-+][\d.]+", geom[f"p{module}/{it}"]), float)
                for it in ("fs", "ss")
            )
            corner = [float(geom[f"p{module}/corner_{it}"]) for it in "xy"]
            assert corner + (col + 0.5) * fs + (row + 0.5) * ss == pytest.approx([x, y])

    # The detector moves, and a module fails.
    hall.cli.config.write_text(
        hall.cli.config.read_text().replace("distance_mm = 40", "distance_mm = 55")
    )
    faults.kill(hall, "frontend-0")
    run = hall.cli("run", "start", "--trains", 1, "--processing", "photons", "--wait").lines()[0]
    for number, distance in [(2, 40), (run["run"], 55)]:
        fetched = hall.cli("fetch", number, tmp_path / f"again{number}").one()
        with h5py.File(fetched["crystallography"][0]) as file:
            assert file["entry/instrument/detector/distance"][()] == distance
            frames = file["entry/data/data"][:]
    assert np.all(frames[:, :96] == UNKNOWN) and np.array_equal(frames[:, 96:], counts[1])


def test_a_long_run_reads_right_with_the_usual_limit_on_open_files(rig, tmp_path):
    sizes = {"modules": 4, "frames": 1, "rows": 4, "cols": 16, "trains_per_file": 2}
    hall = science.start(rig, BEAM, rate_hz=50, **sizes)
    science.record(hall, 8, "--dark")
    run = science.record(hall, 540, "--processing", "photons")
    *masters, _ = hall.cli("fetch", run["run"], tmp_path / "long").one()["crystallography"]
    assert len(list((tmp_path / "long").glob("*AGIPD*.h5"))) > 1024
    script = f"""
import h5py, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
for master in {masters}:
    with h5py.File(master) as file:
        assert (file["entry/data/data"][:] != {UNKNOWN}).any(axis=2).all()
        print(*file["entry/data/trainId"][:])
"""
    trains = subprocess.check_output([sys.executable, "-c", script]).split()
    assert list(map(int, trains)) == list(range(run["first_train"], run["last_train"] + 1))


def photons_in(master, scratch):
    """By each reader of the master file's rules, with NaN for what it must leave out."""
    geom = dict(re.findall(r"^(\w+) = (.*)$", master.with_suffix(".geom").read_text(), re.M))
    with h5py.File(master) as file:
        detector, values = file["entry/instrument/detector"], file["entry/data/data"][:]
        is_good = detector["pixel_mask"][:] == 0
        ranges = [
            (detector["underload_value"][()], detector["saturation_value"][()]),
            (int(geom["flag_lessthan"]), int(geom["flag_morethan"])),
        ]
        scales = [file["entry/data/data_scale_factor"][()], 1 / float(geom["adu_per_photon"])]
    for (lowest, highest), scale in zip(ranges, scales, strict=True):
        yield np.where(is_good & (values >= lowest) & (values <= highest), values * scale, np.nan)
    if dials.HAS_DIALS:
        yield dials.read(master, scratch)[1]


@pytest.mark.parametrize("ceiling", [16383, 65535])
def test_the_master_file_of_an_offset_run_has_the_gain_and_the_saturation(rig, tmp_path, ceiling):
    gain = 50  # Not the configured one.
    pedestal = np.random.default_rng(2).integers(4500, 5900, (1, 2, 16, 16))
    photons = np.full(pedestal.shape, 3.0)
    photons[0, :, 2, 2] = 200
    raw = (pedestal + gain * photons).astype("u2")
    mask = np.zeros(raw.shape, "u4")
    mask[0, 1, 4, 4] = 1
    photons[0, :, 4, 4] = np.nan  # One mask serves all frames.
    saturated = (pedestal == pedestal.max()) | (pedestal == pedestal.min())
    raw[saturated], photons[saturated] = ceiling, np.nan
    hall = stages.start(rig, "none", raw, 2, f"{BEAM}\n[processing]\nceiling_adu = {ceiling}\n")
    constants = {"pedestal": pedestal[:, None], "gain": np.full((1, 1, 16, 16), gain), "mask": mask}
    hall.cli("constants", "import", stages.write(tmp_path / "constants.h5", **constants)).ok()
    run = science.record(hall, 1, "--processing", "offset")["run"]

    fetched = hall.cli("fetch", run, tmp_path / "offset").one()
    assert "--as photons" in fetched["notes"][0]
    for found in photons_in(Path(fetched["crystallography"][0]), tmp_path):
        np.testing.assert_allclose(found, photons[0], rtol=1e-6)


def test_no_reader_takes_a_masked_saturated_or_uncalibrated_pixel_for_a_count(rig, tmp_path):
    detector = Detector("jungfrau", 2, 2, 16, 64)
    photons = np.full(detector.train, 9.0)
    photons[0, 0, 5, 5], photons[1, 1, 6, 6], photons[1, 0, 9, 9] = 1e6, 100, 100
    raw = detector.read_out(photons)
    detector.pedestal[1, 1, 1, 6, 6] = np.nan  # In the stage that this pixel is in.
    raw[0, 1, 7, 7:10] = [0x8000, 0xFFFF, 0x4000]
    mask = np.zeros(detector.train, "u4")
    mask[0, :, 3, 4] = mask[1, 1, 8, 9] = 1
    photons[0, 0, 5, 5] = photons[1, 1, 6, 6] = photons[0, 1, 7, 7:10] = photons[mask != 0] = np.nan
    hall = stages.start(rig, "jungfrau", raw, 2, BEAM + 'orientation = "psi"')
    file = stages.write(tmp_path / "constants.h5", mask=mask, **detector.constants())
    hall.cli("constants", "import", file).ok()

    offset = science.record(hall, 1, "--processing", "offset")
    masked = JUNGFRAU(science.fetch(hall, offset, tmp_path / "offset")).masked_data().ndarray()
    assert np.array_equal(np.isnan(masked[:, 0]), np.isnan(photons))
    counted = science.record(hall, 1, "--processing", "photons")
    for run, options in [(counted, []), (offset, ["--as", "photons"])]:
        folder = tmp_path / f"photons{run['run']}"
        master = hall.cli("fetch", run["run"], folder, *options).one()["crystallography"][0]
        masked = JUNGFRAU(science.RunDirectory(folder)).masked_data().ndarray()
        np.testing.assert_array_equal(masked[:, 0], photons)
        for found in photons_in(Path(master), tmp_path):
            np.testing.assert_array_equal(found, np.concatenate(photons, axis=1))


def test_nor_does_any_take_a_plain_detectors_bad_pixel_for_a_count(rig, tmp_path):
    dark = np.random.default_rng(1).integers(5000, 5100, (1, 2, 64, 64)).astype("u2")
    dark[0, :, 3, 4] = 15000
    photons = np.ones(dark.shape)
    hall = stages.start(rig, "none", dark, 2, BEAM + "[processing]\ncommon_mode = false")
    offsets = science.record(hall, 8, "--dark")
    stages.replay(rig, hall, dark + science.ADU_PER_PHOTON)
    photons[0, :, 3, 4] = np.nan
    counted = science.record(hall, 1, "--processing", "photons")
    assert counted["dark_run"] == offsets["run"]
    for run, options in [(counted, []), (science.record(hall, 1), ["--as", "photons"])]:
        folder = tmp_path / f"photons{run['run']}"
        master = hall.cli("fetch", run["run"], folder, *options).one()["crystallography"][0]
        masked = AGIPD1M(science.RunDirectory(folder)).masked_data().ndarray(astype="f4")
        np.testing.assert_array_equal(masked[0], photons[0])
        for found in photons_in(Path(master), tmp_path):
            np.testing.assert_array_equal(found, photons[0])
        fetched, train = trainline.open_run(folder), run["first_train"]
        np.testing.assert_array_equal(fetched.frames(train, calibrated=True)[:, 0], photons[0])
        assert np.array_equal(fetched.frames(train)[:, 0], stages.counts(photons[0]))


def test_a_count_that_fetch_cannot_fit_in_16_bits_is_masked(rig, tmp_path):
    detector = Detector("jungfrau", 1, 2, 16, 64)
    detector.gain[0, 2, :, 5, 5] /= 20
    photons = np.full(detector.train, 9.0)
    photons[0, 1, 5, 5] = 70_000
    hall = stages.start(rig, "jungfrau", detector.read_out(photons), 2)
    hall.cli("constants", "import", stages.write(tmp_path / "c.h5", **detector.constants())).ok()
    run = science.record(hall, 1, "--processing", "offset")
    assert run["clipped"] == 0
    hall.cli("fetch", run["run"], tmp_path / "run", "--as", "photons").ok()
    masked = JUNGFRAU(science.RunDirectory(tmp_path / "run")).masked_data().ndarray()
    np.testing.assert_array_equal(masked[:, 0], np.where(photons > UNKNOWN, np.nan, photons))


def test_the_jungfrau_class_has_each_frame_in_its_place(rig, tmp_path):
    detector = Detector("jungfrau", 2, 4, 16, 64)
    lit = np.array([[1, 1, 1, 1], [1, 1, 1, 1], [0, 1, 1, 0], [0, 0, 0, 0], [1, 0, 0, 1]], bool)
    trains = [detector.read_out((it * [2, 3, 40, 5])[:, None, None]) for it in lit]
    hall = stages.start(rig, "jungfrau", np.concatenate(trains, axis=1), 4, BEAM, name=NAME)
    data = science.fetch(hall, science.record(hall, 5), tmp_path / "raw")
    raw = JUNGFRAU(data, raw=True)
    expected = np.stack([trains[it % 5] for it in raw.train_ids], axis=1)
    assert raw.detector_name == NAME and raw.cell_ids().tolist() == [0, 1, 2, 3]
    assert np.array_equal(raw["data.adc"].ndarray(), expected)
    assert np.array_equal(raw["data.gain"].ndarray(), detector.stages(expected))
    assert data[f"{NAME}/DET/JNGFR01:daqOutput", "data.adc"].units is None

    file = stages.write(tmp_path / "constants.h5", **detector.constants())
    hall.cli("constants", "import", file).ok()
    hall.state_thresholds()
    run = science.record(hall, 10, "--processing", "photons", "--keep", "hits")
    hits = JUNGFRAU(science.fetch(hall, run, tmp_path / "hits"), raw=False)
    kept = lit[np.array(hits.train_ids) % 5]
    assert len(kept) == 8
    expected = np.where(kept, [2, 3, 40, 5], np.nan)[None, :, :, None, None]
    np.testing.assert_array_equal(
        hits.masked_data().ndarray(), np.broadcast_to(expected, (2, 8, 4, 16, 64))
    )


def test_only_the_clipped_frames_are_marked(rig, tmp_path):
    raw = np.full((3, 20, 8, 8), 5000, "u2")
    clipped = [(0, 0, 1, 1), (0, 17, 2, 2), (2, 9, 3, 3)]
    raw[tuple(np.transpose(clipped))] = 16383
    hall = stages.start(rig, "none", raw, 20)
    data = science.fetch(hall, science.record(hall, 1), tmp_path / "raw")
    masks = [image(data, "mask", module) for module in range(3)]
    assert list(map(tuple, np.argwhere(masks))) == clipped
