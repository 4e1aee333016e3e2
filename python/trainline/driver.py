"""What a device class in Python is written with. `trainline.serve` runs it."""

import math
import operator
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass
from functools import partial
from numbers import Integral, Real
from typing import Any, ClassVar, TypeVar

from . import _core
from .errors import Invalid

_Method = TypeVar("_Method", bound=Callable[..., Any])
_Ends = tuple[float, float]

_ANY = (-math.inf, math.inf)


# Each gives None, which is unknown, for a value that its type would turn into another.


def _as_integer(value: Any) -> int | None:
    if isinstance(value, Real) and not isinstance(value, Integral):
        return int(float(value)) if float(value).is_integer() else None
    return operator.index(value)


def _as_boolean(value: Any) -> bool | None:
    if isinstance(value, str | bytes) or (isinstance(value, Real) and _as_integer(value) is None):
        return None
    return bool(value)


def _as_text(value: Any) -> str:
    return value.decode(errors="replace") if isinstance(value, bytes | bytearray) else str(value)


def _as_numbers(value: Any) -> list[float] | None:
    return None if isinstance(value, str) else [float(number) for number in value]


# In the order of the server's own types, after "unknown".
_CONVERSIONS: dict[type, Callable[[Any], Any]] = {
    bool: _as_boolean,
    int: _as_integer,
    float: float,
    str: _as_text,
    list: _as_numbers,
}


class Refusal(Exception):
    """Raise it to turn a command down, having changed nothing."""


@dataclass
class Property:
    """A value that clients can only read. Assigning to it on the driver publishes it.

    `initial` is its first value, or only its type: bool, int, float, str, or list for numbers.
    Clients do not get a reading's first value, which nothing has measured.
    """

    _ACCESS: ClassVar[int] = 0

    initial: Any = float
    _: KW_ONLY
    unit: str = ""
    limits: _Ends = _ANY  # Writes outside are refused.
    warning: _Ends = _ANY  # Values outside raise the device's alarm.
    alarm: _Ends = _ANY
    allowed_in: Sequence[str] = ()  # The states in which it can be written; by default, all.
    help: str = ""

    def __post_init__(self) -> None:
        known = not isinstance(self.initial, type)
        kind = type(self.initial) if known else self.initial
        if kind not in _CONVERSIONS:
            raise Invalid(f"a device's value is a bool, int, float, str or list, not {kind}")
        self._type = kind
        self._first = self._convert(self.initial if known else None)

    def __set_name__(self, _owner: type, name: str) -> None:
        self._name = name

    def __get__(self, driver: "Driver | None", _owner: type) -> Any:
        return self if driver is None else driver._link.value(self._name)

    def __set__(self, driver: "Driver", value: Any) -> None:
        driver._link.publish(self._name, self._convert(value))

    def _convert(self, value: Any) -> Any:
        return None if value is None else _CONVERSIONS[self._type](value)

    def _declare(self, name: str) -> _core.Property:
        kind = list(_CONVERSIONS).index(self._type) + 1
        ranges = (self.limits, self.warning, self.alarm)
        return _core.Property(
            name, kind, self._ACCESS, self._first, self.unit, *ranges, self.allowed_in, self.help
        )


class Setting(Property):
    """Clients can write it, and it survives a restart. Writing it must move nothing."""

    _ACCESS = 1

    def __set__(self, driver: "Driver", value: Any) -> None:
        driver._link.publish_setting(self._name, self._convert(value))


class Target(Property):
    """Writing it moves something, so a restart never repeats it, and a stop cancels it."""

    _ACCESS = 2


def command(method: _Method | None = None, /, *, allowed_in: Sequence[str] = ()) -> Any:
    """Makes a method a command. Its arguments are floats, unless annotated with another type."""
    if method is None:
        return partial(command, allowed_in=allowed_in)
    vars(getattr(method, "__func__", method))["_allowed_in"] = allowed_in
    return method


class Driver:
    """One device. The keys of its table are passed to `__init__`, which must move nothing.

    Writing the property NAME calls `set_NAME(value)`, if there is one. Such a method, or a command,
    may be a generator: it is then underway until it returns, and each `yield` waits that many
    seconds. All of a driver's methods run one at a time.
    """

    poll_s = 1.0
    _link: _core.Link
    _later: Callable[[float, Callable[[], object]], None]

    # These two pass the call on, so that they hide no method of a base that is listed later.

    def poll(self) -> Any:
        """Called at the start, and then `poll_s` seconds after each call has ended."""
        return getattr(super(), "poll", lambda: None)()

    def close(self) -> Any:
        """Called when the server ends, or the driver has failed. Its threads must end here."""
        return getattr(super(), "close", lambda: None)()

    @property
    def name(self) -> str:
        return self._link.name()

    @property
    def index(self) -> int:
        """The {n} in its name."""
        return self._link.index()

    @property
    def state(self) -> str:
        return self._link.state()

    @state.setter
    def state(self, state: str) -> None:
        self._link.set_state(state)

    def after(self, seconds: float, job: Callable[[], object]) -> None:
        """Runs `job` in turn with the driver's methods. Any thread may call this."""
        self._later(seconds, job)

    def remember(self, name: str) -> None:
        """Makes that property's present value its first one after a restart."""
        self._link.remember(name)
