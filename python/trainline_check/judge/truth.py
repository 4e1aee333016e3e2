"""What the detector read out, by a route that avoids the data path."""

import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import h5py
import numpy as np
from numpy.typing import NDArray

from ..history import Shape

Frames = NDArray[np.uint16]


class Truth(Protocol):
    def frames(self, module: int, trains: list[int], dark: bool) -> list[Frames]:
        """The raw frames of each of these rising trains."""


@dataclass(frozen=True)
class ReplayTruth:
    """Train t plays block t mod (images / frames_per_train) of the module's file."""

    pattern: str
    shape: Shape
    dataset: str = "/data"

    def frames(self, module: int, trains: list[int], dark: bool) -> list[Frames]:
        size = self.shape.frames
        with h5py.File(self.pattern.replace("{module}", str(module)), "r") as file:
            images = file[self.dataset]
            starts = [train % (len(images) // size) * size for train in trains]
            return [images[start : start + size] for start in starts]


@dataclass(frozen=True)
class SyntheticTruth:
    """The synthetic detector is a pure function of the train ID, which `frames` prints."""

    program: Path
    config: Path
    shape: Shape

    def frames(self, module: int, trains: list[int], dark: bool) -> list[Frames]:
        count = trains[-1] - trains[0] + 1
        command = [str(self.program), "frames", "--config", str(self.config)]
        command += ["--module", str(module)]
        command += ["--first-train", str(trains[0]), "--trains", str(count)] + ["--dark"] * dark
        data = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
        shape = (count, self.shape.frames, self.shape.rows, self.shape.cols)
        images = np.frombuffer(data, dtype="<u2").reshape(shape)
        return [images[train - trains[0]] for train in trains]
