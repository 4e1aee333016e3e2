"""What the search for spots leaves out: a range of resolution, ice rings, and rectangles."""

import h5py
import numpy as np
import science
from measured import MEASURED, needs_measured

from processing.test_spots import REASONS, flat_constants, noted

ICE = (3.895, 3.669, 3.440, 2.671, 2.249, 2.072, 1.948, 1.918, 1.883)  # Its strong rings, in Å.


def spacings(shape, distance_mm, pixel_mm):
    """d for each pixel of one module around the beam, at a wavelength of 1 Å."""
    rows, cols = np.indices(shape) + 0.5
    across = np.hypot(rows - shape[0] / 2, cols - shape[1] / 2).clip(1e-6) * pixel_mm
    return 1 / (2 * np.sin(np.arctan(across / distance_mm) / 2))


def grainy_ice(d, dice):
    rings = sum(np.exp(-(((d**-2 - it**-2) / 0.0003) ** 2) / 2) for it in ICE)
    grains = np.kron(dice.exponential(30, np.array(d.shape) // 2 + 1), np.ones((2, 2)))
    return dice.poisson(rings * grains[: d.shape[0], : d.shape[1]])


def replaying(rig, tmp_path, photons, bad, distance_mm, pixel_mm):
    """A hall whose one module gives these frames in each train."""
    with h5py.File(tmp_path / "module0.h5", "w") as file:
        file["data"] = np.clip(np.array(photons) + 1000, 0, 65535).astype("u2")
    with h5py.File(tmp_path / "constants.h5", "w") as file:
        file.update(flat_constants(1000, 1, bad))
    geometry = (
        f"[geometry]\ndistance_mm = {distance_mm}\npixel_mm = {pixel_mm}\n"
        'wavelength_angstrom = 1\norientation = "psi"\n'
    )
    sizes = {"frames": len(photons), "modules": 1, "rows": bad.shape[0], "cols": bad.shape[1]}
    replay, rate = f"{tmp_path}/module{{module}}.h5", 0.5 if bad.size > 1e6 else 5
    spec = rig.spec(
        replay_file=replay, rate_hz=rate, buffer_s=8, builders=2, extra_toml=geometry, **sizes
    )
    hall = rig.start(spec, dark=False)
    hall.cli("constants", "import", tmp_path / "constants.h5").ok()
    hall.state_thresholds()
    return hall


def searched(hall, tmp_path, *tuning):
    first = hall.cli("tune", *tuning).ok().one()["from_train"]
    while (run := science.record(hall, 1, "--keep", "spots", "--also-keep", 0))[
        "first_train"
    ] < first:
        pass
    return science.fetch(hall, run, tmp_path / str(run["run"]))


def test_the_search_leaves_out_what_it_is_told_to_and_the_files_keep_it(rig, tmp_path):
    d, dice = spacings((512, 512), 100, 0.1), np.random.default_rng(1)
    rows, cols = np.indices(d.shape)
    middles = (rows % 32 == 16) & (cols % 32 == 16) & (d > 4.3)
    peaks = 80 * np.exp(-((rows % 32 - 16) ** 2 + (cols % 32 - 16) ** 2) / 2)
    crystal = np.kron(middles[16::32, 16::32], np.ones((32, 32))) * peaks
    photons = [dice.poisson(2 + light) + grainy_ice(d, dice) for light in (crystal, 0 * d)]
    hall = replaying(rig, tmp_path, photons, d < 0, 100, 0.1)

    def outcome(*tuning):
        data = searched(hall, tmp_path, *tuning)
        return (
            list(REASONS[noted(data, 0, "frames.reason")]),
            noted(data, 0, "frames.spots")[0],
            data,
        )

    assert outcome("--spots", 16)[0] == ["hit", "hit"]
    assert outcome("--ice-rings")[:2] == (["hit", "blank"], middles.sum())
    limits = ("--no-ice-rings", "--spot-d-min", 4.1, "--spot-mask", "0,0:256,0:512")
    assert outcome(*limits)[:2] == (["hit", "blank"], middles[256:].sum())
    _, spots, data = outcome("--spot-d-max", 15.6)
    assert spots == (middles & (d < 15.6))[256:].sum() < middles[256:].sum()
    np.testing.assert_equal(science.stored(data, 0, "data")[0][0], photons[0])
    assert hall.cli("tune", "--spot-mask", "none").ok().one()["spot_mask"] == []
    for wrong in (
        ["--spot-d-min", 20],
        ["--spot-d-max", "nan"],
        ["--ice-ring-width", 1],
        ["--spot-mask", "0,0:513,0:1"],
        ["--spot-mask", "0:4,0:4"],
    ):
        assert hall.cli("tune", *wrong).code == 2, wrong


def test_limits_of_resolution_are_refused_without_a_geometry(rig):
    answer = science.start(rig, modules=1).cli("tune", "--ice-rings")
    assert answer.code == 2 and "[geometry]" in answer.err


@needs_measured
def test_pilatus_frames_keep_their_verdicts_with_ice_added(rig, tmp_path):
    images = []
    for name in ("15", "thin_14_x0.1", "16", "17"):
        with h5py.File(MEASURED / f"diffraction/thaumatin_{name}.h5") as file:
            images.append(file["data"][:])
    ice = grainy_ice(spacings(images[0].shape, 351, 0.172), np.random.default_rng(1))
    hall = replaying(rig, tmp_path, [it + ice for it in images], images[0] < 0, 351, 0.172)
    reasons = REASONS[noted(searched(hall, tmp_path, "--ice-rings"), 0, "frames.reason")]
    assert list(reasons) == ["hit", "hit", "blank", "blank"]
