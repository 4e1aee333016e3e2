"""The frames that the emulated modules send, their constants, and the counts that those give."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

from ...judge.truth import Frames

_NO_COUNT = 65535
_MOST_ADC = 0x3FFF


@dataclass(frozen=True)
class Measured:
    raw: Frames  # (images, rows, cols)
    pedestal: NDArray[np.float32]  # (stages, rows, cols), in ADU
    gain: NDArray[np.float32]  # The same, in ADU a photon

    @classmethod
    def read(cls, paths: Sequence[Path]) -> "Measured":
        """The frames of all files, with the constants of the first."""
        try:
            raw = np.concatenate([_dataset(path, "raw") for path in paths])
            pedestal, gain = (_dataset(paths[0], name).astype("f") for name in ("pedestal", "gain"))
        except (KeyError, ValueError) as error:
            raise OSError(f"the frames cannot be read: {error}") from error
        if raw.dtype != np.uint16 or raw.ndim != 3:
            raise OSError("/raw must be uint16 (images, rows, cols)")
        if not pedestal.shape == gain.shape == (3, *raw.shape[1:]):
            raise OSError("/pedestal and /gain must be (3, rows, cols)")
        return cls(raw.astype(np.uint16, copy=False), pedestal, gain)

    def write_constants(self, path: Path, modules: int) -> Path:
        with h5py.File(path, "w") as file:
            for name, planes in (("pedestal", self.pedestal), ("gain", self.gain)):
                file[name] = np.broadcast_to(planes, (modules, *planes.shape))
        return path

    def counts(self) -> Frames:
        """What a `photons` run must store, by the rules of docs/guide/gain-stages.md."""
        bits, adc = self.raw >> 14, self.raw & _MOST_ADC
        stage = np.minimum(bits, 2)
        signs = np.array([1, -1, -1])[:, None, None]
        is_sound = (self.gain * signs > 0) & (self.pedestal >= 0) & (self.pedestal <= _MOST_ADC)
        is_sound[1:] &= self.pedestal[1:] != 0
        with np.errstate(all="ignore"):
            photons = (adc.astype("f") - np.choose(stage, self.pedestal)) / np.choose(
                stage, self.gain
            )
        has_count = is_sound[0] & np.choose(stage, is_sound) & (bits != 2)
        has_count &= ~np.isin(self.raw, (0x4000, 0xC000, 0xFFFF))
        counts: Frames = np.where(has_count, np.rint(photons).clip(0, _NO_COUNT), _NO_COUNT)
        return counts.astype(np.uint16)


def write_modules(folder: Path, images: Frames, modules: int) -> str:
    """Returns a `replay_file`. Each module begins with another image, so that a mix-up shows."""
    folder.mkdir()
    for module in range(modules):
        with h5py.File(folder / f"module{module}.h5", "w") as file:
            file["data"] = np.roll(images, module, axis=0)
    return str(folder / "module{module}.h5")


def _dataset(path: Path, name: str) -> NDArray[np.generic]:
    with h5py.File(path, "r") as file:
        return np.asarray(file[name])
