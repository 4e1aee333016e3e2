"""A `photons` run keeps the photons that fell on the detector, and marks those it cannot count."""

import numpy as np
import pytest
import reference
import science
from device_halls import trainline
from exposures import Exposures
from science import result, stored

FLUXES = [0.01, 0.03, 0.1, 0.3, 1, 2, 3, 5, 7, 10, 20, 50]
ROWS, COLS = 256, 256


def ring(peak):
    radius = np.hypot(*np.ogrid[-100 : ROWS - 100, -90 : COLS - 90])
    return 0.05 + peak * np.exp(-((radius - 80) ** 2) / (2 * 20**2))


def counts_of(hall, folder, trains=1):
    """The stored (modules, frames, rows, cols) of one train, which pixels are good, and the run."""
    run = science.record(hall, trains, "--processing", "photons")
    data = science.fetch(hall, run, folder)
    counts = np.array([stored(data, m, "data")[0] for m in range(hall.spec.shape.modules)])
    return counts, science.constants_in(folder, "mask") == 0, run


@pytest.mark.parametrize(("common_mode", "gain_spread"), [(3, 0.05), (12, 0)])
def test_mean_counts_are_right_at_every_flux(rig, tmp_path, common_mode, gain_spread):
    light = [np.full((ROWS, COLS), flux) for flux in FLUXES] + [ring(2), ring(50)]
    exposures = Exposures(rig, 2, len(light), ROWS, COLS, common_mode, gain_spread)
    photons = exposures.random.poisson(light, (2, len(light), ROWS, COLS))
    hall = exposures.calibrate_and_play(photons, dark_trains=32)
    counts, good, _ = counts_of(hall, tmp_path / "run")

    assert good.mean() > 0.999
    for frame, flux in enumerate([*FLUXES, "faint ring", "bright ring"]):
        found, true = counts[:, frame][good], photons[:, frame][good]
        assert found.mean() == pytest.approx(true.mean(), rel=0.01, abs=0.0005), flux
    for frame in (-2, -1):
        under_ring = good & (light[frame] > light[frame].max() / 2)
        found, true = counts[:, frame][under_ring], photons[:, frame][under_ring]
        assert found.mean() == pytest.approx(true.mean(), rel=0.01)


def test_common_mode_is_removed(rig, tmp_path):
    exposures = Exposures(rig, 1, 4, ROWS, COLS, common_mode=40, gain_spread=0)
    fluxes = np.reshape([0.01, 0.1, 1, 3], (4, 1, 1))
    photons = exposures.random.poisson(fluxes, (1, 4, ROWS, COLS))
    counts, good, _ = counts_of(exposures.calibrate_and_play(photons), tmp_path / "run")
    # Left in, it would spoil four pixels in ten.
    assert np.mean((counts != photons)[:, :, good[0]], axis=(0, 2)).max() < 0.005


def test_counts_under_a_large_common_mode_are_right_or_called_doubtful(rig, tmp_path):
    exposures = Exposures(rig, 1, 24, 64, 64, common_mode=40, gain_spread=0)
    fluxes = np.repeat([1, 4, 7], 8)
    photons = exposures.random.poisson(fluxes[:, None, None], (1, 24, 64, 64))
    counts, good, run = counts_of(exposures.calibrate_and_play(photons), tmp_path / "run")
    doubtful = result(science.RunDirectory(tmp_path / "run"), "frames.doubtfulChips")[0]
    found, true = (it[0][:, good[0]].mean(1) for it in (counts, photons))
    assert found[doubtful == 0] == pytest.approx(true[doubtful == 0], rel=0.01)
    assert not doubtful[fluxes == 1].any() and np.abs(found - true).max() > 0.5
    assert run["doubtful_chips"] == doubtful.sum() and "common mode" in " ".join(run["warnings"])


@pytest.mark.parametrize("ceiling", [16383, 65535, 12000])
def test_pixels_at_the_ceiling_are_counted_in_every_mode_and_masked(rig, tmp_path, ceiling):
    exposures = Exposures(rig, 2, 3, 70, 66, ceiling=ceiling)
    photons = exposures.random.poisson(0.1, (2, 3, 70, 66))
    photons[1, 2, 10:12, 20:25] = 2000
    hall = exposures.calibrate_and_play(photons)

    counts, _, run = counts_of(hall, tmp_path / "photons", trains=2)
    assert np.array_equal(counts == reference.UNKNOWN, photons == 2000)
    assert run["clipped"] == 20 and "unknown" in " ".join(run["warnings"])
    for processing in ("raw", "offset"):
        run = science.record(hall, 2, "--processing", processing)
        assert run["clipped"] == 20 and "ceiling" in " ".join(run["warnings"])
    hall.cli("fetch", run["run"], tmp_path / "offset").ok()
    calibrated = trainline.open_run(tmp_path / "offset").frames(run["first_train"], calibrated=True)
    assert np.isnan(calibrated.swapaxes(0, 1)[photons == 2000]).all()
    assert hall.cli("live", "--trains", 1).one()["clipped"] == 10

    hall.cli("run", "delete", 1, "--yes").ok()
    run = science.record(hall, 2)
    data = science.fetch(hall, run, tmp_path / "without-dark")
    assert run["processing"] == "raw" and run["clipped"] == 20
    assert list(result(data, "clipped")) == [10, 10] and not result(data, "known").any()
