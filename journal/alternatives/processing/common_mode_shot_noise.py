"""Tries to find a bright chip's whole photons of common mode from its shot noise.

See journal/common-mode.md. Run it from the root.
"""

import numpy as np
from common_mode_estimators import NOISE, PHOTON, Array, compile_peaks

SIDE, CHIPS = 64, 400
SCENES = {
    "even": (0.0, 0.0),
    "uneven by 15%": (0.15, 0.0),
    "30% of photons shared": (0.0, 0.3),
}


def expose(random: np.random.Generator, flux: float, spread: float, shared: float) -> Array:
    """In photons. A shared one gives a random part of its charge to the next pixel."""
    light = flux * random.normal(1, spread, (SIDE, SIDE)).clip(0)
    counts = random.poisson(light)
    split = random.binomial(counts, shared)
    parts = (random.uniform(0, 0.5, split.shape) * (split > it) for it in range(split.max()))
    given = sum(parts, np.zeros(split.shape))
    return np.asarray(counts - given + np.roll(given, 1, axis=1))


def main() -> None:
    peaks, random = compile_peaks(), np.random.default_rng(1)
    print("Percent of chips that are over half a photon off: peaks, Poisson, bound")
    for name, (spread, shared) in SCENES.items():
        for common_mode in (3, 40):
            cells = []
            for flux in (5, 7, 10, 20):
                wrong = np.zeros(3)
                for shift in random.normal(0, common_mode, CHIPS):
                    noise = random.normal(0, NOISE, (SIDE, SIDE))
                    chip = np.rint(PHOTON * expose(random, flux, spread, shared) + shift + noise)
                    found = peaks(chip)
                    photons = (chip - found) / PHOTON
                    variance = photons.var() - (NOISE / PHOTON) ** 2
                    excess = photons.mean() - variance
                    is_sure = excess > 3 * variance * np.sqrt(2 / photons.size)
                    further = np.rint([0, excess, excess * is_sure])
                    wrong += abs(found + PHOTON * further - shift) > PHOTON / 2
                cells.append(", ".join(f"{it:.0f}" for it in 100 * wrong / CHIPS))
            print(f"| {name} | {common_mode} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
