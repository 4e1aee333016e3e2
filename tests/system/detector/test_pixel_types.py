"""Frames of other types than uint16, and those of photon counters."""

import json

import dials_reader
import expect
import extra_data
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from halls import await_train_ids
from master_file import assert_valid
from measured import MEASURED, needs_measured

from trainline_check.rig import faults
from trainline_check.rig.client import default_program

FICKLE = default_program().parents[1] / "tests/source_plugins/libfickle.so"
OWN_KEYS = {"states_keys": False, "fixed_buffer": False, "builders": 2, "storage": 3}


def replay_spec(rig, frames, toml="", **keys):
    """`frames` are (modules, images, rows, cols), and all are in each train."""
    for module, images in enumerate(frames):
        with h5py.File(rig.folder / f"module{module}.h5", "w") as file:
            file["data"] = images
    sizes = dict(zip(("modules", "frames", "rows", "cols"), frames.shape, strict=True))
    replay = str(rig.folder / "module{module}.h5")
    return rig.spec(replay_file=replay, detector_keys=keys, extra_toml=toml, **sizes, **OWN_KEYS)


def record(hall, *options):
    ended = hall.cli("run", "start", *options, "--wait").lines()[-1]
    number = ended["run"]
    assert ended["lost"] == 0
    hall.cli("fetch", number, folder := hall.folder / f"run{number}").ok()
    hall.cli("verify", number).ok()
    return trainline.open_run(folder)


@pytest.mark.parametrize("pixel", ["uint8", "int16", "uint32", "int32", "float32"])
def test_every_bit_of_a_pixel_reaches_the_files_the_reader_and_a_stream(rig, pixel):
    shape = (2, 3, 31, 37)
    noise = np.random.default_rng(1).bytes(np.prod(shape) * np.dtype(pixel).itemsize)
    frames = np.frombuffer(noise, pixel).reshape(shape)
    hall = rig.start(replay_spec(rig, frames, pixel=pixel), dark=False)
    with trainline.connect(hall.cli.config).stream(max_lag=60) as stream:
        run = record(hall, "--trains", 2)
        streamed = stream.poll(60)

    train = frames.swapaxes(0, 1)
    read = run.frames(run.trains[1])
    assert read.dtype == pixel and read.tobytes() == train.tobytes()
    assert np.array_equal(streamed.data, train.astype("float32"), equal_nan=True)
    others = extra_data.RunDirectory(run.folder)["HLS_DET_AGIPD1M-1/DET/1CH0:xtdf", "image.data"]
    assert others.dtype == pixel and others[0].ndarray().tobytes() == frames[1].tobytes()
    with pytest.raises(trainline.Invalid, match="counts_photons"):
        run.frames(run.trains[0], calibrated=True)
    for options in ["--dark"], ["--keep", "hits"], ["--processing", "offset"]:
        refusal = hall.cli("run", "start", *options)
        assert refusal.code == 2 and "counts_photons" in refusal.err


def test_a_counter_has_hits_with_no_dark_run_and_its_invalid_pixels_are_masked(rig):
    frames = np.zeros((2, 3, 32, 32), "int32")
    frames[:, :, 0], frames[:, :, 1], frames[:, :, 2] = -1, -2, 2**31 - 1
    frames[1, 1, 10:20] = 100_000
    spec = replay_spec(rig, frames, pixel="int32", counts_photons=True)
    hall = rig.start(spec, dark=False)
    hall.cli("tune", "--lit", 0.5, "--hit", 1).ok()
    run = record(hall, "--trains", 2, "--keep", "hits", "--processing", "photons")

    assert run.positions(run.trains[0]) == (1,)
    photons = np.where((frames < 0) | (frames == 2**31 - 1), np.nan, frames)[:, 1]
    assert np.array_equal(run.frames(run.trains[0], calibrated=True)[0], photons, equal_nan=True)
    intensity = science.result(extra_data.RunDirectory(run.folder), "intensity")
    assert intensity == pytest.approx([np.nansum(photons) / 3] * 2)

    faults.kill(hall, "frontend-0")
    run = record(hall, "--trains", 1)
    assert (run.frames(run.trains[0])[:, 0] == -(2**31)).all()
    assert np.isnan(run.frames(run.trains[0], calibrated=True)[:, 0]).all()


def test_a_counters_marks_are_kept_in_a_wider_pixel_and_a_narrower_one_is_refused(rig):
    frames = np.array([[[[0, 254, 255]]]], "uint8")
    run = record(
        rig.start(replay_spec(rig, frames, counts_photons=True), dark=False), "--trains", 1
    )
    assert run.frames(run.trains[0]).ravel().tolist() == [0, 254, 65535]

    spec = replay_spec(rig, frames.astype("int32") - 1, pixel="uint8")
    refusal = rig.configure(spec, folder="other").cli("up", "--detach")
    assert refusal.code == 2 and "int32 value -1" in refusal.err and "detector.pixel" in refusal.err


def test_a_plugin_writes_the_configured_type_and_no_other(rig):
    def hall_of(pixel):
        keys = {"source": "plugin", "plugin": str(FICKLE), "pixel": pixel}
        sizes = {"modules": 1, "frames": 4, "rows": 5, "cols": 7}
        spec = rig.spec(synthetic=True, detector_keys=keys, **sizes, **OWN_KEYS)
        return rig.start(spec, dark=False, folder=pixel)

    await_train_ids(hall := hall_of("int32"))
    run = record(hall, "--trains", 2)
    assert run.frames(run.trains[0]).tolist() == np.full((4, 1, 5, 7), -100_000).tolist()
    hall.cli("down").ok()
    expect.warning(hall_of("uint8"), "frontend-0", "it writes uint16 pixels", timeout_s=30)


@needs_measured
def test_measured_pilatus_frames_keep_their_sums_and_get_the_verdicts_of_dials(rig, tmp_path):
    answers = json.loads((MEASURED / "answers.json").read_text())
    files = sorted(MEASURED.glob("diffraction/thaumatin_*.h5"))
    frames = np.stack([h5py.File(it)["data"][()] for it in files])
    geometry = """[geometry]
distance_mm = 351
wavelength_angstrom = 0.96859
pixel_mm = 0.172
modules = [{ x = 1261.61, y = 1306.96, flip_rows = false }]
"""
    spec = replay_spec(
        rig, frames[None], geometry, pixel="int32", counts_photons=True, train_rate_hz=0.5
    )
    hall = rig.start(spec, dark=False)
    hall.cli("tune", "--spots", 16).ok()
    run = record(hall, "--trains", 1, "--keep", "spots", "--also-keep", 0)

    hits = [at for at, it in enumerate(files) if answers[it.name]["hit"]]
    assert list(run.positions(run.trains[0])) == hits
    assert np.array_equal(run.frames(run.trains[0])[:, 0], frames[hits])
    sums = np.nansum(run.frames(run.trains[0], calibrated=True), axis=(1, 2, 3), dtype="float64")
    assert sums.tolist() == [answers[files[at].name]["sum_not_negative"] for at in hits]
    (master,) = run.folder.glob("*.nxs")
    assert_valid(master)
    if dials_reader.HAS_DIALS:
        spots = sum(answers[files[at].name]["dials_spots"] for at in hits)
        assert len(dials_reader.find_spots(master, tmp_path)) == pytest.approx(spots, rel=0.05)
