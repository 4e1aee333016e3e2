"""Compares estimators of a chip's common mode (journal/common-mode.md). Run it from the root.

`peaks` is the one in use, compiled from src/. The others are the candidates that lost.
"""

import ctypes
import os
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Estimator = Callable[[Array], Any]

PHOTON, NOISE, PIXELS, CHIPS = 66, 9.5, 4096, 600
FLUXES = [0.01, 0.1, 0.5, 1, 2, 5, 7, 10, 20, 50]
BINDING = """
#include "processing/calibration/common_mode.h"
extern "C" int estimate(const short* values, double photon) {
  return trainline::common_mode_of(trainline::SimdPath::portable, {values, 64, 64, 64}, photon);
}
"""


def compile_peaks() -> Estimator:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "binding.cpp").write_text(BINDING)
        sources = [f"src/recording/processing/{name}.cpp" for name in ("common_mode", "chip_sums")]
        flags = ["-std=c++20", "-O2", "-shared", "-fPIC", "-Isrc/basics", "-Isrc/recording"]
        subprocess.run(
            ["g++", *flags, *sources, f"{folder}/binding.cpp", "-o", f"{folder}/it.so"], check=True
        )
        library = ctypes.CDLL(f"{folder}/it.so")

    def peaks(chip: Array) -> Any:
        values = np.ascontiguousarray(chip.clip(-32768, 32767), np.int16)
        return library.estimate(ctypes.c_void_p(values.ctypes.data), ctypes.c_double(PHOTON))

    return peaks


def unlit_median(chip: Array) -> Any:
    """The median of the pixels under half a photon, if a tenth of them are."""
    unlit = chip[np.abs(chip) < PHOTON / 2]
    return np.median(unlit) if unlit.size >= PIXELS / 10 else 0


def unlit_mean(chip: Array) -> Any:
    """The same window, moved to its mean three times, if it has 20 pixels."""
    level = 0
    for _ in range(3):
        unlit = chip[np.abs(chip - level) < PHOTON / 2]
        level = unlit.mean() if unlit.size >= 20 else 0
    return level


def phase_only(chip: Array) -> Any:
    """The position of the peaks, taking the one nearest to zero as the one without photons."""
    dim = chip[np.abs(chip) < 16 * PHOTON]
    turns = np.exp(2j * np.pi * dim / PHOTON).sum()
    return np.angle(turns) / (2 * np.pi) * PHOTON if abs(turns) ** 2 > 14 * dim.size else 0


ESTIMATORS: dict[str, Estimator] = {
    "none": lambda chip: 0,
    "median": np.median,
    "low quantile": lambda chip: np.quantile(chip, 0.05) + 1.645 * NOISE,
    "unlit median": unlit_median,
    "unlit mean": unlit_mean,
    "phase only": phase_only,
    "peaks": compile_peaks(),
}


def trial(
    flux: float, common_mode: float, gain_spread: float, dark_trains: int = 32
) -> tuple[Array, Array, Array]:
    random = np.random.default_rng(1)
    photons = random.poisson(flux, (CHIPS, PIXELS))
    shifts = random.normal(0, common_mode, (CHIPS, 1))
    dark = random.normal(0, np.hypot(NOISE, 3), (dark_trains, 16 * PIXELS))
    offsets = random.choice(np.median(dark, axis=0), photons.shape)
    adu = photons * PHOTON * random.normal(1, gain_spread, photons.shape) + shifts - offsets
    return photons, shifts, np.rint(adu + random.normal(0, NOISE, photons.shape))


def errors(estimate: Estimator, photons: Array, shifts: Any, adu: Array) -> tuple[float, float]:
    """Of the mean count in percent, and of the common mode as an RMS in ADU."""
    levels = np.rint([[estimate(chip)] for chip in adu])
    counts = np.rint((adu - levels) / PHOTON).clip(0)
    return 100 * (counts.mean() / photons.mean() - 1), np.sqrt(np.mean((levels - shifts) ** 2))


def main() -> None:
    for common_mode, gain_spread in [(3, 0.05), (20, 0.05), (20, 0), (50, 0.05)]:
        print(f"\nCommon mode {common_mode} ADU, gain spread {gain_spread:.0%}\n")
        print("| Photons a pixel |", " | ".join(map(str, FLUXES)), "|")
        print("|---" * (len(FLUXES) + 1) + "|")
        trials = [trial(flux, common_mode, gain_spread) for flux in FLUXES]
        for name, estimate in ESTIMATORS.items():
            cells = ["{:+.1f} ({:.0f})".format(*errors(estimate, *it)) for it in trials]
            print(f"| {name} |", " | ".join(cells), "|")

    print("\nExcess counts a pixel at 0.01 photons, by the dark run's length")
    for trains in (4, 8, 12, 16, 32):
        excess = errors(ESTIMATORS["peaks"], *trial(0.01, 3, 0.05, trains))[0] / 100 * 0.01
        print(f"{trains}: {excess:.5f}")

    with h5py.File(Path(os.environ["TRAINLINE_MEASURED"], "jungfrau.h5")) as file:
        adu = np.rint(file["photons"][:].clip(-400, 400) * PHOTON)
    chips = adu.reshape(4, 8, 64, 16, 64).swapaxes(2, 3).reshape(-1, PIXELS)
    print("\nMeasured JUNGFRAU frames, against plain rounding")
    for name, estimate in ESTIMATORS.items():
        change, rms = errors(estimate, np.rint(chips / PHOTON).clip(0), 0, chips)
        print(f"{name}: {change:+.2f}%, subtracting {rms / PHOTON:.3f} photons RMS")


if __name__ == "__main__":
    main()
