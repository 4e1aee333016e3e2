"""Hands a source's arrays to the hall."""

import math
import multiprocessing.util
import operator
import os
import time
import warnings
import weakref
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _core
from .errors import Failed, Invalid, TrainlineError, Unknown

_SLICE_S = 0.1  # Ctrl-C is heard between two.
_CLOSE_S = 60.0
_Outcome = Literal["stored", "not_due", "no_run"]
_OUTCOMES: tuple[_Outcome, ...] = ("stored", "not_due", "no_run")


class Receipt:
    """For one train that a source has accepted."""

    def __init__(self, train_id: int, core: _core.TrainReceipt, sender: _core.SourceSender) -> None:
        self.train_id = train_id
        self._sender = sender
        self._core = core

    def wait(self, timeout: float | None = None) -> _Outcome:
        """Returns "stored" once the train is saved, or else why no run wants it.

        Raises Failed if the run lacks it, and Unknown if there is no verdict in time.
        """
        if self._core.fate(0) is None:
            self._sender.hurry(self.train_id)
        _await(lambda seconds: self._core.fate(seconds) is not None, timeout)
        kind, cause = self._core.fate(0) or (None, "it has no verdict yet")
        if kind is not None and kind < len(_OUTCOMES):
            return _OUTCOMES[kind]
        raise (Failed if kind == len(_OUTCOMES) else Unknown)(f"train {self.train_id}: {cause}")


class Source:
    """One of the hall's `[[sources]]`. Several threads may use it; a forked process may not."""

    def __init__(self, config: _core.Config, name: str, memory_gb: float, timeout: float) -> None:
        if not 0 < memory_gb <= 1e6:
            raise Invalid(f"memory_gb must be above 0, and at most a million, not {memory_gb}")
        self.name = name
        self._core = _core.SourceSender(config, name, int(memory_gb * 1e9))
        self._core.await_hall(min(timeout, _CLOSE_S))
        self.arrays = {key: (np.dtype(kind), shape) for key, kind, shape in self._core.arrays()}
        """Each array's type and shape, by its key. A length that varies is -1."""
        self._finalizer = weakref.finalize(self, _close_unasked, self._core, name, os.getpid())
        if multiprocessing.parent_process():  # Such a process runs no atexit functions.
            multiprocessing.util.Finalize(self, self._finalizer, exitpriority=0)

    def send(self, train_id: int, arrays: Mapping[str, ArrayLike]) -> Receipt:
        """Hands in all arrays of one train, in any order of trains. It copies them, and does not
        wait for the hall.

        Raises Refused if the train is too late, has been sent before, or finds no room.
        """
        try:
            train_id = operator.index(train_id)
        except TypeError:
            raise Invalid(f"{train_id!r} is not a train ID") from None
        if not 0 < train_id < 2**63:
            raise Invalid(f"{train_id} is not a train ID")
        if not isinstance(arrays, Mapping) or arrays.keys() != self.arrays.keys():
            raise Invalid(f"{self.name} needs a dict with just the keys {list(self.arrays)}")
        fitted = [_fitted(key, arrays[key], *spec) for key, spec in self.arrays.items()]
        return Receipt(train_id, self._core.send(train_id, fitted), self._core)

    def flush(self, timeout: float | None = None) -> None:
        """Waits for all trains that have been sent so far.

        Raises Failed if, since the last flush, a run has gone without one that was accepted.
        """
        _flush(self._core, self.name, timeout)

    def close(self, timeout: float | None = _CLOSE_S) -> None:
        """Flushes, and disconnects. That also happens as the program ends."""
        if self._finalizer.detach():
            _close(self._core, self.name, timeout)

    @property
    def closed(self) -> bool:
        return not self._finalizer.alive

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Source {self.name}: {', '.join(self.arrays)}>"


def _has_masked(value: object) -> bool:
    """NumPy drops the masks of arrays within a sequence."""
    if isinstance(value, Sequence) and not isinstance(value, str | memoryview):
        return any(_has_masked(it) for it in value if not isinstance(it, int | float))
    return bool(np.ma.is_masked(value))


def _fitted(
    key: str, value: ArrayLike, dtype: np.dtype[Any], shape: tuple[int, ...]
) -> NDArray[Any]:
    """Floats may be rounded to the declared type. No other value may change."""
    try:
        given = np.asarray(value)
    except ValueError as error:
        raise Invalid(f"{key} is no array: {error}") from None
    varies = shape[:1] == (-1,) and given.ndim > 0
    if ((-1, *given.shape[1:]) if varies else given.shape) != shape:
        raise Invalid(f"{key} must have the shape {shape}, not {given.shape}")
    if given.dtype.kind not in "buif" or _has_masked(value):
        raise Invalid(f"{key} must have plain numbers, of type {dtype}")
    if given.dtype == dtype:
        return np.ascontiguousarray(given)
    if given.dtype.kind == "f" and dtype.kind != "f" and isinstance(value, list | tuple):
        given = np.array(value, object)  # NumPy may have rounded its integers.
    with np.errstate(all="ignore"), suppress(OverflowError, ValueError):
        fitted = given.astype(dtype, order="C")
        if dtype.kind == given.dtype.kind == "f":
            is_same = np.isinf(fitted) == np.isinf(given)
        else:
            is_same = (fitted == given) & (fitted.astype(given.dtype) == given)
        if np.all(is_same):
            return fitted
    raise Invalid(f"{key} has values that {dtype} cannot hold")


def _await(has_come: Callable[[float], bool], timeout: float | None) -> bool:
    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    while not has_come(max(0, min(_SLICE_S, deadline - time.monotonic()))):
        if time.monotonic() >= deadline:
            return False
    return True


def _flush(core: _core.SourceSender, name: str, timeout: float | None) -> None:
    count = core.accepted()
    if not _await(lambda seconds: core.await_fates(count, seconds), timeout):
        raise Unknown(f"some trains of {name} have no verdict yet; see `trainline status`")
    failed, first = core.take_failures()
    if failed:
        raise Failed(f"{failed} of the trains of {name} are not known to be stored. First, {first}")


def _close(core: _core.SourceSender, name: str, timeout: float | None) -> None:
    try:
        _flush(core, name, timeout)
    finally:
        core.close()


def _close_unasked(core: _core.SourceSender, name: str, pid: int) -> None:
    try:
        if os.getpid() == pid:
            _close(core, name, _CLOSE_S)
    except TrainlineError as error:
        warnings.warn(str(error), stacklevel=1)
