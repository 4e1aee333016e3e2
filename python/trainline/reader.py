"""Reads the frames and arrays of a fetched run, with no hall."""

import json
import math
import operator
import os
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import chain
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._train_ids import TrainIds
from .errors import Failed, Invalid
from .records import Step

_Result = TypeVar("_Result")
_MOST_GAPS_NAMED = 10
_LINE = 64


def _no_value(dtype: np.dtype[Any]) -> float:
    if dtype.kind == "f":
        return math.nan
    return np.iinfo(dtype).min if dtype.kind == "i" else np.iinfo(dtype).max


def arrays_of(specs: "_core._ArraySpecs", found: Iterable[bytearray]) -> dict[str, NDArray[Any]]:
    return {
        key: np.frombuffer(data, kind).reshape(shape)
        for (key, kind, shape), data in zip(specs, found, strict=True)
    }


class FetchedRun:
    """The trains that a folder had when it was opened. Several threads may use it at once, and it
    can be pickled for other processes."""

    def __init__(
        self,
        folder: str | PathLike[str],
        threads: int | None = None,
        *,
        partial: bool = False,
        _track: int = 0,
    ) -> None:
        if threads is not None and threads < 1:
            raise Invalid(f"threads must be at least 1, not {threads}")
        self.folder = Path(folder).resolve()
        self._threads = threads
        self._spare: deque[NDArray[np.uint8]] = deque(maxlen=1)
        self._track = _track
        self._reader = _core.RunReader(self.folder, _track)
        number, processing, trains, modules, planes, rows, cols, pixel = self._reader.facts()
        self.number = number
        self.processing = processing
        self._ranges = trains
        self.modules = tuple(modules)
        self._stored_type = pixel
        self._frame_shape = (rows, cols)
        self._stored_shape = (rows, cols) if planes == 1 else (planes, rows, cols)
        self._identity, is_fetched, gaps = self._reader.standing()
        self.sources: dict[str, Sequence[int]] = {}
        """The further sources, each with the IDs of the trains that it has, rising."""
        for reader in [] if _track else self._reader.open_sources():
            name, _, held, is_whole, lacking = reader.facts()
            self.sources[name] = TrainIds(held)
            is_fetched = is_fetched and is_whole
            gaps += [it.replace("all modules", name, 1) for it in lacking]
        self.detectors: dict[str, FetchedRun] = {}
        """The further detectors, each as a run of its own trains and modules."""
        for name, track in ({} if _track else self._reader.detectors()).items():
            own = self.detectors[name] = FetchedRun(folder, threads, partial=True, _track=track)
            is_fetched = is_fetched and own._reader.standing()[1]
            gaps += [f"{name}: {it}" for it in own.gaps]
        self.gaps: tuple[str, ...] = tuple(gaps)
        """A sentence for each stretch of trains whose files are missing or damaged."""
        self.complete = bool(is_fetched) and not gaps
        """Whether the folder is known to hold all that its fetch was asked for."""
        if not partial:
            self._object_to_lack(is_fetched)

    def _object_to_lack(self, is_fetched: bool | None) -> None:
        if self.gaps:
            named = "; ".join(self.gaps[:_MOST_GAPS_NAMED])
            more = len(self.gaps) - _MOST_GAPS_NAMED
            raise Failed(
                f"{self.folder} lacks {named}{f'; and {more} more' if more > 0 else ''}. Fetch the "
                "run into it again, or pass partial=True to read the rest"
            )
        if not is_fetched:
            why = "it has no manifest" if is_fetched is None else "its fetch has not finished"
            warnings.warn(
                f"{self.folder} may lack trains, as {why}. Pass partial=True if you expect that",
                stacklevel=4,
            )

    def __getstate__(self) -> dict[str, Any]:
        local = ("trains", "_reader", "_source_readers", "_spare", "_curves")
        return {name: it for name, it in vars(self).items() if name not in local}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _spare=deque(maxlen=1))

    @cached_property
    def trains(self) -> Sequence[int]:
        """The IDs of the saved trains, rising."""
        return TrainIds(self._ranges)

    @cached_property
    def _reader(self) -> _core.RunReader:
        """The folder as it is now. It is made at the first read, since a process pool hangs on an
        error in unpickling."""
        reader = _core.RunReader(self.folder, self._track)
        number, processing, trains, modules, *_ = reader.facts()
        found = (reader.standing()[0], number, processing, tuple(modules))
        if found != (self._identity, self.number, self.processing, self.modules):
            raise Failed(f"{self.folder} no longer holds the run that was opened")
        missed = set(self._ranges).difference(trains)
        if lost := set(chain(*missed)).difference(*set(trains).difference(self._ranges)):
            raise Failed(f"{self.folder} has lost trains {min(lost)} to {max(lost)}")
        return reader

    def _ask(self, question: Callable[[_core.RunReader], _Result]) -> _Result:
        try:
            return question(self._reader)
        except Failed:  # A fetch may have moved the train into a longer file.
            vars(self).pop("_reader", None)
            return question(self._reader)

    def frames(
        self,
        train: int,
        modules: Iterable[int] | None = None,
        calibrated: bool = False,
        *,
        out_of_step: bool = False,
        detector: str | None = None,
    ) -> NDArray[Any]:
        """One train as (frames, modules, rows, cols): the stored values, or float32 photons with
        NaN for bad pixels. A module that the train lacks has the type's maximum, its minimum if it
        is signed, or NaN. So has one whose frames may be of another trigger, unless `out_of_step`
        asks for them. `detector` names a further one."""
        if detector is not None:
            if detector not in self.detectors:
                raise Invalid(
                    f"the folder has no further detector {detector!r}, only {list(self.detectors)}"
                )
            return self.detectors[detector].frames(
                train, modules, calibrated, out_of_step=out_of_step
            )
        if not self.modules:
            raise Invalid(f"{self.folder} was fetched without frames")
        chosen = self.modules if modules is None else tuple(modules)
        frame_shape = self._frame_shape if calibrated else self._stored_shape
        dtype = np.dtype("float32" if calibrated else self._stored_type)

        def read(reader: _core.RunReader) -> NDArray[Any]:
            stored = self._locate(train, chosen, reader, out_of_step)
            out = self._allocate((len(stored.positions), len(chosen), *frame_shape), dtype)
            reader.read(stored, out, calibrated, self._threads or len(os.sched_getaffinity(0)))
            if stored.is_described:
                return out
            count, _ = reader.frames_by_ledger(train)
            return np.full((count, *out.shape[1:]), _no_value(dtype), dtype)

        return self._ask(read)

    @property
    def metadata(self) -> dict[str, Any]:
        """The run's free keys and their values."""
        return dict(json.loads(self._ask(_core.RunReader.scan)[0]))

    def steps(self) -> list[Step]:
        """Those steps of the run's scan that have some of the folder's trains."""
        return [Step(*it) for it in self._ask(_core.RunReader.scan)[1]]

    @cached_property
    def _curves(self) -> _core.CurveReader:
        return self._ask(_core.RunReader.open_curves)

    @property
    def q(self) -> NDArray[np.float64]:
        """The middles of the bins of `iq`, in 1/Å."""
        return np.array(self._curves.q())

    def iq(self, train: int) -> NDArray[np.float32]:
        """One train's I(q) as (frames, bins), for all its frames, whether kept or not. It is in
        photons for a pixel, and NaN where no pixel was counted."""
        if not 0 <= operator.index(train) < 2**64:
            raise Invalid(f"{train} is not a train ID")
        try:
            values = self._curves.read(train)
        except Failed:  # A fetch may have moved the train into a longer file.
            vars(self).pop("_curves", None)
            values = self._curves.read(train)
        return np.frombuffer(bytearray(values), np.float32).reshape(-1, len(self.q))

    def arrays(self, source: str, train: int) -> dict[str, NDArray[Any]] | None:
        """What a further source handed in for one train, or None if the folder has nothing."""
        if source not in self.sources:
            raise Invalid(f"the folder has no source {source!r}, only {list(self.sources)}")
        held = self.sources[source]
        if train not in held:
            return None
        train = held[held.index(train)]
        try:
            return self._read_arrays(source, train)
        except Failed:  # A fetch may have moved the train into a longer file.
            vars(self).pop("_reader", None)
            vars(self).pop("_source_readers", None)
            return self._read_arrays(source, train)

    @cached_property
    def _source_readers(self) -> "dict[str, tuple[_core.SourceReader, _core._ArraySpecs]]":
        readers = {}
        for reader in self._reader.open_sources():
            name, specs, *_ = reader.facts()
            readers[name] = (reader, specs)
        return readers

    def _read_arrays(self, source: str, train: int) -> dict[str, NDArray[Any]]:
        reader, specs = self._source_readers.get(source, (None, []))
        found = reader.read(train) if reader else []
        if not found:
            raise Failed(f"{self.folder} has lost train {train} of {source}")
        return arrays_of(specs, found)

    def positions(self, train: int) -> tuple[int, ...]:
        """Each stored frame's position in its train. They have gaps if the run kept only hits."""
        return self._describe(train, "positions")

    def pulses(self, train: int) -> tuple[int, ...]:
        """Each stored frame's pulse ID."""
        return self._describe(train, "pulses")

    def cells(self, train: int) -> tuple[int, ...]:
        """Each stored frame's memory cell."""
        return self._describe(train, "cells")

    def _describe(self, train: int, what: str) -> tuple[int, ...]:
        stored = self._ask(lambda reader: self._locate(train, (), reader))
        if stored.is_described:
            return tuple(getattr(stored, what))
        count, pulses = self._ask(lambda reader: reader.frames_by_ledger(train))
        if count and (what == "cells" or count != len(pulses)):
            raise Invalid(f"the folder has no module of train {train}, so its {what} are unknown")
        return tuple(pulses[:count] if what == "pulses" else range(count))

    def missing_modules(self, train: int) -> tuple[int, ...]:
        stored = self._ask(lambda reader: self._locate(train, self.modules, reader))
        return tuple(stored.missing_modules)

    def out_of_step_modules(self, train: int) -> tuple[int, ...]:
        """The missing modules whose frames were kept, though they may be of another trigger."""
        stored = self._ask(lambda reader: self._locate(train, self.modules, reader, True))
        return tuple(it for it in self.missing_modules(train) if it not in stored.missing_modules)

    def _allocate(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        """Fresh pages cost half as much as decoding into them, so it reuses the memory of results
        that nobody refers to any more."""
        size = math.prod(shape) * dtype.itemsize
        try:
            memory = self._spare.pop()
        except IndexError:
            memory = np.empty(0, np.uint8)
        if memory.size != size:
            # Whole cache lines can be written without being read first.
            room = np.empty(size + _LINE, np.uint8)
            memory = room[-room.ctypes.data % _LINE :][:size]
        flat = np.frombuffer(memory.data, dtype)  # Every view of the result keeps this alive.
        weakref.finalize(flat, self._spare.append, memory)
        return flat.reshape(shape)

    def _locate(
        self,
        train: int,
        modules: tuple[int, ...],
        reader: _core.RunReader,
        out_of_step: bool = False,
    ) -> _core.StoredTrain:
        if not 0 <= operator.index(train) < 2**64:
            raise Invalid(f"{train} is not a train ID")
        for module in modules:
            if module not in self.modules:
                raise Invalid(f"the folder has no module {module!r}, only {list(self.modules)}")
        return reader.locate(train, modules, out_of_step)


def open_run(
    folder: str | PathLike[str], threads: int | None = None, *, partial: bool = False
) -> FetchedRun:
    """Opens a folder that `fetch` has written. By default it reads on all CPUs.

    It raises Failed if files of frames are missing, and warns if the fetch has not finished.
    `partial` takes what is there without a word.
    """
    return FetchedRun(folder, threads, partial=partial)
