"""A DECTRIS detector's stream V2, from `run start` to the files."""

import gzip
import hashlib
import json
import subprocess

import dials_reader
import expect
import extra_data
import h5py
import karabo_bridge
import numpy as np
import pytest
from dectris_sender import Detector, counts, matrix, packed
from device_halls import trainline
from master_file import assert_valid, masked_in
from measured import MEASURED, needs_measured

from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

ROWS, COLS = 62, 70  # Bitshuffle leaves the last four pixels as they are.
DATA = "INSTRUMENT/EIGER/DET/0CH0:xtdf/image/data"
GEOMETRY = {
    "detector_translation": [0.0, 0.0, 0.125],
    "incident_wavelength": 1.25,
    "pixel_size_x": 75e-6,
    "pixel_size_y": 75e-6,
    "beam_center_x": 30.5,
    "beam_center_y": 20.0,
    "sensor_material": "CdTe",
}


def start_hall(rig, address, pixel="uint16", frames=2, rows=ROWS, cols=COLS, **changes):
    keys = {"name": "EIGER", "source": "dectris", "dectris_address": address, "pixel": pixel}
    sizes = {
        "modules": 1,
        "frames": frames,
        "rows": rows,
        "cols": cols,
        "builders": 2,
        "storage": 2,
    }
    own = {"synthetic": True, "states_keys": False, "fixed_buffer": False}
    return rig.start(rig.spec(detector_keys=keys, **sizes, **own, **changes), dark=False)


def arm(hall, *options):
    return hall.cli("run", "start", *options).one()


def finish(hall, run):
    """Its ledger, and the folder that it was fetched to."""
    folder = hall.folder / f"run{run['run']}"
    hall.cli("run", "wait", run["run"]).ok()
    hall.cli("fetch", run["run"], folder).ok()
    return hall.cli("ledger", run["run"]).lines(), folder


def stored(folder):
    run = trainline.open_run(folder)
    return {train: run.frames(train)[:, 0] for train in run.trains}


@pytest.mark.parametrize("pixel", ["uint8", "uint16", "uint32"])
def test_a_series_is_stored_as_it_came_with_its_mask_and_geometry(rig, tmp_path, pixel):
    detector = Detector(rig)
    hall = start_hall(rig, detector.address, pixel)
    images = counts((60, 2, ROWS, COLS), pixel)  # At once, and thrice what the buffer holds.
    images[:, :, 3, 4] = np.iinfo(pixel).max
    mask = np.zeros((ROWS, COLS), "uint32")
    mask[10:12] = 1
    with trainline.connect(hall.cli.config).stream(max_lag=60) as stream:
        run = arm(hall, "--first-train", 1000)
        detector.series("A", images, pixel_mask={"threshold_1": matrix(mask)}, **GEOMETRY)
        streamed = stream.poll(60)
    ledger, folder = finish(hall, run)

    assert [(it["train_id"], it["outcome"]) for it in ledger] == [
        (1000 + number, "complete") for number in range(60)
    ]
    frames = np.stack(list(stored(folder).values()))
    assert frames.dtype == pixel and np.array_equal(frames, images)
    photons = np.where((mask != 0) | (images == np.iinfo(pixel).max), np.nan, images)
    assert np.array_equal(streamed.data[:, 0], photons[streamed.id - 1000], equal_nan=True)
    calibrated = trainline.open_run(folder).frames(1000, calibrated=True)
    assert np.array_equal(calibrated[:, 0], photons[0], equal_nan=True)

    with h5py.File(min(folder.glob("RAW*DET00*.h5"))) as file:
        assert file[DATA].id.read_direct_chunk((1, 0, 0))[1] == packed(images[0, 1], "bslz4")
    others = extra_data.RunDirectory(folder)["EIGER/DET/0CH0:xtdf", "image.data"].ndarray()
    assert np.array_equal(others, images.reshape(-1, ROWS, COLS))
    (master,) = folder.glob("*.nxs")
    assert_valid(master)
    assert np.array_equal(masked_in(master).reshape(mask.shape), mask != 0)
    with h5py.File(master) as file:
        assert np.array_equal(file["entry/data/data"], others)
        assert file["entry/instrument/detector/distance"][()] == 125
        assert file["entry/instrument/detector/sensor_material"][()] == b"CdTe"
    if dials_reader.HAS_DIALS:
        places, seen = dials_reader.read(master, tmp_path)
        assert np.allclose(places[0, 0], [30 * 0.075, 19.5 * 0.075, 125])
        assert np.array_equal(seen, photons.reshape(seen.shape), equal_nan=True)
    hall.cli("verify", run["run"]).ok()
    hall.cli("verify", folder).ok()


def test_missing_and_unfit_images_are_in_the_ledger_and_other_series_stay_out(rig):
    detector = Detector(rig)
    hall = start_hall(rig, detector.address)
    images, other = counts((10, 2, ROWS, COLS)), counts((2, ROWS, COLS), seed=1)
    detector.say("start", "before")
    detector.image("before", 0, other)
    wait_for("it to be seen", lambda: hall.cli.status()["frontend-0"]["images_kept_out"], 30)
    run = arm(hall, "--trains", 10)
    detector.image("before", 1, other)
    expect.warning(hall, "frontend-0", "not of the run's series", timeout_s=30)

    detector.say("start", "A", number_of_images=10)
    detector.image("stray", 0, other)
    detector.image("A", 2, images[2], "lz4")
    detector.image("A", 1, images[1], None)
    detector.image("A", 2, other)
    detector.send(b"\xd9\xd9\xf7\xa9nonsense")
    detector.image("stray", 3, other)
    detector.say("end", "stray")
    detector.image("A", 4, images[4].astype("uint32"))
    detector.image("A", 5, images[5, :, 1:])
    detector.image("A", 6, images[6], "zstd")
    detector.image("A", 7, images[7, :1])
    detector.image("A", 8, images[8])
    detector.say("end", "A")
    ledger, folder = finish(hall, run)

    absent = "did not send the image"
    reasons = {
        0: absent,
        3: absent,
        4: "uint32",
        5: "61 rows",
        6: "zstd",
        7: "1 channel",
        9: absent,
    }
    assert len(ledger) == 10
    for number, row in enumerate(ledger):
        assert row["outcome"] == ("lost" if number in reasons else "complete")
        assert reasons.get(number, "") in (row["reason"] or "")
    kept = {train - run["first_train"]: it for train, it in stored(folder).items()}
    assert list(kept) == [1, 2, 8] and all(np.array_equal(kept[it], images[it]) for it in kept)


def test_a_run_keeps_its_series_through_a_restart_and_the_next_run_takes_the_next(rig):
    detector = Detector(rig)
    hall = start_hall(rig, detector.address)
    images = counts((6, 2, ROWS, COLS))
    run = arm(hall)
    detector.say("start", "A", number_of_images=6)
    for number in 0, 1:
        detector.image("A", number, images[number])
    wait_for("two verdicts", lambda: len(hall.cli("ledger", run["run"]).lines()) == 2, 30)
    faults.kill(hall, "frontend-0")
    hall.revive("frontend-0")
    detector.image("stray", 0, images[0])
    for number in 3, 4, 5:
        detector.image("A", number, images[number])
    ledger, folder = finish(hall, run)
    assert [it["outcome"] == "complete" for it in ledger] == [True, True, False, True, True, True]
    assert np.array_equal(list(stored(folder).values()), images[[0, 1, 3, 4, 5]])

    unused = arm(hall)
    hall.cli("run", "stop").ok()
    assert hall.cli("run", "wait", unused["run"]).one()["lost"] == 0
    again = arm(hall, "--first-train", run["first_train"], "--trains", 2)
    detector.series("B", images[::-1])
    assert np.array_equal(list(stored(finish(hall, again)[1]).values()), images[[5, 4]])


def test_the_emulators_hits_are_kept_and_its_images_are_seen_between_runs(rig):
    address = f"localhost:{rig.base_port + 1990}"
    hall = start_hall(rig, address, frames=1, rows=256, cols=256, rate_hz=50)
    assert hall.cli("run", "start", "--dark").code == 2
    hall.cli("tune", "--spots", 10).ok()
    run = arm(hall, "--keep", "spots", "--also-keep", 0)
    assert hall.cli("emulate", "--trains", 20).one() == {"trains": 20, "withheld_images": 0}
    ledger, folder = finish(hall, run)
    assert [it["frames"] for it in ledger] == [1, 0] * 10
    assert_valid(*folder.glob("*.nxs"))

    emulator = subprocess.Popen(hall.cli.argv("emulate"))
    rig.stack.callback(emulator.wait)
    rig.stack.callback(emulator.terminate)
    with (
        viewers.bridge(hall, "--frames", "first") as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=30) as reader,
    ):
        (data,) = reader.next()[0].values()
    assert data["image.unit"] == "photons" and np.isnan(data["image.data"]).sum() == 1


@needs_measured
@pytest.mark.parametrize("name", ["bslz4_8bit", "bslz4_16bit", "bslz4_32bit", "lz4_8bit"])
def test_a_real_detectors_messages_come_back_with_their_hashes(rig, name):
    answers = json.loads((MEASURED / "answers.json").read_text())
    files = [it for it in sorted(MEASURED.glob(f"eiger/eiger_{name}_*")) if "basic" not in it.name]
    images = [answers[it.name] for it in files if "image_id" in answers.get(it.name, {})]
    detector = Detector(rig)
    hall = start_hall(rig, detector.address, images[0]["threshold_1"]["dtype"], 3, 514, 1030)
    run = arm(hall, "--trains", len(images))
    for file in files:
        message = file.read_bytes()
        detector.send(gzip.decompress(message) if file.suffix == ".gz" else message)
    _, folder = finish(hall, run)

    read = np.concatenate(list(stored(folder).values()))
    by_filter = extra_data.RunDirectory(folder)["EIGER/DET/0CH0:xtdf", "image.data"].ndarray()
    wanted = [it[key] for it in images for key in ("threshold_1", "threshold_2", "difference")]
    assert np.array_equal(read, by_filter)
    assert [(hashlib.sha256(it).hexdigest(), it.sum()) for it in read] == [
        (it["sha256"], it["sum"]) for it in wanted
    ]
    assert not hall.cli.status()["frontend-0"]["warnings"]
