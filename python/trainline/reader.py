"""Reads the frames of a fetched run, with no hall."""

import math
import operator
import os
import weakref
from collections import deque
from collections.abc import Iterable
from os import PathLike
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from .errors import Invalid


class FetchedRun:
    """The files that a folder had when it was opened. Several threads may use it at once."""

    def __init__(self, folder: str | PathLike[str], threads: int | None = None) -> None:
        if threads is not None and threads < 1:
            raise Invalid(f"threads must be at least 1, not {threads}")
        self._threads = threads
        self._spare: deque[NDArray[np.uint8]] = deque(maxlen=1)
        self._reader = _core.RunReader(folder)
        number, processing, trains, modules, planes, rows, cols = self._reader.facts()
        self.number = number
        self.processing = processing
        self.trains = tuple(trains)
        """The IDs of the saved trains, rising."""
        self.modules = tuple(modules)
        self._frame_shape = (rows, cols)
        self._stored_shape = (rows, cols) if planes == 1 else (planes, rows, cols)

    def frames(
        self,
        train: int,
        modules: Iterable[int] | None = None,
        calibrated: bool = False,
    ) -> NDArray[Any]:
        """One train as (frames, modules, rows, cols): the stored values, or float32 photons with
        NaN for bad pixels. A module that the train lacks is 0, or NaN."""
        chosen = self.modules if modules is None else tuple(modules)
        stored = self._locate(train, chosen)
        frame_shape = self._frame_shape if calibrated else self._stored_shape
        shape = (len(stored.positions), len(chosen), *frame_shape)
        stored_type = "int16" if self.processing == "offset" else "uint16"
        dtype = np.dtype("float32" if calibrated else stored_type)
        out = self._allocate(shape, dtype)
        self._reader.read(stored, out, self._threads or len(os.sched_getaffinity(0)))
        return out

    def positions(self, train: int) -> tuple[int, ...]:
        """Each stored frame's position in its train. They have gaps if the run kept only hits."""
        return tuple(self._locate(train, ()).positions)

    def missing_modules(self, train: int) -> tuple[int, ...]:
        return tuple(self._locate(train, self.modules).missing_modules)

    def _allocate(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        """Fresh pages cost half as much as decoding into them, so it reuses the memory of results
        that nobody refers to any more."""
        size = math.prod(shape) * dtype.itemsize
        try:
            memory = self._spare.pop()
        except IndexError:
            memory = np.empty(0, np.uint8)
        if memory.size != size:
            memory = np.empty(size, np.uint8)
        flat = np.frombuffer(memory.data, dtype)  # Every view of the result keeps this alive.
        weakref.finalize(flat, self._spare.append, memory)
        return flat.reshape(shape)

    def _locate(self, train: int, modules: tuple[int, ...]) -> _core.StoredTrain:
        if not 0 <= operator.index(train) < 2**64:
            raise Invalid(f"{train} is not a train ID")
        for module in modules:
            if module not in self.modules:
                raise Invalid(f"the folder has no module {module!r}, only {list(self.modules)}")
        return self._reader.locate(train, modules)


def open_run(folder: str | PathLike[str], threads: int | None = None) -> FetchedRun:
    """Opens a folder that `fetch` has written. By default it reads on all CPUs."""
    return FetchedRun(folder, threads)
