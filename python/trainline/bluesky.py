"""Trainline's devices and detector for bluesky's RunEngine. It needs only bluesky's protocols."""

import asyncio
import re
import sys
import threading
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from types import FrameType
from typing import Any, ClassVar, Self

from . import _core
from .device import Action, Device, _plain
from .errors import Failed, Interrupted, TrainlineError
from .hall import Hall
from .records import LedgerRow
from .run import Run

Documents = dict[str, Any]  # By data key.

_DTYPES = {"text": "string", "numbers": "array"}
_SERVERS_OWN = ("state", "status", "alarm", "lockedBy")
_NOT_WORKING = ("INIT", "ERROR", "UNKNOWN")


class Status:
    """Runs `work` on a thread, and is done when it returns or raises."""

    def __init__(self, work: Callable[[], object]) -> None:
        self._future: Future[object] = Future()
        threading.Thread(target=self._run, args=(work,), daemon=True).start()

    def _run(self, work: Callable[[], object]) -> None:
        try:
            self._future.set_result(work())
        except Exception as error:
            self._future.set_exception(error)

    def add_callback(self, callback: Callable[[Self], object]) -> None:
        self._future.add_done_callback(lambda _: callback(self))

    def exception(self, timeout: float | None = 0.0) -> BaseException | None:
        return self._future.exception(timeout)

    @property
    def done(self) -> bool:
        return self._future.done()

    @property
    def success(self) -> bool:
        return self.done and self.exception() is None


def _complete(trigger: Status | None) -> None:
    """A pause ends the plan's wait for a trigger, and with no replay the plan goes on to read."""
    if trigger and (error := trigger.exception(None)):
        raise error


@dataclass
class _Write:
    value: Any
    action: Action
    paused: bool = False
    pardoned: bool = False

    def wait(self) -> None:
        try:
            self.action.wait()
        except Interrupted:
            if not self.pardoned:
                raise


class Signal:
    """One property, to read at each step or, if it is writable, to scan."""

    parent = None

    def __init__(self, device: Device, property: str, name: str | None = None) -> None:
        self.device = device
        self.property = property
        self.name = name or re.sub(r"\W+", "_", f"{device.name}_{property}")
        self.hints = {"fields": [self.name]}
        self._write: _Write | None = None
        self._status: Status | None = None
        self._paused_in: object = None
        self._to_repeat: _Messages | None = None

    def read(self) -> Documents:
        value, changed = self.device.read(self.property)
        if self.property not in _SERVERS_OWN and self.device.get("state") in _NOT_WORKING:
            value = None  # As in a run's files.
        return {self.name: {"value": value, "timestamp": changed}}

    def describe(self) -> Documents:
        value = self.device.get(self.property)
        vars(self.device).pop("schema", None)  # Its server may have restarted with another.
        about = self.device.schema["properties"][self.property]
        key = {
            "source": f"trainline://{self.device.name}/{self.property}",
            "dtype": _DTYPES.get(about["type"], about["type"]),
            "shape": [len(value)] if isinstance(value, list) else [],
            "units": about["unit"],
        }
        return {self.name: key}

    def set(self, value: Any) -> Status:
        earlier = self._write
        if earlier and earlier.paused and not earlier.action.done:
            if earlier.value == _plain(value):
                self._status = Status(earlier.wait)
                return self._status
            earlier.pardoned = True
        self._write = _Write(_plain(value), self.device.set(self.property, value))
        self._status = Status(self._write.wait)
        return self._status

    def pause(self) -> None:
        """A write goes on through a pause, and may still be underway when its step is repeated."""
        if self._write:
            self._write.paused = True
            self._paused_in = plan = _present_plan()
            self._to_repeat = _messages_to_repeat(plan)
            self._to_repeat.taken = False

    async def resume(self) -> None:
        """The pause has ended the plan's wait for the write, and only a replay repeats that."""
        messages, self._to_repeat = self._to_repeat, None
        if messages is None or not self._write or self._write.action.done:
            return
        is_replayed = messages.taken and _sets(messages, self)
        if not is_replayed and _has_begun_to_wait(self._paused_in, self._status):
            _run_next(self._paused_in, self._messages_for(self._write.value))

    def _messages_for(self, value: Any) -> list[Any]:
        from bluesky import Msg

        group = f"resumed write of {self.name}"
        return [Msg("set", self, value, group=group), Msg("wait", group=group)]


def _present_plan() -> object:
    """The RunEngine runs each plan as a task."""
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


class _Messages(deque[Any]):
    """Notices whether the RunEngine takes them. Any device's `NoReplayAllowed` makes it not."""

    taken = False

    def __iter__(self) -> Iterator[Any]:
        self.taken = True
        return super().__iter__()


def _engine_of(plan: Any) -> Any:
    return plan.get_coro().cr_frame.f_locals["self"]


def _messages_to_repeat(plan: Any) -> _Messages:
    """Those since the last checkpoint. The RunEngine has no public way to them."""
    try:
        engine = _engine_of(plan)
        if type(engine._msg_cache) is deque:
            engine._msg_cache = _Messages(engine._msg_cache)
    except (AttributeError, KeyError):
        return _Messages()
    return engine._msg_cache if isinstance(engine._msg_cache, _Messages) else _Messages()


def _sets(messages: _Messages, signal: Signal) -> bool:
    return any(it.command == "set" and it.obj is signal for it in messages)


def _has_begun_to_wait(plan: Any, status: Status | None) -> bool:
    """The RunEngine forgets a status as it begins to wait for it."""
    try:
        return not any(status in group for group in _engine_of(plan)._status_objs.values())
    except (AttributeError, KeyError):
        return False


def _run_next(plan: Any, messages: list[Any]) -> bool:
    """Puts them before all else that the RunEngine is to do, as a suspender does with its own."""
    try:
        engine = _engine_of(plan)
        plans, responses = engine._plan_stack, engine._response_stack
    except (AttributeError, KeyError):
        return False
    plans.append(message for message in messages)
    responses.append(None)
    return True


@dataclass
class _Move(_Write):
    plan: object = None

    def pardon(self, success: bool) -> bool:
        """Returns whether its own plan is cutting it short."""
        self.pardoned |= success and self.plan is _present_plan() and not self.action.done
        return self.pardoned and success


def _stopped_in_turn_by(caller: FrameType) -> list[Any]:
    """All that a plan has moved, if `caller` is the RunEngine stopping one after another."""
    if caller.f_code.co_name != "_stop_movable_objects":
        return []
    return list(getattr(caller.f_locals.get("self"), "_movable_objs_touched", ()))


class Motor(Signal):
    """A step succeeds only if the motor arrived."""

    def __init__(self, device: Device, name: str | None = None) -> None:
        super().__init__(device, "actualPosition", name or re.sub(r"\W+", "_", device.name))
        self._move: _Move | None = None  # Given since the last `stop`.
        self._stopped: _Move | None = None  # Cut short by the last `stop`.
        self._owed: tuple[_Move, _Messages] | None = None  # Cut short by a pause.

    def set(self, value: Any) -> Status:
        self._move = _Move(value, self.device.set("targetPosition", value), plan=_present_plan())
        self._stopped = self._owed = None
        return Status(self._move.wait)

    def locate(self) -> dict[str, float]:
        return {"setpoint": self.device.targetPosition, "readback": self.device.actualPosition}

    def stop(self, success: bool = True) -> None:
        """The move's status fails, unless its own plan stops it with `success`, as in a pause."""
        move, self._move = self._move, None
        self._stopped = move if move and move.pardon(success) else None
        for other in _stopped_in_turn_by(sys._getframe(1)):
            if isinstance(other, Motor) and other._move and not other._move.action.done:
                other._move.pardon(success)
                Status(partial(other.device.call, "stop"))  # This one's server may not answer.
        self.device.call("stop")

    def pause(self) -> None:
        """Has the RunEngine repeat the move that its `stop` has just cut short, also if that is
        from before the last checkpoint. A move in `resume` could not be paused."""
        move, self._stopped = self._stopped, None
        if not move or move.plan is not _present_plan():
            return
        messages = _messages_to_repeat(move.plan)
        if not _sets(messages, self):
            messages.extendleft(reversed(self._messages_for(move.value)))
        messages.taken = False
        self._owed = move, messages

    async def resume(self) -> None:
        """Completes the move if the RunEngine is not going to repeat it."""
        if not (owed := self._owed):
            return
        move, messages = owed
        if messages.taken or not isinstance(move.plan, asyncio.Task) or move.plan.done():
            return
        if _run_next(move.plan, self._messages_for(move.value)):
            self._owed = None
            return
        self._move = _Move(
            move.value, self.device.set("targetPosition", move.value), plan=move.plan
        )
        action = self._move.action
        while not action.done:
            await asyncio.sleep(0.02)
        action.wait()
        self._owed = None


@dataclass
class _Measurement:
    live: "Live"
    plan: object

    def plan_has_ended(self) -> bool:
        return isinstance(self.plan, asyncio.Task) and self.plan.done()


class Live(Signal):
    """A `detector` device's hit rate or intensity, over the `trains` trains after each trigger.

    It records nothing, and also works between runs. Several of one device measure in turn.
    """

    _changed = threading.Condition()
    _underway: ClassVar[dict[str, _Measurement]] = {}  # By device. Each makes one at a time.

    def __init__(
        self,
        device: Device,
        property: str = "meanHitRate",
        trains: int = 5,
        name: str | None = None,
    ) -> None:
        super().__init__(device, property, name)
        self._trains = trains
        self._wanted: _Measurement | None = None  # A repeated step replaces the one before.
        self._result: Documents = {}
        self._triggered: Status | None = None

    def trigger(self) -> Status:
        self._wanted = measurement = _Measurement(self, _present_plan())
        self._triggered = Status(lambda: self._measure(measurement))
        return self._triggered

    def read(self) -> Documents:
        _complete(self._triggered)
        return self._result or super().read()

    def _measure(self, mine: _Measurement) -> None:
        name = self.device.name

        def has_turn() -> bool:
            other = self._underway.get(name)
            return not other or other.live is self or other.plan is not mine.plan

        try:
            with self._changed:
                self._changed.wait_for(has_turn)
                if self._wanted is not mine or mine.plan_has_ended():
                    return
                self._underway[name] = mine
                action = self.device.call("measure", self._trains)
            action.wait()
            with self._changed:
                if self._wanted is mine:
                    self._result = super().read()
        except Interrupted:
            if self._wanted is mine:
                raise
        finally:
            with self._changed:
                if self._underway.get(name) is mine:
                    del self._underway[name]
                self._changed.notify_all()


def _label_in(document: dict[str, Any], name: str) -> Any:
    value = document.get(name)
    if isinstance(value, dict):
        value = value.get("name", value)
    return (
        int(value) if name == "proposal" and isinstance(value, str) and value.isdecimal() else value
    )


class _HallClock:
    """The hall's time. It is asked for again and again, since any wall clock may step or drift."""

    _REST = 20  # So that a front-end that is slow to answer costs a scan only a twentieth.

    def __init__(self, hall: Hall) -> None:
        self._hall = hall
        self._ahead = time.time() - time.monotonic()
        self._due = time.monotonic()
        self.at(self._due)

    def at(self, instant: float) -> float:
        """`instant` is a recent one, by `time.monotonic`."""
        asked, wall = time.monotonic(), time.time()
        if asked >= self._due:
            if ahead := _core.clock_ahead(self._hall._config):  # 0 if no front-end answers.
                self._ahead = wall + ahead - asked
            self._due = asked + self._REST * (time.monotonic() - asked)
        return instant + self._ahead


class Detector:
    """Records one run for a whole scan. Each step names the `trains` trains after its trigger.

    A step ends when they all have their verdicts. It fails if any was lost, unless `allow_lost`.
    If a further source is missing in a step's trains, the scan ends with a warning.
    `run_options` are those of `Hall.start_run`.
    """

    parent = None

    def __init__(
        self,
        hall: Hall,
        trains: int = 1,
        name: str = "detector",
        *,
        allow_lost: bool = False,
        **run_options: Any,
    ) -> None:
        if trains < 1:
            raise ValueError("a step needs at least one train")
        self.name = name
        self.hints = {"fields": [f"{name}_first_train"]}
        self.run: Run | None = None  # The present scan's, or else the last one's.
        self._hall = hall
        self._trains = trains
        self._allow_lost = allow_lost
        self._run_options = run_options
        self._staged = False
        self._labels: dict[str, Any] | None = None  # Those that a scan has given the run.
        self._changed = threading.Condition()
        self._verdicts: dict[int, LedgerRow] = {}
        self._ended: Exception | None = None
        self._step: dict[str, int] = {}
        self._step_time = 0.0
        self._taken: set[int] = set()  # The trains of the run's steps.
        self._next = 0  # No step may take an earlier train.
        self._triggers = 0
        self._triggered: Status | None = None

    def stage(self) -> list[Self]:
        self.run = self._hall.start_run(**self._run_options)
        self._staged, self._labels = True, None
        self._clock = _HallClock(self._hall)
        self._verdicts, self._ended, self._next = {}, None, self.run.first_train
        self._taken = set()
        self._follower = threading.Thread(target=self._follow, args=(self.run,), daemon=True)
        self._follower.start()
        return [self]

    def unstage(self) -> list[Self]:
        if self._staged and self.run:
            self._staged = False
            # Somebody may have stopped this run, and started another.
            if self.run.refresh().last_train is None:
                self._hall.stop_run(self.run.number)
            self.run = self.run.wait()
            self._follower.join()
            self._warn_of_sources(self.run)
        return [self]

    def _warn_of_sources(self, run: Run) -> None:
        """A source's verdicts can come `late_s` after a step, which is too long to wait in each."""
        for name, rows in run.source_ledgers().items():
            due = [row for row in rows if row.train_id in self._taken]
            if missing := [row for row in due if row.outcome == "missing"]:
                warnings.warn(
                    f"{name} is missing in {len(missing)} of the scan's {len(due)} trains in run "
                    f"{run.number}: {missing[0].reason}",
                    stacklevel=1,
                )

    def take_labels(self, kind: str, document: dict[str, Any]) -> None:
        """After `RE.subscribe(detector.take_labels)`, a scan's metadata `sample`, `proposal` and
        `comment` label its run. One that cannot be a label only gives a warning.

        If a plan stages the detector once for several scans, one with other labels gets a new run.
        """
        if kind != "start" or not (self._staged and self.run):
            return
        labels = {name: _label_in(document, name) for name in ("sample", "proposal", "comment")}
        if self._labels not in (None, labels):
            self.unstage()
            self.stage()
        self._labels = labels
        for name, value in labels.items():
            try:
                if value is not None:
                    self.run.edit(**{name: value})
            except TrainlineError as error:
                warnings.warn(f"run {self.run.number} has no {name}: {error}", stacklevel=1)

    def _follow(self, run: Run) -> None:
        ended: Exception = Failed(f"run {run.number} was stopped during the scan")
        try:
            for row in run.follow():
                with self._changed:
                    self._verdicts[row.train_id] = row
                    self._changed.notify_all()
        except Exception as error:
            ended = error
        with self._changed:
            self._ended = ended
            self._changed.notify_all()

    def trigger(self) -> Status:
        if not (self._staged and self.run):
            raise RuntimeError(f"{self.name} is not staged")
        run, now = self.run, time.monotonic()
        with self._changed:
            self._triggers = trigger = self._triggers + 1
            self._changed.notify_all()
        self._triggered = Status(lambda: self._collect(run, self._clock.at(now), trigger))
        return self._triggered

    def _rows_after(self, after: float, step: int) -> list[LedgerRow]:
        """All of a step's, or none. Only its verdict says for sure when a train was triggered."""
        early = (t + step for t, row in self._verdicts.items() if row.triggered_at <= after)
        self._next = max([self._next, *early])
        self._verdicts = {t: row for t, row in self._verdicts.items() if t >= self._next}
        trains = range(self._next, self._next + self._trains * step, step)
        decided = all(train in self._verdicts for train in reversed(trains))
        return [self._verdicts[train] for train in trains] if decided else []

    def _collect(self, run: Run, after: float, trigger: int) -> None:
        with self._changed:
            while True:
                if trigger != self._triggers:  # The scan was paused, and takes this step again.
                    return
                enough = len(self._verdicts) >= self._trains
                if enough and (rows := self._rows_after(after, run.train_id_step)):
                    break
                if self._ended:
                    raise self._ended
                self._changed.wait()
            self._next = rows[-1].train_id + run.train_id_step
            self._taken.update(row.train_id for row in rows)
        lost = [row for row in rows if row.outcome == "lost"]
        if lost and not self._allow_lost:
            raise Failed(f"train {lost[0].train_id} was lost: {lost[0].reason}")
        complete = sum(row.outcome == "complete" for row in rows)
        values = (run.number, rows[0].train_id, rows[-1].train_id, complete)
        self._step = dict(zip(self._keys(), values, strict=True))
        self._step_time = time.time()

    def _keys(self) -> list[str]:
        return [f"{self.name}_{key}" for key in ("run", "first_train", "last_train", "complete")]

    def read(self) -> Documents:
        _complete(self._triggered)
        return {key: {"value": n, "timestamp": self._step_time} for key, n in self._step.items()}

    def describe(self) -> Documents:
        source = "trainline://ledger"
        return {key: {"source": source, "dtype": "integer", "shape": []} for key in self._keys()}
