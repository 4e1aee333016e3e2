"""Known issues of constants. The README lists them."""

import numpy as np
import pytest
import science
from exposures import Exposures
from gain_stages import write
from udp_scenes import SIDE, Scenes, level, planes

PEDESTAL, GAIN = planes(3000, 14000, 15000), planes(508, -17.8, -1.42)


@pytest.mark.xfail(reason="the default gain stands in for a photon's unknown energy", strict=True)
def test_fetch_counts_no_photons_of_an_unknown_energy(rig, tmp_path):
    detector = Scenes(rig, level(4000))
    detector.take(pedestal=PEDESTAL)
    run = detector.record()
    assert detector.hall.cli("fetch", run["run"], tmp_path / "out", "--as", "photons").code == 2


@pytest.mark.xfail(reason="a deletion looks only at the constants in use")
def test_a_deleted_import_does_not_come_back_with_a_later_dark_run(rig, tmp_path):
    hall = science.start(rig, dark=True, modules=1, frames=1, rows=SIDE, cols=SIDE)
    hall.cli("constants", "import", write(tmp_path / "mask.h5", mask=np.eye(SIDE)[None])).ok()
    hall.take_dark()
    hall.cli("constants", "use", 1).ok()
    deleted = [hall.cli("run", "delete", run, "--yes").code == 0 for run in (2, 1)]
    parts = hall.cli("constants", "show").one()["parts"]
    assert not (deleted[0] and any(part["kind"] == "mask" for part in parts))


@pytest.mark.xfail(reason="a large shift of a bright chip is taken for light")
def test_mean_counts_are_right_under_a_large_common_mode(rig, tmp_path):
    exposures = Exposures(rig, 1, 8, SIDE, SIDE, common_mode=40, gain_spread=0)
    photons = exposures.random.poisson(7, (1, 8, SIDE, SIDE))
    hall = exposures.calibrate_and_play(photons)
    data = science.fetch(hall, science.record(hall, 1, "--processing", "photons"), tmp_path / "out")
    good = science.constants_in(tmp_path / "out", "mask")[0] == 0
    counts = science.stored(data, 0, "data")[0]
    assert counts[:, good].mean(1) == pytest.approx(photons[0][:, good].mean(1), rel=0.01)
