"""What `bluesky.Detector` needs to time a scan's steps, and to enter them in the run."""

import math
import threading
import time
from numbers import Real
from typing import Any

from . import _core
from .errors import Refused, Unknown
from .hall import Hall

_MOST_AXES = 16
# They describe how the plan was called. That can be long, and the steps say the same.
_OF_THE_PLAN = ("hints", "plan_args", "time", "versions")


class HallClock:
    """The hall's time. It is asked for again and again, since any wall clock may step or drift."""

    _REST = 20  # So that a front-end that is slow to answer costs a scan only a twentieth.

    def __init__(self, hall: Hall) -> None:
        self._hall = hall
        ahead = time.time() - time.monotonic()
        self._bounds = ahead, ahead
        self._due = time.monotonic()
        self.bounds()

    def bounds(self) -> tuple[float, float]:
        """By how much it is ahead of `time.monotonic`, at least and at most."""
        asked, wall, read = time.monotonic(), time.time(), time.monotonic()
        if asked >= self._due:
            if ahead := _core.clock_ahead(self._hall._config):  # None if no front-end answers.
                self._bounds = wall + ahead[0] - read, wall + ahead[1] - asked
            self._due = asked + self._REST * (time.monotonic() - asked)
        return self._bounds


class StepWriter:
    """Enters steps in a run's table, in batches and on a thread, so that no step waits for that.
    While the control nodes are away it keeps them, and tries again."""

    _REST_S = 0.5
    _MOST_AT_ONCE = 1000

    def __init__(self, hall: Hall, run: int) -> None:
        self._config = hall._config
        self._run = run
        self._changed = threading.Condition()
        self._steps: list[tuple[int, int, dict[str, float]]] = []  # Not entered yet.
        self._entered = 0
        self._hurried = self._closed = False
        self._error: Exception | None = None
        self._thread = threading.Thread(target=self._write, daemon=True)
        self._thread.start()

    def add(self, first_train: int, trains: int, positions: dict[str, float]) -> None:
        with self._changed:
            self._steps.append((first_train, trains, positions))
            self._changed.notify_all()

    def flush(self, timeout: float) -> None:
        with self._changed:
            self._hurried = True
            self._changed.notify_all()
            self._changed.wait_for(lambda: not self._steps or self._error, timeout)

    def close(self) -> str | None:
        """Says which steps could not be entered, if any."""
        with self._changed:
            self._closed = self._hurried = True
            self._changed.notify_all()
        self._thread.join()
        if not self._steps:
            return None
        return f"run {self._run} lacks its steps from number {self._entered} on: {self._error}"

    def _write(self) -> None:
        while self._error is None:
            with self._changed:
                self._changed.wait_for(lambda: self._steps or self._closed)
                self._changed.wait_for(lambda: self._hurried, self._REST_S)
                batch = self._steps[: self._MOST_AT_ONCE]
            if not batch:
                return
            error = self._enter(batch)
            with self._changed:
                self._error = error
                if error is None:
                    del self._steps[: len(batch)]
                    self._entered += len(batch)
                self._changed.notify_all()

    def _enter(self, batch: list[tuple[int, int, dict[str, float]]]) -> Exception | None:
        while True:
            is_last_try = self._closed
            try:
                _core.add_steps(self._config, self._run, self._entered, batch)
                return None
            except (Refused, Unknown) as error:
                if is_last_try:
                    return error
                time.sleep(self._REST_S)
            except Exception as error:
                return error


def metadata_in(start: dict[str, Any]) -> dict[str, Any]:
    """Of a scan's start document. A label is left out, unless it is a dictionary that says more."""
    return {
        key: value
        for key, value in start.items()
        if key not in _OF_THE_PLAN
        and not key.startswith("plan_pattern")
        and (key not in ("sample", "proposal", "comment") or isinstance(value, dict))
    }


def axes_in(start: dict[str, Any]) -> list[str]:
    """The data keys of what a scan moves."""
    dimensions = (start.get("hints") or {}).get("dimensions") or ()
    names = [name for fields, _ in dimensions for name in fields] + list(start.get("motors") or ())
    return list(dict.fromkeys(it for it in names if isinstance(it, str)))[:_MOST_AXES]


def positions_in(data: dict[str, Any], axes: list[str]) -> dict[str, float]:
    """Of an event. One that is unknown, or is no number, is left out."""
    numbers = {name: float(data[name]) for name in axes if isinstance(data.get(name), Real)}
    return {name: it for name, it in numbers.items() if math.isfinite(it)}
