"""Reads the index of a run file with plain h5py."""

import re
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np

_SOURCE = re.compile(r"INSTRUMENT/(.*/DET/(\d+)CH0:xtdf)/image")


@dataclass(frozen=True)
class ModuleFile:
    """One module's trains in one file. Train i is frames first[i] to first[i] + count[i]."""

    path: Path
    module: int
    dataset: str
    dtype: str
    shape: tuple[int, ...]
    trains: list[int]
    first: list[int]
    count: list[int]
    frame_trains: list[int]  # image/trainId, with each run of equal values given once.


def read_index(path: Path) -> list[ModuleFile]:
    """Nothing for a file without detector data. Raises OSError or KeyError for a broken one."""
    with h5py.File(path, "r") as file:
        names = file["METADATA/dataSources/dataSourceId"].asstr()[:]
        matches = [match for name in names if (match := _SOURCE.fullmatch(name))]
        return [_module_file(path, file, match[1], int(match[2])) for match in matches]


def _module_file(path: Path, file: h5py.File, source: str, module: int) -> ModuleFile:
    image = file[f"INSTRUMENT/{source}/image"]
    labels = image["trainId"][:].ravel()
    starts = np.ones(len(labels), dtype=bool)
    starts[1:] = labels[1:] != labels[:-1]
    return ModuleFile(
        path=path,
        module=module,
        dataset=image["data"].name,
        dtype=image["data"].dtype.name,
        shape=image["data"].shape,
        trains=file["INDEX/trainId"][:].tolist(),
        first=file[f"INDEX/{source}/image/first"][:].tolist(),
        count=file[f"INDEX/{source}/image/count"][:].tolist(),
        frame_trains=labels[starts].tolist(),
    )
