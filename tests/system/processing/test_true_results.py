"""Results are right or unknown, and do not depend on what a run stores or on its stages."""

import numpy as np
import pytest
import science
from gain_stages import write
from science import ADU_PER_PHOTON, RADIAL, result, stored
from udp_scenes import SIDE, planes

TRAIN = (4, SIDE, SIDE)


def replaying(rig, frames, toml="", gain_stages="none", **constants):
    hall = science.start(
        rig,
        toml,
        replay_file=str(write(rig.folder / "in.h5", data=np.rint(frames).astype("u2"))),
        detector_keys={"gain_stages": gain_stages},
        **dict(zip(("modules", "frames", "rows", "cols"), (1, *TRAIN), strict=True)),
    )
    unit = ["--gain-unit", "photon"] * ("gain" in constants)
    hall.cli("constants", "import", write(rig.folder / "c.h5", **constants), *unit).ok()
    return hall


@pytest.mark.parametrize("common_mode", [-30, 50])
def test_the_same_frames_are_kept_whatever_the_run_stores(rig, tmp_path, common_mode):
    random = np.random.default_rng(1)
    photons = random.poisson(np.reshape([0.1, 0.1, 0.006, 0.006], (4, 1, 1)), TRAIN)
    frames = random.normal(5000 + common_mode, 4, TRAIN) + ADU_PER_PHOTON * photons
    hall = replaying(rig, frames, pedestal=planes(5000))
    hall.state_thresholds()
    for processing in ("raw", "offset", "photons"):
        run = science.record(hall, 1, "--processing", processing, "--keep", "hits")
        data = science.fetch(hall, run, tmp_path / processing)
        assert list(stored(data, 0, "cellId")[0]) == [0, 1], processing


def test_a_train_that_no_constants_fit_has_no_hit_rate(rig, tmp_path):
    hall = replaying(rig, np.full(TRAIN, 5330), gain=planes(ADU_PER_PHOTON))
    run = science.record(hall, 2)
    data = science.fetch(hall, run, tmp_path / "run")
    assert run["measured_frames"] == 0
    assert not result(data, "known").any() and not result(data, "frames.known").any()
    assert np.isnan([result(data, "hitRate"), result(data, "intensity")]).all()
    live = hall.cli("live", "--trains", 1).one()
    assert {live["hits"], live["hit_rate"], live["intensity"], *live["lit"]} == {None}
    assert "no results" in hall.cli("live", "--trains", 1, as_json=False).ok().out


def test_frames_that_no_constants_fit_do_not_lower_a_trains_results(rig, tmp_path):
    pedestal = np.full((1, 1, *TRAIN), 5000.0)
    pedestal[0, 0, 1] = np.nan
    hall = replaying(rig, np.full(TRAIN, 5000 + 5 * ADU_PER_PHOTON), pedestal=pedestal)
    hall.state_thresholds()
    run = science.record(hall, 1, "--keep", "hits")
    data = science.fetch(hall, run, tmp_path / "run")
    assert (run["measured_frames"], run["hits"], len(stored(data, 0, "cellId")[0])) == (3, 3, 4)
    assert result(data, "frames.known").tolist() == [[1, 0, 1, 1]]
    assert (result(data, "hitRate")[0], result(data, "intensity")[0]) == (1, 5 * SIDE * SIDE)


def test_values_that_are_cut_for_a_stage_are_not_called_unknown(rig, tmp_path):
    frames = np.full(TRAIN, 3000)
    frames[:, 10, :10] = 0x4000 | (14000 - 1784)
    constants = {"pedestal": planes(3000, 14000, 15000), "gain": planes(508, -17.84, -1.42)}
    hall = replaying(rig, frames, RADIAL, "jungfrau", **constants)
    run = science.record(hall, 10, "--processing", "photons")
    data = science.fetch(hall, run, tmp_path / "run")
    assert np.sum(np.array(stored(data, 0, "data")) == 100) == 400
    assert run["clipped"] == 0 and 0 < run["clipped_for_stages"] <= 400
    warnings = " ".join(run["warnings"])
    assert "Stages got" in warnings and "unknown" not in warnings


def test_the_radial_profile_leaves_out_each_frames_own_bad_pixels(rig, tmp_path):
    frames, mask = np.full(TRAIN, 3508), np.zeros((1, *TRAIN))
    mask[0, 2, 2, 32] = 1
    frames[1, 5, 32] = 0xFFFF  # An error word.
    constants = {"pedestal": planes(3000, 14000, 15000), "gain": planes(508, -17.84, -1.42)}
    hall = replaying(rig, frames, RADIAL, "jungfrau", mask=mask, **constants)
    data = science.fetch(hall, science.record(hall, 10), tmp_path / "run")
    assert np.nanmedian(result(data, "stages.radial.values"), 0) == pytest.approx(1)
