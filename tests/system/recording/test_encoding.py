"""Front-ends send frames as they are stored, which is as small as the frames allow."""

import expect
import pytest

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def hall_showing(rig, scene):
    size = {"modules": 2, "frames": 16, "rows": 64, "cols": 64}
    return rig.start(rig.spec(synthetic=True, extra_toml=f'scene = "{scene}"', **size), dark=False)


def await_offsets(hall, dark):
    wait_for("the offsets", lambda: hall.cli.status()["frontend-0"].get("dark_run") == dark.run)


def ratio_sent(hall, *options):
    before = hall.cli.status()["frontend-0"]
    expect.flawless(hall, hall.record("--trains", 8, *options))
    after = hall.cli.status()["frontend-0"]
    trains, packed = (after[key] - before[key] for key in ("trains_read", "packed_bytes"))
    return trains * hall.spec.shape.fragment_bytes / packed


@pytest.mark.parametrize(("scene", "ratio"), [("sparse", 2.3), ("bright", 1.24), ("noise", 0.999)])
def test_each_scene_shrinks_as_stated_and_is_stored_bit_for_bit(rig, scene, ratio):
    hall = hall_showing(rig, scene)
    await_offsets(hall, hall.take_dark(trains=12))
    assert ratio_sent(hall) == pytest.approx(ratio, rel=0.1 if scene == "sparse" else 0.02)


def test_a_restarted_front_end_fetches_its_constants_again(rig):
    hall = hall_showing(rig, "sparse")
    dark = hall.take_dark(trains=12)
    faults.kill(hall, "frontend-0")
    hall.revive("frontend-0")
    await_offsets(hall, dark)
    assert ratio_sent(hall) > 2.1
    assert hall.cli.status()["frontend-0"]["unjudged_trains"] == 0
