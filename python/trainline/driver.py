"""What a device class in Python is written with. `trainline.serve` runs it."""

import inspect
import math
import operator
import typing
from collections.abc import Callable, Generator, Sequence
from dataclasses import KW_ONLY, dataclass
from functools import partial
from typing import Any, ClassVar, TypeVar

from . import _core
from .errors import Invalid

_Method = TypeVar("_Method", bound=Callable[..., Any])
_Ends = tuple[float, float]
_Motion = Generator[float, None, None]

_ANY = (-math.inf, math.inf)
# In the order of the server's own types, after "unknown".
_CONVERSIONS: dict[type, Callable[[Any], Any]] = {
    bool: bool,
    int: operator.index,
    float: float,
    str: str,
    list: lambda numbers: [float(number) for number in numbers],
}


class Refusal(Exception):
    """Raise it to turn a command down, having changed nothing."""


@dataclass
class Property:
    """A value that clients can only read. Assigning to it on the driver publishes it.

    `initial` is its first value, or only its type: bool, int, float, str, or list for numbers.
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


class Target(Property):
    """Writing it moves something, so a restart never repeats it, and a stop cancels it."""

    _ACCESS = 2


def command(method: _Method | None = None, /, *, allowed_in: Sequence[str] = ()) -> Any:
    """Makes a method a command. Its arguments are floats, unless annotated with another type."""
    if method is None:
        return partial(command, allowed_in=allowed_in)
    vars(method)["_allowed_in"] = allowed_in
    return method


class Driver:
    """One device. The keys of its table are passed to `__init__`, which must move nothing.

    Writing the property NAME calls `set_NAME(value)`, if there is one. Such a method, or a command,
    may be a generator: it is then underway until it returns, and each `yield` waits that many
    seconds. All of a driver's methods run one at a time.
    """

    poll_s = 1.0
    _link: _core.Link

    def poll(self) -> None:
        """Called at the start, and then every `poll_s` seconds."""

    def close(self) -> None:
        """Called when the server ends, or the driver has failed. Its threads must end here."""

    @property
    def name(self) -> str:
        return self._link.name()

    @property
    def index(self) -> int:
        """The {n} in its name."""
        return self._link.index()

    @property
    def state(self) -> str:
        return str(self._link.value("state"))

    @state.setter
    def state(self, state: str) -> None:
        self._link.set_state(state)

    def after(self, seconds: float, job: Callable[[], object]) -> None:
        """Runs `job` in turn with the driver's methods. Any thread may call this."""
        self._link.after(seconds, job)

    def remember(self, name: str) -> None:
        """Makes that property's present value its first one after a restart."""
        self._link.remember(name)


class _Runner:
    """Turns the server's calls into those of one driver, and steps its generators."""

    def __init__(self, cls: type[Driver], keys: dict[str, Any], link: _core.Link) -> None:
        self._link = link
        self._motion: _Motion | None = None
        self._driver = cls.__new__(cls)
        self._driver._link = link
        cls.__init__(self._driver, **keys)
        if cls.poll is not Driver.poll:
            link.after(0, self._poll)

    def write(self, name: str, value: Any) -> bool:
        handler = getattr(self._driver, f"set_{name}", None)
        return handler is not None and self._begin(handler(value))

    def call(self, name: str, arguments: list[Any]) -> bool:
        result = getattr(self._driver, name)(*arguments)
        if name == "stop":
            self._cut_short("it was stopped")
        underway = self._begin(result)
        if name == "stop" and not underway:
            self._rest()
        return underway

    def close(self) -> None:
        try:
            if self._motion:
                self._motion.close()
        finally:
            self._driver.close()

    def _poll(self) -> None:
        self._driver.poll()
        self._link.after(self._driver.poll_s, self._poll)

    def _begin(self, result: object) -> bool:
        """Whether the command is now underway."""
        if not isinstance(result, Generator):
            return False
        # First, so that the old one's `finally` cannot undo what the new one starts.
        self._cut_short("a later command replaced it")
        try:
            underway = self._advance(result)
        finally:
            if not self._motion:
                self._rest()
        if underway and self._driver.state == "ON":
            self._driver.state = "MOVING"
        return underway

    def _advance(self, motion: _Motion) -> bool:
        self._motion = None
        try:
            seconds = next(motion)
        except StopIteration:
            return False
        self._motion = motion
        self._link.after(seconds or 0, partial(self._resume, motion))
        return True

    def _resume(self, motion: _Motion) -> None:
        if motion is self._motion and not self._advance(motion):
            self._rest()
            self._link.finish()

    def _cut_short(self, cause: str) -> None:
        motion, self._motion = self._motion, None
        if motion:
            motion.close()
            self._link.interrupt(cause)

    def _rest(self) -> None:
        if self._driver.state == "MOVING":
            self._driver.state = "ON"


def _declare_command(name: str, method: Any) -> _core.CommandSpec:
    hints = typing.get_type_hints(method)
    arguments = []
    for argument in list(inspect.signature(method).parameters)[1:]:
        hint = hints.get(argument, float)
        arguments.append(Property(typing.get_origin(hint) or hint)._declare(argument))
    return _core.CommandSpec(name, arguments, method._allowed_in, inspect.getdoc(method) or "")


def _declare(cls: type[Driver]) -> tuple[_core.Schema, Callable[[dict[str, Any]], object]]:
    """The class's schema, and what checks the keys of one of its tables."""
    members: dict[str, Any] = {}
    for base in reversed(cls.__mro__):
        members |= vars(base)
    properties = {name: it for name, it in members.items() if isinstance(it, Property)}
    commands = {name: it for name, it in members.items() if hasattr(it, "_allowed_in")}
    for name in [*properties, *commands]:
        if name == "reset" or hasattr(Driver, name):
            raise Invalid(f"{cls.__name__}: every driver has {name!r} already; use another name")
    for name, it in members.items():
        if inspect.iscoroutinefunction(it) and (name in commands or name.startswith("set_")):
            raise Invalid(f"{cls.__name__}.{name} is async; to wait, yield the seconds")
    for name, it in properties.items():
        if isinstance(it, Target) and f"set_{name}" not in members:
            raise Invalid(f"{cls.__name__} needs a method set_{name}, to move to its target")

    def prepare(keys: dict[str, Any]) -> Callable[[_core.Link], _Runner]:
        # The server reads every number of a table as a float.
        keys = {
            k: int(v) if isinstance(v, float) and v.is_integer() else v for k, v in keys.items()
        }
        inspect.signature(cls).bind(**keys)
        return partial(_Runner, cls, keys)

    schema = _core.Schema(
        inspect.cleandoc(cls.__doc__ or ""),
        [it._declare(name) for name, it in properties.items()],
        [_declare_command(name, it) for name, it in commands.items()],
    )
    return schema, prepare
