"""What docs/guide/gain-stages.md says becomes of a detector's constants, in plain NumPy.

All pixels of a JUNGFRAU's module are alike, but for the mask. Its arrays are (modules, modes,
stages, cells).
"""

import copy

import numpy as np

MODULES, CELLS = 2, 4
NOMINAL_PER_KEV = np.array([41, -1.439, -0.1145])
KEV_ANGSTROM = 12.3984


class Constants:
    def __init__(self):
        size = (MODULES, 2, 3, CELLS)
        self.pedestal, self.gain = np.full(size, np.nan), np.full(size, np.nan)
        self.gain[:, 0] = NOMINAL_PER_KEV[:, None]
        self.imported_at = np.zeros((MODULES, 2))  # The wavelength, or 0 for gains in ADU a keV.
        self.masked_strip = [None] * MODULES
        self.sources = {}  # The run that each part has come from.

    def set_pedestals(self, run, modules, mode, stage, by_cell):
        for module in modules:
            for cell, adu in by_cell.items():
                self.pedestal[module, mode, stage, cell] = adu
                self.sources["pedestal", module, mode, stage, cell] = run

    def set_gains(self, run, modules, mode, by_stage, wavelength):
        for module in modules:
            self.gain[module, mode] = by_stage[:, None]
            self.imported_at[module, mode] = wavelength
            self.sources["gain", module, mode] = run

    def set_mask(self, run, modules, strip):
        for module in modules:
            self.masked_strip[module] = strip
            self.sources["mask", module] = run

    def fits(self, wavelength):
        return np.isin(self.imported_at, (0, wavelength)).all()

    def photons(self, adu_by_stage, mode, cells, wavelength):
        """(modules, stages, frames), with NaN where constants are missing."""
        energy = np.where(self.imported_at[:, mode] == 0, KEV_ANGSTROM / wavelength, 1)
        gain = self.gain[:, mode] * energy[:, None, None]
        photons = ((adu_by_stage[:, None] - self.pedestal[:, mode]) / gain)[:, :, cells]
        return np.where(np.isnan(photons[:, :1]), np.nan, photons)


class History:
    """The constants of every dark run and import that has not been deleted."""

    def __init__(self):
        self.by_run = {}
        self._choices = []  # Each is the run, and the newest run when it was chosen.

    def is_usable(self, run):
        return run in self.by_run and set(self.by_run[run].sources.values()) <= set(self.by_run)

    @property
    def in_use(self):
        valid = [it for it in self._choices if self.is_usable(it[0])]
        chosen, over = valid[-1] if valid else (None, 0)
        return max((it for it in self.by_run if it > over and self.is_usable(it)), default=chosen)

    def renew(self, run):
        self.by_run[run] = copy.deepcopy(self.by_run.get(self.in_use) or Constants())
        return self.by_run[run]

    def use(self, run):
        """This and `delete` say whether it is allowed."""
        if self.is_usable(run):
            self._choices.append((run, max(self.by_run)))
        return self.is_usable(run)

    def delete(self, run):
        heir = self.in_use
        if heir not in (None, run) and run in self.by_run[heir].sources.values():
            return False
        del self.by_run[run]
        return True


class AgipdPixels:
    """Which of an AGIPD's pixels are counted, when some misbehave in dark runs of later stages."""

    def __init__(self, size):
        self.faults = np.zeros((3, *size), bool)  # In each stage's last dark run.
        self.pedestals = {}  # By stage, whether they were imported.
        self.levels = set()  # The stages with a dark run since thresholds were imported.
        self.has_imported_thresholds = False

    def has_threshold(self, below):
        return self.has_imported_thresholds or {below, below + 1} <= self.levels

    def take_dark(self, stage, faults):
        self.faults[stage], self.pedestals[stage] = faults, False
        self.levels.add(stage)

    def import_thresholds(self):
        self.has_imported_thresholds, self.levels = True, set()

    def import_pedestals(self):
        """Says whether it is allowed."""
        if is_allowed := self.has_threshold(0) and self.has_threshold(1):
            self.pedestals = dict.fromkeys(range(3), True)
        return is_allowed

    def counted(self, stage):
        """A fault matters while a pedestal or a threshold may rest on its dark run."""
        matters = [it in self.levels or not self.pedestals.get(it) for it in range(3)]
        first = ~(self.faults[1] & matters[1] & self.has_threshold(0)) & (0 in self.pedestals)
        if stage == 0:
            return first
        is_told = self.has_threshold(0) and self.has_threshold(1) and stage in self.pedestals
        return first & is_told & ~(self.faults[2] & matters[2])
