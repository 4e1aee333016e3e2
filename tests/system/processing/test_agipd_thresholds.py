"""An AGIPD's pixel is counted only in a stage that its thresholds are known to tell."""

import os

import gain_stages as stages
import numpy as np
import pytest
import science
from device_halls import trainline
from gain_stages import GAIN_SIGNALS, NOMINAL, PEDESTALS, UNKNOWN, write

FIRST_SEED, END_SEED = map(int, os.environ.get("CONSTANTS_SEEDS", "0:2").split(":"))
MODULES, CELLS, SIDE = 2, 2, 24
TRAIN = (MODULES, CELLS, SIDE, SIDE)
THRESHOLDS = (6000, 8000)
STAGE = np.broadcast_to(np.arange(SIDE)[:, None] % 3, TRAIN)
PHOTONS = np.array([5, 300, 3000])


def planes(values, modules=MODULES):
    return np.broadcast_to(np.reshape(values, (-1, 1, 1)), (modules, len(values), SIDE, SIDE))


class Agipd:
    def __init__(self, rig):
        self.rig, self.random = rig, np.random.default_rng(5)
        self.signals = GAIN_SIGNALS
        toml = "[processing]\ncommon_mode = false\nadu_per_photon = 66"
        self.hall = stages.start(rig, "agipd", self.frames(0), CELLS, toml)
        self.cli = self.hall.cli

    def frames(self, stage, photons=0):
        stage = np.broadcast_to(stage, TRAIN)
        adc = np.take(PEDESTALS["agipd"], stage) + photons * NOMINAL["agipd"][stage]
        signal = np.take(self.signals, stage) + self.random.integers(-15, 16, TRAIN)
        return np.rint(np.stack([adc, signal], 2)).astype("u2")

    def dark(self, stage, held_in=None):
        trains = [self.frames(stage if held_in is None else held_in) for _ in range(8)]
        stages.replay(self.rig, self.hall, np.concatenate(trains, 1))
        return science.record(self.hall, 8, "--dark", "--gain-stage", stage)["constants"]

    def take(self, *options, **datasets):
        return self.cli(
            "constants", "import", *options, write(self.rig.folder / "c.h5", **datasets)
        )

    def light(self):
        stages.replay(self.rig, self.hall, self.frames(STAGE, PHOTONS[STAGE]))

    def can_count(self):
        answer = self.cli("run", "start", "--trains", 1, "--wait", "--processing", "photons")
        assert answer.code in (0, 3), answer.text
        return answer.code == 0

    def known(self):
        """Which pixels of a lit train have a count. Each count must be the true one."""
        self.light()
        run = science.record(self.hall, 1)
        folder = self.rig.folder / f"run{run['run']}"
        self.cli("fetch", run["run"], folder, "--as", "photons").ok()
        counts = trainline.open_run(folder).frames(run["first_train"]).swapaxes(0, 1)
        is_known = counts != UNKNOWN
        assert np.abs(counts - PHOTONS[STAGE])[is_known].max(initial=0) <= 1
        return is_known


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
