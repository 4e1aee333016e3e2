"""Live trains as NumPy arrays."""

import math
import operator
import os
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from types import NoneType
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import NDArray

from . import _core
from .errors import Invalid
from .reader import arrays_of
from .subscription import POLL_S

Frames = Literal["all", "hits"] | Iterable[int]
_MOST_PULSES = 65536


@dataclass(frozen=True, eq=False)
class Train:
    id: int
    run: int
    triggered_at: float
    data: NDArray[np.float32] = field(repr=False)
    """Photons, as (frames, modules, rows, cols). NaN marks bad pixels and missing modules."""
    positions: NDArray[np.int64] = field(repr=False)
    """Each frame's position in its train."""
    pulses: NDArray[np.int64] = field(repr=False)
    """Each frame's pulse ID."""
    missing_modules: tuple[int, ...]
    values: dict[str, dict[str, Any]] = field(repr=False)
    """The recorded devices' values at the trigger, by device and property. None is unknown."""
    skipped: int
    """How many trains the group has skipped since it took the train before."""
    iq: NDArray[np.float32] | None = field(default=None, repr=False)
    """If the run integrates: I(q) as (frames, bins), for all frames, whether in `data` or not."""
    q: NDArray[np.float64] | None = field(default=None, repr=False)
    """The middles of those bins, in 1/Å."""
    sources: dict[str, Any] = field(default_factory=dict, repr=False)
    """Of those that the stream asked for: a source's arrays by key, or a detector's photons."""
    missing_sources: dict[str, str] = field(default_factory=dict)
    """Those of them that are due for this train and are not there, each with the reason."""


class Stream:
    """The trains of every run but dark ones, as they are saved. Iterate over it from one thread."""

    def __init__(
        self,
        config: _core.Config,
        group: str | None,
        frames: Frames,
        max_lag: float,
        threads: int | None,
        timeout: float,
        sources: list[str] | None,
    ) -> None:
        if not isinstance(group, str | None):
            raise Invalid(f"a group's name is text, not {group!r}")
        if threads is not None and threads < 1:
            raise Invalid(f"threads must be at least 1, not {threads}")
        self.group = group
        self._closed = False
        self._by_thread = threading.local()
        threads = threads or len(os.sched_getaffinity(0))
        self._core = _core.TrainStream(
            config, group, *_selection(frames), max_lag, threads, timeout, sources
        )
        while not self._core.await_joining(POLL_S):
            pass

    def poll(self, timeout: float = 0) -> Train | None:
        """The next train, or None after `timeout` seconds. It is then kept for the next call."""
        deadline = time.monotonic() + timeout
        unread: deque[Any] = vars(self._by_thread).setdefault("unread", deque())
        while not unread:
            wait = min(max(deadline - time.monotonic(), 0), POLL_S)
            # Python raises KeyboardInterrupt as a call returns, and drops its result. So the train
            # is put aside within one built-in call, and no call follows its removal.
            unread.extend(filter(None, map(self._core.next, [wait])))
            if not unread and (self._closed or time.monotonic() >= deadline):
                return None
        *found, curves, q, sources = unread[0]
        train, run, triggered_at, pixels, shape, positions, pulses, missing, values, skipped = found
        result = Train(
            id=train,
            run=run,
            triggered_at=triggered_at,
            data=_photons(pixels, shape),
            positions=np.array(positions, np.int64),
            pulses=np.array(pulses, np.int64),
            missing_modules=tuple(missing),
            values={device: _with_unknown(it) for device, it in values.items()},
            skipped=skipped,
            iq=np.frombuffer(curves, np.float32).reshape(-1, len(q)) if q else None,
            q=np.array(q) if q else None,
            sources={name: _contents(*rest) for name, why, *rest in sources if not why},
            missing_sources={name: why for name, why, *_ in sources if why},
        )
        del unread[0]
        return result

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Train:
        if (train := self.poll(math.inf)) is None:
            raise StopIteration
        return train

    @property
    def taken(self) -> int:
        """How many trains the group's workers have got so far."""
        return self._core.counts()[0]

    @property
    def skipped(self) -> int:
        """How many trains none of them will get."""
        return self._core.counts()[1]

    @property
    def unconfirmed(self) -> int:
        """How many of those taken were with a worker as it died or fell silent."""
        return self._core.counts()[2]

    def close(self) -> None:
        """Leaves the group, and ends the iteration. Any thread may call it."""
        self._core.close()
        self._closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        group = "" if self.group is None else f" of group {self.group!r}"
        closed = " (closed)" * self._closed
        return f"<Stream{group}: {self.taken} trains taken, {self.skipped} skipped{closed}>"


def _photons(pixels: Any, shape: tuple[int, ...]) -> NDArray[np.float32]:
    flat = np.frombuffer(pixels, np.float32) if shape[0] else np.empty(0, np.float32)
    return flat.reshape(shape)


def _contents(
    specs: "_core._ArraySpecs", arrays: list[bytearray], pixels: Any, shape: tuple[int, ...]
) -> Any:
    return arrays_of(specs, arrays) if specs else _photons(pixels, shape)


def _with_unknown(values: dict[str, Any]) -> dict[str, Any]:
    """Only a server that has answered has said which properties its device has."""
    return defaultdict(NoneType, values) if values == {"state": None} else values


def _selection(frames: Frames) -> tuple[bool, list[int] | None]:
    """Whether only hits are wanted, and which pulses."""
    if isinstance(frames, str) and frames in ("all", "hits"):
        return frames == "hits", None
    pulses = set()
    try:
        for pulse in frames:
            if isinstance(pulse, bool | np.bool_ | str):
                raise TypeError
            if not 0 <= operator.index(pulse) < _MOST_PULSES:
                raise Invalid(f"a pulse ID is from 0 to {_MOST_PULSES - 1}, not {pulse}")
            pulses.add(operator.index(pulse))
    except TypeError:
        raise Invalid(f'frames is "all", "hits" or a list of pulse IDs, not {frames!r}') from None
    if not pulses:
        raise Invalid("frames lists no pulse")
    return False, sorted(pulses)
