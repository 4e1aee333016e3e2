"""Runs a driver's code for the server."""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable, Generator, Iterator
from functools import partial
from typing import Any

from . import _core
from .driver import Driver, Refusal

_Motion = Generator[float, None, None]


class Unconfirmed(Exception):
    """A command was not carried out, but has had an effect. Its outcome is unknown."""


def _too_late(refusal: Refusal) -> Unconfirmed:
    return Unconfirmed(f"{refusal}, but it has ended the command before it")


def members_of(cls: type[Driver]) -> dict[str, Any]:
    """What the class defines or inherits. Driver's own defaults yield to every other base."""
    members = dict(vars(Driver))
    for base in reversed(cls.__mro__[:-1]):
        if base is not Driver:
            members |= vars(base)
    return members


def _steps_left(result: object) -> _Motion | None:
    """What a method has yet to do, now that it has returned `result`."""

    async def outcome_of(awaitable: Awaitable[object]) -> object:
        return await awaitable

    def steps_of(iterator: Iterator[float]) -> _Motion:
        yield from iterator

    # Loading a class refuses async methods, but it cannot see one that a plain method calls.
    while inspect.isawaitable(result):
        result = asyncio.run(outcome_of(result))
    if inspect.isasyncgen(result):
        raise TypeError(f"{result.__qualname__} is async; to wait, yield the seconds")
    return steps_of(result) if isinstance(result, Iterator) else None


class Runner:
    """Turns the server's calls into those of one driver, and steps its generators."""

    def __init__(self, cls: type[Driver], keys: dict[str, Any], link: _core.Link) -> None:
        self._link = link
        self._motion: _Motion | None = None
        self._jobs: set[_Motion] = set()  # Polls and jobs that are waiting at a `yield`.
        self._driver = cls.__new__(cls)
        self._driver._link = link
        self._driver._later = self._later
        members = members_of(cls)
        if isinstance(members["poll_s"], int | float):
            self._driver.poll_s = members["poll_s"]
        cls.__init__(self._driver, **keys)
        if members["poll"] is not Driver.poll or "poll" in vars(self._driver):
            self._later(0, self._poll)

    def write(self, name: str, value: Any) -> bool:
        handler = getattr(self._driver, f"set_{name}", None)
        self._link.require_wanted()  # The wait for the interpreter's lock has no limit.
        return handler is not None and self._begin(_steps_left(handler(value)))

    def call(self, name: str, arguments: list[Any]) -> bool:
        method = getattr(self._driver, name)
        parameters = inspect.signature(method).parameters.values()
        keywords = [it.name for it in parameters if it.kind is it.KEYWORD_ONLY]
        split = len(arguments) - len(keywords)
        named = dict(zip(keywords, arguments[split:], strict=True))
        self._link.require_wanted()
        motion = _steps_left(method(*arguments[:split], **named))
        has_stopped = name == "stop" and self._motion is not None
        if has_stopped:
            self._cut_short("it was stopped")
        try:
            underway = self._begin(motion)
        except Refusal as refusal:
            if has_stopped:
                raise _too_late(refusal) from None
            raise
        if name == "stop" and not underway:
            self._rest()
        return underway

    def close(self) -> None:
        try:
            for unfinished in filter(None, [self._motion, *self._jobs]):
                unfinished.close()
        finally:
            for seconds in _steps_left(self._driver.close()) or ():
                time.sleep(seconds or 0)

    def _poll(self) -> _Motion:
        while True:
            yield from _steps_left(self._driver.poll()) or ()
            yield self._driver.poll_s

    def _later(self, seconds: float, job: Callable[[], object]) -> None:
        self._link.after(seconds, lambda: self._step_job(_steps_left(job())))

    def _step_job(self, job: _Motion | None) -> None:
        if job is None:
            return
        try:
            self._link.after(next(job) or 0, partial(self._step_job, job))
            self._jobs.add(job)
        except StopIteration:
            self._jobs.discard(job)

    def _begin(self, motion: _Motion | None) -> bool:
        """Whether the command is now underway."""
        if motion is None:
            return False
        replaces = self._motion is not None
        # First, so that the old one's `finally` cannot undo what the new one starts.
        self._cut_short("a later command replaced it")
        try:
            if replaces:
                self._require_still_wanted()
            underway = self._advance(motion)
        except Refusal as refusal:
            if replaces:
                raise _too_late(refusal) from None
            raise
        finally:
            if not self._motion:
                self._rest()
        if underway and self._driver.state == "ON":
            self._driver.state = "MOVING"
        return underway

    def _require_still_wanted(self) -> None:
        """Ending the command before may have taken long."""
        try:
            self._link.require_wanted()
        except RuntimeError as lapse:
            raise Refusal(str(lapse)) from None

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
