"""Open bugs: the synthetic detector's defaults decide for a real one what cannot be undone."""

import numpy as np
import pytest
import science
from gain_stages import write
from udp_scenes import beam

# Only `pytest.fail` counts, so that a hall that does not come up is a real failure.
still_open = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a default stands in for the key"
)
STATED = {"adu_per_photon": 66, "ceiling_adu": 16383}


def calibrated_hall(rig, without, toml=""):
    dark = np.random.default_rng(1).normal(5000, 9, (16, 64, 64)).astype("u2")
    stated = "".join(f"{key} = {value}\n" for key, value in STATED.items() if key != without)
    hall = science.start(
        rig,
        f"{toml}[processing]\n{stated}",
        replay_file=str(write(rig.folder / "dark.h5", data=dark)),
        detector_keys={} if without == "gain_stages" else {"gain_stages": "none"},
        modules=1,
        frames=2,
        rows=64,
        cols=64,
    )
    science.record(hall, 8, "--dark")
    return hall


@still_open
@pytest.mark.parametrize(
    ("key", "options"),
    [
        ("gain_stages", ("--processing", "photons")),
        ("adu_per_photon", ("--processing", "photons")),
        ("ceiling_adu", ("--processing", "photons")),
        ("tune", ("--keep", "hits")),
    ],
)
def test_a_lossy_run_is_refused_until_the_key_is_stated(rig, key, options):
    answer = calibrated_hall(rig, key).cli("run", "start", "--trains", 1, "--wait", *options)
    if answer.code == 0:
        pytest.fail("the run was recorded")
    assert answer.code == 3 and key in answer.err


@still_open
def test_no_master_file_is_written_until_the_orientation_is_stated(rig, tmp_path):
    hall = calibrated_hall(rig, "orientation", beam(1.0))
    report = hall.cli("fetch", science.record(hall, 1)["run"], tmp_path / "run").one()
    if report["crystallography"]:
        pytest.fail("the files were written")
    assert "orientation" in " ".join(report["notes"])
