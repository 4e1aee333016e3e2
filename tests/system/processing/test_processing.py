"""Calibration, photons, hits and retuning, against the NumPy reference."""

import time

import h5py
import numpy as np
import pytest
import reference
import science
from extra_data.components import AGIPD1M
from science import ADU_PER_PHOTON, result, stored

from trainline_check.rig import faults


def calibrated(rig, toml="", gain=1.0, **changes):
    hall = science.start(rig, toml, **changes)
    dark = science.record(hall, 12, "--dark")
    return hall, reference.calibrate(science.true_frames(hall, dark), gain)


def test_photons_with_a_gain_file_match_the_reference(rig, tmp_path):
    gain = np.random.default_rng(1).normal(1, 0.05, (4, 96, 80))
    gain[0, 0, :4] = [0, -1, np.nan, np.inf]
    gain[3, 64:, 64:] = 0  # A whole chip.
    with h5py.File(tmp_path / "gain é.h5", "w") as file:
        file["gain"] = gain
    toml = f'[processing]\ngain_file = "{tmp_path}/gain é.h5"\nadu_per_photon = 64.5'
    hall, constants = calibrated(rig, toml, gain)
    hall.cli("tune", "--region", "edge=1,50:70,3:77").ok()
    time.sleep(0.5)  # Until its first train.
    run = science.record(hall, 20, "--processing", "photons")
    data = science.fetch(hall, run, folder := tmp_path / "run")

    with h5py.File(folder / "calibration/pixels.h5") as file:
        assert np.array_equal(file["mask"], constants.mask)
        assert np.array_equal(file["gain"], constants.gain)
        assert np.array_equal(file["noise"], constants.noise)
    assert 0.008 < np.mean(constants.mask[1:3] != 0) < 0.012  # The source has 1% of bad pixels.
    with h5py.File(next(folder.glob("CORR-*AGIPD00*"))) as file:
        attributes = [file.attrs[key] for key in ("dark_run", "adu_per_photon", "common_mode")]
        assert attributes == [1, 64.5, 1] and file.attrs["constants_crc32c"] != 0

    frames = np.array([stored(data, module, "data") for module in range(4)])
    assert frames.dtype == np.uint16 and frames.max() > 1
    for index, train in enumerate(science.true_frames(hall, run)):
        adu, _ = reference.correct(train, constants, common_mode=True, adu_per_photon=64.5)
        lit = reference.lit(adu, 64.5)
        edge = np.s_[1:2, :, 50:70, 3:77]
        assert np.array_equal(frames[:, index], reference.photons(adu, 64.5))
        assert result(data, "hits")[index] == len(reference.hits(lit))
        assert result(data, "intensity")[index] == pytest.approx(
            reference.intensity(adu, lit, 64.5)
        )
        assert result(data, "regions.edge.intensity")[index] == pytest.approx(
            reference.intensity(adu[edge], lit[edge], 64.5)
        )


def test_rounding_to_whole_adu_changes_only_counts_that_were_in_doubt(rig, tmp_path):
    gain = np.random.default_rng(4).normal(1, 0.05, (4, 96, 80))
    with h5py.File(tmp_path / "gain.h5", "w") as file:
        file["gain"] = gain
    hall = science.start(rig, f'[processing]\ngain_file = "{tmp_path}/gain.h5"')
    dark = science.true_frames(hall, science.record(hall, 12, "--dark"))
    run = science.record(hall, 10, "--processing", "photons")
    data = science.fetch(hall, run, tmp_path / "run")
    with h5py.File(tmp_path / "run/calibration/pixels.h5") as file:
        bad, noise = file["mask"][:] != 0, file["noise"][:]

    deviation = np.sqrt(dark.var(axis=0, ddof=1).mean(axis=1))
    np.testing.assert_allclose(noise[~bad], deviation[~bad], rtol=0.06)
    counts = np.array([stored(data, module, "data") for module in range(4)])
    for index, train in enumerate(science.true_frames(hall, run)):
        exact = reference.textbook_photons(train, dark, gain, bad, ADU_PER_PHOTON)
        # The offset and the product are each off by up to 0.6 ADU, and so is the common mode.
        off_by = np.abs(counts[:, index] - np.nan_to_num(exact, nan=reference.UNKNOWN).clip(0))
        assert off_by.max() <= 0.5 + 2.4 / ADU_PER_PHOTON


@pytest.mark.parametrize("processing", ["raw", "offset", "photons"])
def test_values_that_do_not_fit_are_counted(rig, tmp_path, processing):
    blocks = np.random.default_rng(2).integers(0, 65536, (7, 2, 3, 70, 66), np.uint16)
    blocks[range(7), :, :, range(7), :5] = 65535
    for module in range(2):
        with h5py.File(tmp_path / f"in{module}.h5", "w") as file:
            file["data"] = blocks[:, module].reshape(-1, 70, 66)
    sizes = {"modules": 2, "frames": 3, "rows": 70, "cols": 66}
    toml = "[processing]\nceiling_adu = 65535\n"
    hall = science.start(rig, toml, replay_file=f"{tmp_path}/in{{module}}.h5", **sizes)
    science.record(hall, 7, "--dark")
    constants = reference.calibrate(blocks)
    run = science.record(hall, 7, "--processing", processing)
    data = science.fetch(hall, run, tmp_path / "run")

    expected = []
    for index, train in enumerate(blocks[np.array(data.train_ids) % 7]):
        adu, saturated = reference.correct(train, constants, common_mode=True)
        difference = train.astype(int) - constants.offset
        wrapped = (difference != difference.astype(np.int16)) & (processing == "offset")
        expected.append(np.sum(saturated | wrapped))
        truth = {
            "raw": train,
            "offset": difference.astype("i2"),
            "photons": reference.photons(adu, 66, saturated),
        }[processing]
        assert np.array_equal(stored(data, 1, "data")[index], truth[1])
    assert list(result(data, "clipped")) == expected and run["clipped"] == sum(expected) > 0
    assert "did not fit" in hall.cli("run", "show", run["run"], as_json=False).ok().out


@pytest.mark.parametrize("processing", ["raw", "offset", "photons"])
def test_only_hits_are_kept(rig, tmp_path, processing, record_property):
    hall, constants = calibrated(rig, frames=20, rows=64, cols=128)
    run = science.record(hall, 100, "--keep", "hits", "--processing", processing)
    faults.kill(hall, "storage-1")
    hall.cli("fetch", run["run"], tmp_path / "run").ok()
    data = science.RunDirectory(tmp_path / "run")

    kept = stored(data, 0, "cellId")
    for module in range(1, 4):
        assert all(map(np.array_equal, kept, stored(data, module, "cellId")))
    assert [row["frames"] for row in hall.cli("ledger", run["run"]).lines()] == [*map(len, kept)]
    assert min(map(len, kept)) == 0
    assert AGIPD1M(data)["image.data"].ndarray().shape[1] == run["hits"]
    trains = zip(science.true_frames(hall, run), kept, stored(data, 2, "data"), strict=True)
    for train, positions, frames in trains:
        adu, _ = reference.correct(train, constants, common_mode=True)
        assert np.array_equal(positions, reference.hits(reference.lit(adu, ADU_PER_PHOTON)))
        truth = {
            "raw": train,
            "offset": (train - constants.offset).astype(np.int16),
            "photons": reference.photons(adu, ADU_PER_PHOTON),
        }[processing]
        assert np.array_equal(frames, truth[2, positions])

    listing = hall.cli(
        "frames", "--module", 0, "--first-train", run["first_train"], "--trains", 100
    )
    known = {(i, hit) for i, train in enumerate(listing.ok().lines()) for hit in train["hits"]}
    found = {(i, hit) for i, positions in enumerate(kept) for hit in positions}
    record_property("hits", f"{len(found & known)} of {len(known)}, {len(found - known)} blanks")
    assert len(found & known) >= 0.99 * len(known) > 0
    assert len(found - known) < 0.01 * (100 * 20 - len(known))


def test_hits_need_a_dark_run(rig):
    reply = science.start(rig).cli("run", "start", "--trains", 1, "--keep", "hits")
    assert reply.code == 3 and "dark run" in reply.err


def test_a_retuning_takes_effect_at_its_train_even_for_a_paused_builder(rig, tmp_path):
    hall, constants = calibrated(rig)
    run = hall.cli("run", "start", "--trains", 50, "--keep", "hits").ok().one()
    change = run["first_train"] + 22
    with faults.paused(hall, "builder-1"):
        hall.cli("tune", "--hit", 0.4, "--lit", 0.6, "--from", change).ok()
        hall.cli("live", "--trains", 26).ok()
    summary = hall.cli("run", "wait", run["run"]).ok().one()
    data = science.fetch(hall, run, tmp_path / "run")

    assert summary["complete"] == 50
    assert [tuning["from_train"] for tuning in summary["tunings"]] == [0, change]
    assert list(result(data, "hitPercent")) == [1.3] * 22 + [0.4] * 28
    for index, train in enumerate(science.true_frames(hall, run)):
        lit_photons, hit_percent = (0.7, 1.3) if index < 22 else (0.6, 0.4)
        adu, _ = reference.correct(train, constants, common_mode=True)
        lit = reference.lit(adu, ADU_PER_PHOTON, lit_photons)
        assert np.array_equal(stored(data, 3, "cellId")[index], reference.hits(lit, hit_percent))


def test_a_bad_retuning_changes_nothing(rig):
    cli = science.start(rig).cli
    for code, cause, *words in [
        (2, "0 to 100", "--hit", 101),
        (2, "0 to 10000", "--lit", "nan"),
        (2, "not within", "--region", "a=4,0:1,0:1"),
        (2, "not within", "--region", "a=0,5:5,0:1"),
        (2, "start with a letter", "--region", "a/b=0,0:1,0:1"),
        (2, "NAME=MODULE", "--region", "a=1"),
        (2, "no region", "--drop-region", "a"),
        (2, "at most 8", "--region", *[f"r{n}=0,0:1,0:1" for n in range(9)]),
        (1, "too late", "--hit", 1, "--from", 5),
        (2, "an hour", "--hit", 1, "--from", 10**15),
    ]:
        reply = cli("tune", *words)
        assert (reply.code, cause in reply.err) == (code, True), reply.text
    assert cli("tune").ok().one()["revision"] == 0


@pytest.mark.parametrize(
    ("values", "cause"),
    [(None, "no such file"), (np.ones((4, 5)), "(4, 5)"), (np.full((4, 32, 32), 66), "about 1")],
)
def test_a_bad_gain_file_is_named(rig, tmp_path, values, cause):
    if values is not None:
        with h5py.File(tmp_path / "gain.h5", "w") as file:
            file["gain"] = values
    toml = f'[processing]\ngain_file = "{tmp_path}/gain.h5"'
    spec = rig.spec(synthetic=True, modules=4, rows=32, cols=32, extra_toml=toml)
    reply = rig.configure(spec).cli("up", "--detach")
    assert reply.code == 2 and "processing.gain_file" in reply.err and cause in reply.err
