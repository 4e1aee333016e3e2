"""The spot finder and the choice of frames, in NumPy, as docs/guide/spots.md states them."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]


@dataclass(frozen=True)
class Settings:
    spots: int = 16
    pixels: int = 3
    sigma: float = 3
    dispersion: float = 6


@dataclass(frozen=True)
class Found:
    spots: Array  # The row, column, photons and pixels of each.
    is_crowded: bool = False


def _window_sums(values: Array, reach: int) -> Array:
    side = 2 * reach + 1
    table: Array = np.zeros([size + side for size in values.shape], np.int64)
    table[reach + 1 : -reach, reach + 1 : -reach] = values
    table = table.cumsum(0).cumsum(1)
    return table[side:, side:] - table[:-side, side:] - table[side:, :-side] + table[:-side, :-side]


def _groups(pixels: Array) -> list[Array]:
    """Those that share sides, each as rows and columns."""
    left = {(row, col) for row, col in np.argwhere(pixels).tolist()}
    groups = []
    for first in sorted(left):
        if first not in left:
            continue
        left.remove(first)
        group = [first]
        for row, col in group:
            touching = left & {(row - 1, col), (row + 1, col), (row, col - 1), (row, col + 1)}
            left -= touching
            group += touching
        groups.append(np.array(group).T)
    return groups


def _borrowed_background(counts: Array, outer: Array, col: int) -> float:
    """From one row's pixels."""
    before, after = counts[:col][outer[:col]], counts[col:][outer[col:]]
    nearest = np.concatenate([before[-16:], after[:16]])
    return float(nearest.sum() / max(len(nearest), 1))


def find_spots(counts: Array, good: Array, settings: Settings) -> Found:
    """In one module's frame."""
    counts = np.where(good, counts, 0).astype(np.int64)
    capped = np.minimum(counts, 6000)
    n, total, squares = (_window_sums(it, 3) for it in (good, capped, capped**2))
    excess = (n * squares - total * (total + n - 1)).astype(float)
    limit = 2 * settings.dispersion**2 * (n - 1) * total.astype(float) ** 2
    uneven = (excess > 0) & (excess**2 > limit) | (total >= 3000 * n)
    inner = good & (_window_sums(good & ~uneven, 2) == 0)
    if not inner.any():
        return Found(np.empty((0, 4)))
    if 2 * inner.sum() > good.sum():
        return Found(np.empty((0, 4)), is_crowded=True)
    outer = good & ~inner
    around = _window_sums(outer, 5)
    background = _window_sums(counts * outer, 5) / np.maximum(around, 1)
    lacking = np.argwhere(inner & (counts > 0) & (around < 5))
    for row, col in lacking:
        background[row, col] = _borrowed_background(counts[row], outer[row], col)
    signal = counts - background
    strong = inner & (signal > 0) & (signal**2 >= settings.sigma**2 * background)
    spots = []
    for rows, cols in _groups(strong):
        weights = signal[rows, cols]
        is_sharp = len(rows) > 1 and bool(100 * weights.min() >= weights.sum() >= 15)
        if len(rows) + is_sharp >= settings.pixels:
            middle = [np.average(it, weights=weights) for it in (rows, cols)]
            spots.append([*middle, weights.sum(), len(rows)])
    return Found(np.array(spots).reshape(-1, 4), is_crowded=len(lacking) > 0)


def is_audited(train: int, pulse: int, percent: float) -> bool:
    turn = (train * 0xC13FA9A902A6328F + pulse * 0x91E10DA5C79E7B1D) % 2**64
    return (turn >> 32) * 10**6 >> 32 < round(percent * 10**4)


def decide(modules: list[Found], lacks_one: bool, audited: bool, settings: Settings) -> str:
    """The reason for a frame, given what `find_spots` made of each module that is there."""
    if sum(len(it.spots) for it in modules) >= settings.spots:
        return "hit"
    if lacks_one:
        return "module missing"
    if any(it.is_crowded for it in modules):
        return "crowded"
    return "audit" if audited else "blank"
