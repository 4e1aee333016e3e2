"""Imports, dark runs and deletions give what the manual says, in any order."""

import gain_stages as stages
import numpy as np
import science
from gain_stages import write
from udp_scenes import SIDE, planes

from trainline_check.rig.waiting import wait_for


def calibrated_hall(rig):
    return science.start(rig, dark=True, modules=1, frames=4, rows=SIDE, cols=SIDE)


def take(hall, file, **datasets):
    return hall.cli("constants", "import", write(file, **datasets))


def test_a_raw_run_is_measured_with_the_constants_that_it_began_with(rig, tmp_path):
    hall = calibrated_hall(rig)
    run = hall.cli("run", "start", "--processing", "raw").one()
    take(hall, tmp_path / "mask.h5", mask=np.eye(SIDE)[None]).ok()

    def saved():
        return hall.cli("run", "show", run["run"]).one()["complete"]

    before = saved()
    wait_for("later trains", lambda: saved() > before + 10)
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", run["run"])
    assert set(science.result(science.fetch(hall, run, tmp_path / "out"), "darkRun")) - {0} == {1}


def test_an_import_is_not_deleted_while_it_would_stay_in_use(rig, tmp_path):
    hall = calibrated_hall(rig)
    wrong = take(hall, tmp_path / "mask.h5", mask=np.eye(SIDE)[None]).one()["dark_run"]
    hall.take_dark()
    refusal = hall.cli("run", "delete", wrong, "--yes")
    assert refusal.code == 3 and f"delete run {wrong + 1}" in refusal.err
    for run in (wrong + 1, wrong):
        hall.cli("run", "delete", run, "--yes").ok()
    assert hall.cli("constants", "show").one()["dark_run"] == 1


def test_impossible_pedestals_of_a_detector_with_one_gain_are_refused(rig, tmp_path):
    hall = calibrated_hall(rig)
    for adu in (0, -5000, 100_000):
        refusal = take(hall, tmp_path / "c.h5", pedestal=planes(adu))
        assert refusal.code == 2 and "pedestals" in refusal.err
    take(hall, tmp_path / "c.h5", pedestal=planes(40_000)).ok()


def test_misnamed_thresholds_are_refused(rig, tmp_path):
    detector = stages.Detector("agipd", 1, 1, SIDE, SIDE)
    hall = stages.start(rig, "agipd", detector.read_out(0), 1)
    take(hall, tmp_path / "c.h5", **detector.constants()).ok()
    refusal = take(
        hall, tmp_path / "c.h5", pedestal=detector.pedestal, thresholds=detector.threshold
    )
    assert refusal.code == 2 and "/thresholds" in refusal.err


def test_a_raw_run_masks_a_pixel_that_is_stuck_at_the_ceiling(rig, tmp_path):
    frames = np.rint(np.random.default_rng(1).normal(5000, 9, (1, 44, SIDE, SIDE))).astype("u2")
    frames[..., 5, 5] = 16383
    hall = stages.start(rig, "none", frames, 4)
    science.record(hall, 11, "--dark")
    run = science.record(hall, 3, "--processing", "raw")
    masks = np.concatenate(science.stored(science.fetch(hall, run, tmp_path / "out"), 0, "mask"))
    assert masks[:, 5, 5].all()


def test_the_masks_of_one_import_all_hold(rig, tmp_path):
    hall = calibrated_hall(rig)
    always, by_cell = np.zeros((1, SIDE, SIDE)), np.zeros((1, 4, SIDE, SIDE))
    always[0, 1] = by_cell[0, 2, :, 3] = 1
    files = write(tmp_path / "a.h5", mask=always), write(tmp_path / "b.h5", pixel_mask=by_cell)
    for number, order in enumerate((files, files[::-1])):
        hall.cli("constants", "import", *order).ok()
        run = science.record(hall, 1, "--processing", "photons")
        (mask,) = science.stored(science.fetch(hall, run, tmp_path / str(number)), 0, "mask")
        assert mask[:, 1].all() and mask[2, :, 3].all() and not mask[1, :, 3].all()
