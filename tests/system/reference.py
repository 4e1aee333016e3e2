"""The calibration in NumPy: bit for bit as in docs/guide/processing.md, and as in a textbook."""

from dataclasses import dataclass

import numpy as np

CHIP = 64
UNKNOWN = 65535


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


def correct(train, constants, common_mode=False, adu_per_photon=66):
    """ADU as (modules, frames, rows, cols), NaN where masked, and which pixels saturated."""
    difference = train.astype(np.float32) - constants.offset.astype(np.float32)
    adu = np.rint(difference * constants.gain[:, None]).astype(float)
    adu[np.broadcast_to(constants.mask[:, None] != 0, adu.shape)] = np.nan
    for chip in _chips(adu) if common_mode else ():
        chip -= common_mode_of(chip, adu_per_photon)
    ceiling = np.where(train.max(axis=(2, 3), keepdims=True) <= 16383, 16383, 65535)
    return adu, (train >= ceiling) & ~np.isnan(adu)


def _chips(adu):
    for frame in np.ndindex(adu.shape[:2]):
        for top in range(0, adu.shape[2], CHIP):
            for left in range(0, adu.shape[3], CHIP):
                yield adu[frame][top : top + CHIP, left : left + CHIP]


def common_mode_of(chip, adu_per_photon):
    """Only for a chip whose shift is under half a photon, or that has no peaks."""
    dim = chip[np.abs(chip) < int(16 * adu_per_photon)].astype(int)
    angle = dim * round(65536 / adu_per_photon)

    def sum_of_cosines(angle):
        rest = 16384 - np.abs(angle.astype(np.int16).astype(int))
        return np.sum(rest * (11516 - (rest * rest >> 16)) >> 16) / 1855

    sine, cosine = sum_of_cosines(angle - 16384), sum_of_cosines(angle)
    if sine**2 + cosine**2 <= 14 * dim.size:
        return 0
    return np.rint(np.arctan2(sine, cosine) / (2 * np.pi) * adu_per_photon)


def photons(adu, adu_per_photon, saturated=False):
    counts = np.rint(np.nan_to_num(adu).astype(np.float32) * np.float32(1 / adu_per_photon))
    return np.where(saturated | np.isnan(adu), UNKNOWN, counts.clip(0, UNKNOWN)).astype(np.uint16)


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
    for chip in _chips(adu):
        turns = np.nansum(np.exp(2j * np.pi * chip / adu_per_photon))
        chip -= np.angle(turns) / (2 * np.pi) * adu_per_photon
    return adu / adu_per_photon
