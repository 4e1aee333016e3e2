"""The calibration in NumPy: bit for bit as in docs/guide/processing.md, and as in a textbook."""

import warnings
from dataclasses import dataclass

import numpy as np

CHIP = 64
LARGEST = 32767


@dataclass
class Constants:
    offset: np.ndarray  # (modules, frames, rows, cols)
    noise: np.ndarray  # (modules, rows, cols), as are the next two
    mask: np.ndarray
    gain: np.ndarray


def _outliers(values, least_sigma):
    def median(of):
        return np.quantile(of, 0.5, axis=(1, 2), method="lower", keepdims=True)

    deviation = np.abs(values.astype(float) - median(values))
    return deviation > 6 * np.maximum(least_sigma, 1.4826 * median(deviation))


def calibrate(dark, gain=1.0):
    """From uint16 (trains, modules, frames, rows, cols)."""
    offset = np.rint(np.median(dark, axis=0))
    noise = np.sqrt(np.mean((dark - offset) ** 2, axis=(0, 2))).astype(np.float32)
    gain = np.broadcast_to(np.float32(gain), noise.shape)
    mask = (
        1 * _outliers(offset.mean(axis=1).astype(np.float32), 10)
        + 2 * _outliers(noise, 0.25)
        + 16 * ~((gain > 0) & (gain <= 50))
    )
    return Constants(offset.astype(np.uint16), noise, mask, np.where(mask, np.float32(0), gain))


def correct(train, constants, common_mode=False):
    """ADU as (modules, frames, rows, cols), NaN where masked, and how many values saturated."""
    difference = train.astype(np.float32) - constants.offset.astype(np.float32)
    scaled = np.rint(difference * constants.gain[:, None]).astype(float)
    scaled[np.broadcast_to(constants.mask[:, None] != 0, scaled.shape)] = np.nan
    saturated = np.sum(np.abs(scaled) > LARGEST)
    adu = np.clip(scaled, -LARGEST, LARGEST)
    for top in range(0, adu.shape[2] if common_mode else 0, CHIP):
        for left in range(0, adu.shape[3], CHIP):
            chip = adu[:, :, top : top + CHIP, left : left + CHIP]
            with warnings.catch_warnings(action="ignore"):  # A chip may be wholly masked.
                chip -= np.nanquantile(chip, 0.5, axis=(2, 3), method="lower", keepdims=True)
    saturated += np.sum(np.abs(adu) > LARGEST)
    return np.clip(adu, -LARGEST, LARGEST), int(saturated)


def photons(adu, adu_per_photon):
    counts = np.rint(np.nan_to_num(adu).astype(np.float32) * np.float32(1 / adu_per_photon))
    return np.maximum(counts, 0).astype(np.uint16)


def lit(adu, adu_per_photon, lit_photons=0.7):
    return adu > lit_photons * adu_per_photon


def hits(is_lit, hit_percent=1.3):
    counts = is_lit.sum(axis=(0, 2, 3))
    return np.flatnonzero(100.0 * counts > hit_percent * is_lit[:, 0].size)


def intensity(adu, is_lit, adu_per_photon):
    return adu[is_lit].sum() / adu_per_photon / adu.shape[1]


def textbook_photons(train, dark, gain, bad, adu_per_photon):
    """The usual steps in float64, with none of the roundings or limits above, and NaN where bad."""
    adu = (train - np.median(dark, axis=0)) * np.where(bad, np.nan, gain)[:, None]
    for top in range(0, adu.shape[2], CHIP):
        for left in range(0, adu.shape[3], CHIP):
            chip = adu[:, :, top : top + CHIP, left : left + CHIP]
            chip -= np.nanmedian(chip, axis=(2, 3), keepdims=True)
    return adu / adu_per_photon
