import json
import math
import time
import uuid
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from html import escape
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._connection import Connection
from .errors import Invalid, TrainlineError, check
from .records import CommandRecord, Reading, Value
from .subscription import POLL_S, Subscription

_LAST_NS = 2**63 - 1


def _plain(value: Any) -> Any:
    """Without NumPy's types, and refusing what pybind11 would turn into a boolean."""
    if isinstance(value, np.generic | np.ndarray):
        value = value.tolist()
    if isinstance(value, list | tuple) and all(
        isinstance(x, int | float | np.number) for x in value
    ):
        return [float(x) for x in value]
    if isinstance(value, int) and not -_LAST_NS <= value <= _LAST_NS:
        raise Invalid("an integer has at most 63 bits")
    if not isinstance(value, bool | int | float | str):
        raise Invalid(f"no device takes a {type(value).__name__}")
    return value


class Action:
    """A command that has been applied, and may still be underway."""

    def __init__(self, receipt: _core.Receipt, what: str) -> None:
        check(receipt.applied())
        self._receipt = receipt
        self._what = what

    @property
    def done(self) -> bool:
        """Whether `wait` would return, or raise, at once."""
        return self._receipt.ended(0) is not None

    def wait(self, timeout: float = math.inf) -> None:
        """Returns only if the command finished: a move has arrived, or a setting is on disk.

        Raises Interrupted, Unknown or TimeoutError.
        """
        deadline = time.monotonic() + timeout
        while not (
            outcome := self._receipt.ended(max(0, min(POLL_S, deadline - time.monotonic())))
        ):
            if time.monotonic() >= deadline:
                raise TimeoutError(f"{self._what} is still underway")
        self._conclude(outcome)

    def _conclude(self, outcome: tuple[int, str, str]) -> None:
        check(outcome)
        if caveat := outcome[2]:
            warnings.warn(f"{self._what}: applied, but {caveat}", stacklevel=3)

    def __repr__(self) -> str:
        return f"<{self._what}: {(self._receipt.ended(0) or self._receipt.applied())[1]}>"


class Device:
    """One device. Its properties are also attributes, and its commands methods."""

    def __init__(self, hall: Connection, name: str, device_class: str) -> None:
        self._hall = hall
        self._name = name
        self._class = device_class

    @property
    def name(self) -> str:
        return self._name

    @property
    def device_class(self) -> str:
        return self._class

    @cached_property
    def schema(self) -> dict[str, Any]:
        """`help`, and `properties` and `commands` by name."""
        schema: dict[str, Any] = json.loads(
            self._hall._core.describe(self.name, self._hall.timeout)
        )
        for kind in ("properties", "commands"):
            schema[kind] = {entry["name"]: entry for entry in schema[kind]}
        return schema

    def read(self, name: str) -> Reading:
        return Reading(*self._hall._core.get(self.name, name, self._hall.timeout))

    def get(self, name: str) -> Any:
        return self.read(name).value

    def set(self, name: str, value: Value, *, timeout: float | None = None) -> Action:
        """Returns once the driver has applied it. It is never accepted after `timeout` seconds."""
        receipt = self._hall._core.set(self.name, name, _plain(value), self._options(timeout))
        return Action(receipt, f"{self.name} {name} = {value!r:.80}")

    def call(self, command: str, *arguments: Value, timeout: float | None = None) -> Action:
        """Returns once the driver has applied it. It is never accepted after `timeout` seconds."""
        plain = [_plain(argument) for argument in arguments]
        receipt = self._hall._core.call(self.name, command, plain, self._options(timeout))
        return Action(receipt, f"{self.name} {command}")

    def move(self, position: float, timeout: float = math.inf) -> None:
        """Returns only once the motor has arrived. Ctrl-C and the timeout stop it."""
        try:
            self.set("targetPosition", position).wait(timeout)
        except (KeyboardInterrupt, TimeoutError):
            self.call("stop")
            raise

    def subscribe(self, *properties: str) -> Subscription:
        return self._hall.subscribe(self.name, properties=properties)

    def image(self) -> NDArray[np.uint16]:
        """A camera's newest image."""
        rows, cols, pixels = self._hall._core.image(self.name, self._hall.timeout)
        return np.frombuffer(pixels, np.uint16).reshape(rows, cols).copy()

    def lock(self, name: str, seconds: float) -> None:
        """Takes or renews a lock, which this connection's commands then name."""
        check(self._hall._core.lock(self.name, seconds, self._options(lock=name)))
        self._hall._locks[self.name] = name

    def unlock(self, name: str | None = None) -> None:
        held, unreleased = self._hall._locks, self._hall._unreleased_locks
        name = name or held.get(self.name) or unreleased.get(self.name)
        if name and name == held.get(self.name):  # Also if it has expired.
            unreleased[self.name] = held.pop(self.name)
        check(self._hall._core.unlock(self.name, self._options(lock=name)))
        held.pop(self.name, None)
        unreleased.pop(self.name, None)

    @contextmanager
    def locked(self, seconds: float, name: str | None = None) -> Iterator[Self]:
        """Holds a lock for a `with` block. If it expires first, commands are refused."""
        name = name or f"python-{uuid.uuid4().hex[:8]}"
        self.lock(name, seconds)
        self._hall._locked_blocks.append((self.name, name))
        try:
            yield self
        finally:
            self._hall._locked_blocks.remove((self.name, name))
            if (self.name, name) not in self._hall._locked_blocks:
                self.unlock()

    def history(
        self,
        name: str,
        start: float = 0,
        end: float = math.inf,
        *,
        trains: tuple[int, int] | None = None,
    ) -> list[Reading]:
        """The value in force at the start, then every change. `trains` is the first and last."""
        if not name:
            raise Invalid("a history needs a property's name")
        return [Reading(*row) for row in self._history(name, start, end, trains)]

    def commands(
        self, start: float = 0, end: float = math.inf, *, trains: tuple[int, int] | None = None
    ) -> list[CommandRecord]:
        """Who commanded what."""
        return [CommandRecord(*row) for row in self._history("", start, end, trains)]

    def _history(
        self, name: str, start: float, end: float, trains: tuple[int, int] | None
    ) -> list[tuple[Any, ...]]:
        if math.isnan(start) or math.isnan(end):
            raise Invalid("a time cannot be NaN")
        span = (start * 1e9, end * 1e9)
        if trains is not None:
            if len(trains) != 2:
                raise Invalid("trains must be two IDs: the first and the last")
            begin, after = (max(0, min(2**64 - 1, it)) for it in (trains[0], trains[1] + 1))
            beat = self._hall._config.beat_of_train(begin)
            span = (beat.trigger_of(begin), beat.trigger_of(after) - 1)
        first, last = (int(max(0, min(_LAST_NS, ns))) for ns in span)
        return self._hall._core.history(self.name, name, first, last, self._hall.timeout)

    def _options(
        self, timeout: float | None = None, lock: str | None = None
    ) -> _core.CommandOptions:
        return _core.CommandOptions(
            self._hall.timeout if timeout is None else timeout,
            lock or self._hall._locks.get(self.name, ""),
            self._hall.who,
        )

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("_"):
            if name in self.schema["properties"]:
                return self.get(name)
            if name in self.schema["commands"]:
                return self._method(name)
        raise AttributeError(f"this device has no property or command {name!r}")

    def _method(self, command: str) -> Callable[..., Action]:
        def method(*arguments: Value, timeout: float | None = None) -> Action:
            return self.call(command, *arguments, timeout=timeout)

        method.__name__ = command
        method.__doc__ = self.schema["commands"][command]["help"]
        return method

    def __setattr__(self, name: str, value: Any) -> None:
        if name.startswith("_"):
            super().__setattr__(name, value)
        else:
            action = self.set(name, value)
            action._conclude(action._receipt.secured())

    def __dir__(self) -> list[str]:
        try:
            return [*super().__dir__(), *self.schema["properties"], *self.schema["commands"]]
        except TrainlineError:
            return list(super().__dir__())

    def __repr__(self) -> str:
        return f"<{self.device_class} {self.name}>"

    def _rows(self) -> list[tuple[str, str, str]]:
        readings = self._hall.read(self.name)[self.name]
        if not readings:
            return [("", "its server is out of reach", "")]
        return [
            (name, f"{readings[name].value!r:.60} {about['unit']}", about["help"])
            for name, about in self.schema["properties"].items()
        ]

    def _repr_pretty_(self, printer: Any, _cycle: bool) -> None:
        printer.text(repr(self))
        if printer.indentation == 0:  # Not for each of a list.
            printer.text("".join(f"\n  {name:16} {value}" for name, value, _ in self._rows()))

    def _repr_html_(self) -> str:
        rows = ("".join(f"<td>{escape(cell)}</td>" for cell in row) for row in self._rows())
        body = "".join(f"<tr>{row}</tr>" for row in rows)
        return f"<table><caption>{escape(repr(self)[1:-1])}</caption>{body}</table>"
