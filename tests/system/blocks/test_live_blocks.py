"""Stages and viewers get the right train's frames, wherever it lies in its block."""

import numpy as np
import reference
import science
from science import ADU_PER_PHOTON, RADIAL, result

SIZES = {"modules": 2, "frames": 2, "rows": 32, "cols": 64, "builders": 2, "rate_hz": 200}
SIZES |= {"trains_per_file": 64, "buffer_s": 8}


def test_each_train_of_a_block_has_its_own_stage_results_and_preview(rig, tmp_path):
    hall = science.start(rig, RADIAL, **SIZES)
    constants = reference.calibrate(science.true_frames(hall, science.record(hall, 8, "--dark")))
    run = science.record(hall, 18, "--processing", "offset")
    profiles = result(science.fetch(hall, run, tmp_path / "run"), "stages.radial.values")

    radius = np.hypot(*np.meshgrid(np.arange(32), np.arange(64) - 32, indexing="ij"))
    bins = (radius / ((radius.max() + 1) / 16)).astype(int)
    for profile, train in zip(profiles, science.true_frames(hall, run), strict=True):
        photons = reference.correct(train, constants, False)[0] / ADU_PER_PHOTON
        expected = [np.nanmean(photons[:, :, bins == bin]) for bin in range(16)]
        np.testing.assert_allclose(profile, expected, rtol=1e-4, atol=1e-9)

    hall.cli("run", "start", "--processing", "offset").ok()
    for _ in range(3):
        seen = hall.cli("live", "--image", tmp_path / "image.npy").ok().one()
        span = {"first_train": seen["train_id"], "last_train": seen["train_id"], "dark": False}
        adu, _ = reference.correct(science.true_frames(hall, span)[0], constants, False)
        lit = reference.lit(adu, ADU_PER_PHOTON).sum(axis=(0, 2, 3))
        assert seen["lit"] == list(lit)
        image = adu[:, lit.argmax()] / ADU_PER_PHOTON
        np.testing.assert_allclose(np.load(tmp_path / "image.npy"), image, rtol=1e-6)
