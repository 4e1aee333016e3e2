"""An AGIPD's pixel is counted only in a stage that its thresholds are known to tell."""

import os

import gain_stages as stages
import numpy as np
import pytest
import science
from agipd_scenes import CELLS, MODULES, SIDE, STAGE, THRESHOLDS, TRAIN, Agipd, planes
from device_halls import trainline
from gain_stages import PEDESTALS

FIRST_SEED, END_SEED = map(int, os.environ.get("CONSTANTS_SEEDS", "0:2").split(":"))


def test_a_guessed_threshold_does_not_serve_imported_pedestals(rig):
    agipd = Agipd(rig)
    for stage in (0, 1):
        agipd.dark(stage)
        refusal = agipd.take(pedestal=planes(PEDESTALS["agipd"]))
        assert refusal.code == 2 and "/threshold" in refusal.err
    agipd.take(mask=np.zeros((MODULES, SIDE, SIDE))).ok()
    assert np.array_equal(agipd.known(), STAGE == 0)
    agipd.dark(2)
    agipd.take(pedestal=planes(PEDESTALS["agipd"])).ok()
    assert agipd.known().all() and agipd.can_count()
    parts = agipd.cli("constants", "show").one()["parts"]
    assert [(it["stage"], it["run"]) for it in parts if it["kind"] == "thresholds"] == [
        (0, 2),
        (1, 5),
    ]


def test_a_pixel_that_does_not_switch_is_masked_in_its_cell_until_it_does(rig):
    agipd = Agipd(rig)
    is_stuck = np.zeros(TRAIN, bool)
    is_stuck[0, :, 3, 4] = is_stuck[1, 1, :, 7] = True
    for stage in range(3):
        assert agipd.dark(stage, np.where(is_stuck, 0, stage))["in_use"]
    assert np.array_equal(agipd.known(), ~is_stuck)
    agipd.take(pedestal=planes(PEDESTALS["agipd"])).ok()
    assert np.array_equal(agipd.known(), ~is_stuck)
    for stage in (2, 1):
        agipd.dark(stage)
    assert agipd.known().all()


@pytest.mark.parametrize("signals", [(5000, 7000, 9000), (5000, 5200, 5420)])
def test_a_pixel_that_overshoots_in_the_dark_run_of_stage_1_counts_only_stage_0(rig, signals):
    agipd = Agipd(rig)
    agipd.signals = signals
    overshoots = np.zeros(TRAIN, bool)
    overshoots[0, :, :, 4] = True
    agipd.dark(0)
    assert agipd.dark(1, np.where(overshoots, 2, 1))["in_use"]
    assert np.array_equal(agipd.known(), STAGE == 0)
    assert agipd.dark(2)["in_use"]
    assert np.array_equal(agipd.known(), ~overshoots | (STAGE == 0))
    assert agipd.dark(1)["in_use"] and agipd.known().all()


def test_a_dark_run_that_was_not_held_in_its_stage_is_not_used(rig):
    agipd = Agipd(rig)
    for stage in (0, 2):
        agipd.dark(stage)
    unswitched = agipd.dark(1, held_in=0)
    assert not unswitched["in_use"] and "not held in it" in unswitched["why_unused"]
    agipd.cli("constants", "use", unswitched["dark_run"]).ok()
    assert "thresholds of cells 0-1" in agipd.cli("run", "start", "--processing", "photons").err
    assert not agipd.known().any()

    agipd.take(pedestal=planes(PEDESTALS["agipd"]), threshold=planes(THRESHOLDS)).ok()
    assert not agipd.dark(2, held_in=0)["in_use"]
    assert agipd.known().all()


def test_a_dark_run_of_stage_2_is_judged_by_stage_0_alone(rig):
    agipd = Agipd(rig)
    agipd.dark(0)
    assert "not held in it" in agipd.dark(2, held_in=0)["why_unused"]
    for stage in (1, 2):
        assert agipd.dark(stage)["in_use"]
    assert agipd.known().all()


def test_a_dark_run_that_renews_constants_has_no_calibrated_frames(rig):
    agipd = Agipd(rig)
    agipd.dark(0)
    agipd.cli("fetch", agipd.dark(1)["dark_run"], rig.folder / "dark").ok()
    run = trainline.open_run(rig.folder / "dark")
    with pytest.raises(ValueError, match="recorded without constants"):
        run.frames(run.trains[0], calibrated=True)


def test_later_stages_that_lie_close_cost_no_count_of_the_first(rig):
    agipd = Agipd(rig)
    agipd.signals = (5000, 7000, 7042)
    for stage in range(3):
        assert agipd.dark(stage)["in_use"]
    known = agipd.known()
    assert known[STAGE == 0].all() and known[STAGE != 0].mean() < 0.5
    agipd.signals = (5000, 7000, 7100)
    assert agipd.dark(2)["in_use"] and agipd.known().all() and agipd.can_count()


def test_a_dead_cell_is_masked_and_holds_up_nothing(rig):
    agipd = Agipd(rig)
    is_dead = np.zeros(TRAIN, bool)
    is_dead[1, 1] = True
    for stage in (0, 1, 2, 0):
        assert agipd.dark(stage, np.where(is_dead, 0, stage))["in_use"]
    assert np.array_equal(agipd.known(), ~is_dead) and agipd.can_count()


def test_an_impossible_imported_threshold_masks_its_pixel_in_its_cell(rig):
    agipd = Agipd(rig)
    threshold = planes(THRESHOLDS)[:, :, None].repeat(CELLS, 2).astype("f4")
    threshold[0, 0, 1, 2, :3] = np.nan, -1, 8500
    agipd.take(pedestal=planes(PEDESTALS["agipd"]), threshold=threshold).ok()
    assert np.argwhere(~agipd.known()).tolist() == [[0, 1, 2, col] for col in range(3)]


def test_imported_thresholds_leave_masked_what_was_measured_in_another_stage(rig):
    agipd = Agipd(rig)
    is_stuck = np.zeros(TRAIN, bool)
    is_stuck[0, :, :, 4] = is_stuck[1, 1] = True
    for stage in range(3):
        assert agipd.dark(stage, np.where(is_stuck, 0, stage))["in_use"]
    for _ in range(2):
        agipd.take(threshold=planes(THRESHOLDS)).ok()
        assert np.array_equal(agipd.known(), ~is_stuck)
    agipd.take(pedestal=planes(PEDESTALS["agipd"])).ok()
    assert agipd.known().all()


def test_imported_thresholds_follow_gain_signals_that_have_moved(rig):
    agipd = Agipd(rig)
    for stage in range(3):
        agipd.dark(stage)
    agipd.signals = np.add(agipd.signals, 2000)
    assert not agipd.dark(0)["in_use"]
    agipd.take(threshold=planes(np.add(THRESHOLDS, 2000))).ok()
    assert agipd.known().all()
    assert agipd.dark(0)["in_use"] and agipd.known().all()


def test_a_noisy_gain_signal_stays_masked_until_its_own_stage_is_measured_again(rig):
    agipd = Agipd(rig)
    falls_back = np.zeros(TRAIN, bool)
    falls_back[0, :, :, 4] = True
    agipd.dark_of(1, [agipd.frames(np.where(falls_back & (n < 2), 0, 1)) for n in range(8)])
    for stage in (0, 2):
        assert agipd.dark(stage)["in_use"]
    assert np.array_equal(agipd.known(), ~falls_back)
    assert agipd.dark(1)["in_use"] and agipd.known().all()


def test_a_dark_run_that_would_mask_most_pixels_or_a_sound_cell_is_not_used(rig):
    agipd = Agipd(rig)
    agipd.dark(0)
    late = [agipd.frames(1) for _ in range(20)]
    late[0][:, :, 1] = agipd.frames(0)[:, :, 1]
    assert "not held in it" in agipd.dark_of(1, late)["why_unused"]
    for stage in (1, 2):
        assert agipd.dark(stage)["in_use"]
    held_in = np.ones(TRAIN, int)
    held_in[1, 1] = 0
    assert "module 1 does not set stage 1 apart" in agipd.dark(1, held_in)["why_unused"]
    assert agipd.known().all()


def test_a_dark_run_that_spoils_an_imported_cell_is_used_only_if_that_is_masked(rig):
    agipd = Agipd(rig)
    agipd.take(pedestal=planes(PEDESTALS["agipd"]), threshold=planes(THRESHOLDS)).ok()
    is_dead = np.zeros(TRAIN, bool)
    is_dead[1, 1] = True
    assert not agipd.dark(1, np.where(is_dead, 0, 1))["in_use"]
    agipd.take(mask=is_dead.astype("u1")).ok()
    assert agipd.dark(1, np.where(is_dead, 0, 1))["in_use"]
    assert np.array_equal(agipd.known(), ~is_dead)


def test_light_in_the_first_dark_run_of_a_later_stage_is_noticed(rig):
    agipd = Agipd(rig)
    agipd.dark(0)
    light = np.zeros(TRAIN)
    light[0, 1] = 500
    lit = agipd.dark_of(1, [agipd.frames(1, agipd.random.poisson(light)) for _ in range(8)])
    assert not lit["in_use"] and "light fell" in lit["why_unused"]


def frame_reasons(agipd, keep):
    run = science.record(agipd.hall, 2, "--keep", keep, "--also-keep", 0)["run"]
    agipd.cli("fetch", run, folder := agipd.rig.folder / f"run{run}").ok()
    return science.result(science.RunDirectory(folder), "frames.reason")[-1].tolist()


@pytest.mark.parametrize("keep", ["spots", "hits"])
def test_a_frame_whose_pixels_the_constants_mask_is_not_called_blank(rig, keep):
    agipd, blank, no_constants = Agipd(rig), 1, 5
    agipd.cli("tune", "--lit", 0.7, "--hit", 1.3, "--spots", 16).ok()
    is_dead = np.zeros(TRAIN, bool)
    is_dead[1, 1, 4:] = True
    for stage in (0, 1):
        assert agipd.dark(stage, np.where(is_dead, 0, stage))["in_use"]
    stages.replay(rig, agipd.hall, agipd.frames(0))
    assert frame_reasons(agipd, keep) == [blank, no_constants]
    agipd.take(mask=np.stack([np.zeros((SIDE, SIDE)), np.ones((SIDE, SIDE))])).ok()
    assert frame_reasons(agipd, keep) == [blank, blank]


def test_a_spot_in_a_stage_without_constants_has_unknown_photons(rig):
    agipd = Agipd(rig)
    agipd.cli("tune", "--spots", 16).ok()
    agipd.dark(0)
    stage, photons = np.zeros(TRAIN, int), np.zeros(TRAIN)
    stage[..., 4:6, 4:6] = stage[..., 4:6, 16:18] = 1
    photons[..., 4:6, 4:6], photons[..., 16:18, 4:6] = 300, 40
    frames = agipd.frames(stage, photons)
    frames[:, :, 0, 4:6, 16:18] = 16383
    stages.replay(rig, agipd.hall, frames)
    run = science.record(agipd.hall, 1, "--keep", "spots", "--also-keep", 100)["run"]
    agipd.cli("fetch", run, rig.folder / "out").ok()
    data = science.RunDirectory(rig.folder / "out")
    spots = data.auxiliary["KEEP/HLS_DET_AGIPD1M-1/DET/0CH0:xtdf"]
    np.testing.assert_array_equal(spots["spots.photons"].ndarray(), [np.nan, 4 * 65534, 160] * 2)


class Model:
    """One module, by docs/guide/gain-stages.md."""

    def __init__(self):
        self.pedestals, self.levels, self.is_imported = set(), set(), False

    def has_threshold(self, below):
        return self.is_imported or {below, below + 1} <= self.levels

    def counts(self, stage):
        """Stage 0 masks the others if it is not counted."""
        is_told = stage == 0 or (self.has_threshold(0) and self.has_threshold(1))
        return {0, stage} <= self.pedestals and is_told

    def can_tell_a_wrong(self, stage):
        """Whether a dark run of the stage before or after would be noticed."""
        return self.is_imported or (stage - 1 if stage else 1) in self.levels


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_counts_are_the_models_in_any_order(rig, seed):
    random, agipd = np.random.default_rng(seed), Agipd(rig)
    models = [Model() for _ in range(MODULES)]
    for _ in range(8):
        step, stage = random.choice(["dark", "dark", "wrong", "import"]), int(random.integers(3))
        print(step, stage)
        if step == "import":
            module, with_thresholds = random.integers(MODULES), random.integers(2)
            pedestal = np.where(np.arange(3) <= stage, PEDESTALS["agipd"], np.nan)
            more = {"threshold": planes(THRESHOLDS, 1)} if with_thresholds else {}
            answer = agipd.take("--module", module, pedestal=planes(pedestal, 1), **more)
            model = models[module]
            if with_thresholds:
                model.is_imported, model.levels = True, set()
            assert (answer.code == 0) == (model.has_threshold(0) and model.has_threshold(1))
            if answer.code == 0:
                model.pedestals |= set(range(stage + 1))
        elif step == "wrong" and any(it.can_tell_a_wrong(stage) for it in models):
            assert not agipd.dark(stage, stage - 1 if stage else 1)["in_use"]
        else:
            assert agipd.dark(stage)["in_use"]
            for model in models:
                model.pedestals.add(stage)
                model.levels.add(stage)
        if any(0 in it.pedestals for it in models):
            due = np.array([[it.counts(stage) for stage in range(3)] for it in models])
            assert np.array_equal(agipd.known(), np.stack([it[STAGE[0]] for it in due]))
            assert agipd.can_count() == due.all()
