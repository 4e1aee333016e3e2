"""Imports, dark runs, choices and deletions in any order give the counts that the manual says."""

import os

import gain_stages
import numpy as np
import pytest
from agipd_scenes import STAGE, THRESHOLDS, TRAIN, Agipd, planes
from constants_model import CELLS, KEV_ANGSTROM, MODULES, NOMINAL_PER_KEV, AgipdPixels, History
from device_halls import trainline
from gain_stages import UNKNOWN
from udp_scenes import FORCED, SIDE, STAGE_BITS, Scenes, beam, level

from trainline_check.rig.waiting import wait_for

FIRST_SEED, END_SEED = map(int, os.environ.get("CONSTANTS_SEEDS", "0:4").split(":"))
STEPS = 10
PEDESTALS = np.array([3000, 13000, 14000])
STRIP = 16  # Of rows for each stage, and of columns for a mask.
STAGE_OF_ROW = np.minimum(np.arange(SIDE) // STRIP, 2)


class Trial:
    def __init__(self, rig, seed):
        self.random, self.model, self.wavelength = np.random.default_rng(seed), History(), 1.0
        self.detector = Scenes(rig, level(3000), (0, 1), beam(1.0), MODULES, 25, buffer_s=20)
        self.cli, self.folder, self.mode = self.detector.hall.cli, rig.folder, 0

    def start(self, *options):
        """A start is rightly refused while the sender stalls, so that is waited out."""

        def answer():
            result = self.cli("run", "start", *options)
            return None if result.code != 0 and "train IDs" in result.text else [result]

        (result,) = wait_for("an answer", answer)
        if result.code == 0:
            self.cli("run", "wait", result.one()["run"])
        return result

    def pedestals(self, stage, cells):
        return {cell: PEDESTALS[stage] + self.random.integers(1500) for cell in cells}

    def take_dark(self):
        stage = self.random.integers(3)
        by_cell = self.pedestals(stage, self.detector.cells)
        self.detector.show(level(by_cell.get, stage, FORCED[stage] | self.mode))
        run = self.start("--dark", "--trains", 16).one()["run"]
        self.detector.show(level(3000))
        self.model.renew(run).set_pedestals(run, range(MODULES), self.mode, stage, by_cell)

    def take_import(self, kinds=None, modules=None):
        kinds = kinds or self.random.choice(["pedestal", "gain", "mask"], 2)
        modules = modules or [[0], [1], [0, 1]][self.random.integers(3)]
        pedestals = [self.pedestals(stage, range(CELLS)) for stage in range(3)]
        wavelength = self.random.choice([0, self.wavelength])
        gains = NOMINAL_PER_KEV * self.random.uniform(0.8, 1.2, 3) * [1 + 1.4 * self.mode, 1, 1]
        gains *= KEV_ANGSTROM / wavelength if wavelength else 1
        strip = self.random.integers(SIDE // STRIP)
        values = {
            "pedestal": np.array([list(it.values()) for it in pedestals], float)[..., None, None],
            "gain": gains[:, None, None],
            "mask": (np.arange(SIDE) // STRIP == strip)[None].astype("u1"),
        }
        datasets = {
            it: np.broadcast_to(values[it], (len(modules), *values[it].shape[:-2], SIDE, SIDE))
            for it in map(str, kinds)
        }
        options = ["--module", modules[0]] if len(modules) == 1 else []
        if "gain" in kinds:
            options += ["--gain-unit", "photon" if wavelength else "kev"]
        if self.mode and set(kinds) != {"mask"}:
            options += ["--high-gain"]
        run = self.detector.take(*options, **datasets)["dark_run"]
        constants = self.model.renew(run)
        if "pedestal" in kinds:
            for stage, by_cell in enumerate(pedestals):
                constants.set_pedestals(run, modules, self.mode, stage, by_cell)
        if "gain" in kinds:
            constants.set_gains(run, modules, self.mode, gains, wavelength)
        if "mask" in kinds:
            constants.set_mask(run, modules, strip)

    def use(self):
        run = self.random.choice(list(self.model.by_run))
        assert (self.cli("constants", "use", run).code == 0) == self.model.use(run)

    def delete(self):
        run = self.random.choice(list(self.model.by_run))
        assert (self.cli("run", "delete", run, "--yes").code == 0) == self.model.delete(run)

    def change_cells(self):
        self.detector.cells = tuple(self.random.choice(CELLS, 2, replace=False).tolist())

    def change_mode(self):
        self.mode = 1 - self.mode

    def change_wavelength(self):
        before, self.wavelength = self.wavelength, 2.5 - self.wavelength
        config = self.cli.config
        config.write_text(config.read_text().replace(beam(before), beam(self.wavelength)))

    def check_counts(self):
        adu = PEDESTALS + self.random.integers(3000, 5000, 3) * [1, -1, -1]
        words = np.repeat((adu | STAGE_BITS)[STAGE_OF_ROW], SIDE).astype("<u2")
        self.detector.show(lambda _train, _cell, mode=self.mode: (words, mode))
        constants = self.model.by_run[self.model.in_use]
        photons = constants.photons(adu, self.mode, self.detector.cells, self.wavelength)
        fits = constants.fits(self.wavelength)

        counted = self.start("--trains", 3, "--processing", "photons")
        assert (counted.code == 0) == (fits and not np.isnan(photons).any()), counted.text
        if counted.code == 0:
            compare(self.read(counted), photons, constants, rounding=0.5)
        plain = self.start("--trains", 3)
        if not fits or plain.one()["dark_run"] is None:
            assert not fits or np.isnan(constants.pedestal[:, :, 0]).all()
            with pytest.raises(ValueError, match="cannot be calibrated"):
                self.read(plain, calibrated=True)
        elif self.random.integers(2):
            compare(self.read(plain, calibrated=True), photons, constants, rounding=0)
        else:
            compare(self.read(plain, "--as", "photons"), photons, constants, rounding=0.5)

    def read(self, started, *options, calibrated=False):
        """(frames, modules, rows, cols) of a complete train."""
        run = started.one()["run"]
        self.cli("fetch", run, folder := self.folder / f"run{run}", *options).ok()
        rows = self.cli("ledger", run).lines()
        train = max(it["train_id"] for it in rows if not it["missing_modules"])
        frames = trainline.open_run(folder).frames(train, calibrated=calibrated)
        return frames if calibrated else np.where(frames == UNKNOWN, np.nan, frames)


def compare(frames, photons, constants, rounding):
    """A dark run's noise masks a few pixels, and moves a block's pedestal by under 1 ADU."""
    for module, stage, frame, strip in np.ndindex(*photons.shape, SIDE // STRIP):
        block = frames[frame, module, stage == STAGE_OF_ROW, strip * STRIP : (strip + 1) * STRIP]
        found = np.nan if np.isnan(block).all() else np.nanmedian(block)
        due = np.nan if strip == constants.masked_strip[module] else photons[module, stage, frame]
        within = rounding + 0.2 / abs(NOMINAL_PER_KEV[stage])
        assert found == pytest.approx(due, abs=within, nan_ok=True), (module, stage, frame, strip)


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_counts_are_the_models_whatever_is_done_to_the_constants(rig, seed):
    trial = Trial(rig, seed)
    steps = [trial.take_dark, trial.take_import, trial.delete] * 2
    steps += [trial.use, trial.change_cells, trial.change_mode, trial.change_wavelength]
    if seed % 2 == 0:
        for trial.mode in (1, 0):
            trial.take_import(["pedestal", "gain"], [0, 1])
    for number in range(1, STEPS + 1):
        step = trial.random.choice(steps if trial.model.by_run else steps[:2])
        print(number, step.__name__)
        step()
        shown = trial.cli("constants", "show")
        assert (shown.one()["dark_run"] if shown.code == 0 else None) == trial.model.in_use, (
            shown.text
        )
        if trial.model.in_use is not None and number % 5 == 0:
            trial.check_counts()


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_an_agipd_masks_the_models_pixels_whatever_the_order(rig, seed):
    random, agipd, model = np.random.default_rng(seed), Agipd(rig), AgipdPixels(TRAIN)
    steps = ["0", "1", "2", "threshold", "pedestal"]
    for step in random.permutation([*steps, *random.choice(steps, 3)]):
        print(step)
        if step == "threshold":
            agipd.take(threshold=planes(THRESHOLDS)).ok()
            model.import_thresholds()
        elif step == "pedestal":
            answer = agipd.take(pedestal=planes(gain_stages.PEDESTALS["agipd"]))
            assert (answer.code == 0) == model.import_pedestals(), answer.text
        else:
            # A few pixels spend the first two trains, or all eight, in the stage below.
            stage = int(step)
            late_by = random.choice([0, 2, 8], TRAIN) * (stage != 0)
            late_by[..., 2:] = 0
            trains = [agipd.frames(stage - (train < late_by)) for train in range(8)]
            assert agipd.dark_of(stage, trains)["in_use"]
            model.take_dark(stage, late_by != 0)
        if 0 in model.pedestals:
            due = np.choose(STAGE, [model.counted(stage) for stage in range(3)])
            assert np.array_equal(agipd.known(), due)
