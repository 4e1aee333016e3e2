"""Known issues of constants. The README lists them."""

import pytest
import science
from exposures import Exposures
from udp_scenes import SIDE


@pytest.mark.xfail(reason="a large shift of a bright chip is taken for light")
def test_mean_counts_are_right_under_a_large_common_mode(rig, tmp_path):
    exposures = Exposures(rig, 1, 8, SIDE, SIDE, common_mode=40, gain_spread=0)
    photons = exposures.random.poisson(7, (1, 8, SIDE, SIDE))
    hall = exposures.calibrate_and_play(photons)
    data = science.fetch(hall, science.record(hall, 1, "--processing", "photons"), tmp_path / "out")
    good = science.constants_in(tmp_path / "out", "mask")[0] == 0
    counts = science.stored(data, 0, "data")[0]
    assert counts[:, good].mean(1) == pytest.approx(photons[0][:, good].mean(1), rel=0.01)
