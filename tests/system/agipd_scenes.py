"""A small replayed AGIPD that can be held in each gain stage."""

import gain_stages as stages
import numpy as np
import science
from device_halls import trainline
from gain_stages import GAIN_SIGNALS, NOMINAL, PEDESTALS, UNKNOWN, write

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
        return self.dark_of(
            stage, [self.frames(stage if held_in is None else held_in) for _ in range(8)]
        )

    def dark_of(self, stage, trains):
        stages.replay(self.rig, self.hall, np.concatenate(trains, 1))
        return science.record(self.hall, len(trains), "--dark", "--gain-stage", stage)["constants"]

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
