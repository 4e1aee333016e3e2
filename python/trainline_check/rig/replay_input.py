"""Writes detector-like replay files from a model of its own, not the system's synthetic source."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

from ..history import Shape

BURST = range(2, 5)  # The blocks in which most frames are hits.


def write_replay(
    folder: Path, shape: Shape, blocks: int, noise: bool = False, seed: int | None = None
) -> str:
    """Returns the `replay_file` pattern. `noise` is uniform over 16 bits, so cannot compress."""
    folder.mkdir(parents=True, exist_ok=True)
    seeds = np.random.SeedSequence(seed)

    def write(module: int, own_seed: np.random.SeedSequence) -> None:
        random = np.random.default_rng(own_seed)
        train = (shape.frames, shape.rows, shape.cols)
        pedestal = random.normal(5200, 250, train[1:]) + 40 * random.standard_normal(train, "f")
        with h5py.File(folder / f"module{module}.h5", "w") as file:
            file.attrs["seed"] = str(seeds.entropy)
            data = file.create_dataset("data", (blocks * shape.frames, *train[1:]), "u2")
            for block in range(blocks):
                data[block * shape.frames : (block + 1) * shape.frames] = (
                    random.integers(0, 65536, train, np.uint16)
                    if noise
                    else _expose(random, pedestal.astype("f"), module, block)
                )

    with ThreadPoolExecutor() as pool:
        list(pool.map(write, range(shape.modules), seeds.spawn(shape.modules)))
    return str(folder / "module{module}.h5")


def _expose(
    random: np.random.Generator, pedestal: NDArray[np.float32], module: int, block: int
) -> NDArray[np.uint16]:
    signal = pedestal + 9.5 * random.standard_normal(pedestal.shape, np.float32)
    signal += random.normal(0, 3, (len(signal), 1, 1))
    photons_per_pixel = 3.0 if module % 4 == 0 else 0.05  # Inner modules are hot.
    for frame in np.flatnonzero(random.random(len(signal)) < (0.8 if block in BURST else 0.03)):
        signal[frame] += 66 * random.poisson(photons_per_pixel, signal.shape[1:])
    frames = np.clip(signal, 0, 16383).astype(np.uint16)
    # Values far from any offset, which survive the subtraction only if it wraps.
    extremes = np.array([0, 32767, 32768, 65535], np.uint16)
    count = 1 + frames.size // 10_000
    frames.ravel()[random.integers(0, frames.size, count)] = random.choice(extremes, count)
    return frames
