"""A detector whose true photons a test chooses. It writes the frames that a hall replays."""

import h5py
import numpy as np
import science

CHIP = 64
NOISE_ADU = 9.5


class Exposures:
    def __init__(
        self, rig, modules, frames, rows, cols, common_mode=3, gain_spread=0, ceiling=65535
    ):
        self.random = np.random.default_rng(5)
        self._rig, self._toml = rig, f"[processing]\nceiling_adu = {ceiling}"
        self._shape = (modules, frames, rows, cols)
        self._common_mode, self._ceiling = common_mode, ceiling
        pixels = (modules, 1, rows, cols)
        self._pedestal = self.random.normal(5200, 250, pixels)
        self._gain = science.ADU_PER_PHOTON * self.random.normal(1, gain_spread, pixels)
        self.hall = None

    def read_out(self, photons):
        """One train's uint16 (modules, frames, rows, cols)."""
        modules, frames, rows, cols = self._shape
        chips = (modules, frames, -(-rows // CHIP), -(-cols // CHIP))
        shifts = self.random.normal(0, self._common_mode, chips).repeat(CHIP, 2).repeat(CHIP, 3)
        adu = self._pedestal + self._gain * photons + shifts[..., :rows, :cols]
        adu += NOISE_ADU * self.random.standard_normal(self._shape, np.float32)
        return np.rint(adu).clip(0, self._ceiling).astype(np.uint16)

    def play(self, trains):
        """Starts the hall, or else its front-ends, on a replay of these trains' photons."""
        blocks = np.stack([self.read_out(photons) for photons in trains], axis=1)
        sizes = dict(zip(("modules", "frames", "rows", "cols"), self._shape, strict=True))
        frontends = [f"frontend-{module}" for module in range(sizes["modules"])]
        if self.hall:
            self.hall.cli("down", *frontends).ok()
        for module, frames in enumerate(blocks):
            with h5py.File(self._rig.folder / f"exposure{module}.h5", "w") as file:
                file["data"] = frames.reshape(-1, *self._shape[2:])
        if self.hall:
            self.hall.revive(*frontends)
        else:
            replay_file = f"{self._rig.folder}/exposure{{module}}.h5"
            self.hall = science.start(self._rig, self._toml, replay_file=replay_file, **sizes)
        return self.hall

    def calibrate_and_play(self, photons, dark_trains=16):
        science.record(self.play([0] * dark_trains), dark_trains, "--dark")
        return self.play([photons])
