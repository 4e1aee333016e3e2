"""Trainline's devices and detector for bluesky's RunEngine. It needs only bluesky's protocols."""

import asyncio
import math
import re
import sys
import threading
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from types import FrameType
from typing import Any, ClassVar, Self

from ._scan import HallClock, StepWriter, axes_in, metadata_in, positions_in
from .device import Action, Device, _plain
from .errors import Failed, Interrupted, Invalid, TrainlineError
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


@dataclass
class _Step:
    """Its trains are the first that were triggered in a span of the hall's time."""

    after: float
    until: float = math.inf
    ended: float = 0  # By `time.monotonic`.
    rows: list[LedgerRow] = field(default_factory=list)
    positions: dict[str, float] = field(default_factory=dict)


class Detector:
    """Records one run for a whole scan. Each step names the `trains` trains after its trigger.

    A step ends when they all have their verdicts. It fails if any was lost, unless `allow_lost`.
    Without `await_verdicts` it ends as soon as they have been triggered, and a loss fails a later
    step, or the end of the scan. Either way it becomes a row of the run's table of steps.
    If a further source is missing in a step's trains, the scan ends with a warning.
    `run_options` are those of `Hall.start_run`.
    """

    parent = None
    _MOST_AHEAD_S = 3.0  # Of the verdicts. A scan that has heard none for so long waits for them.
    _FLUSH_S = 2.0  # The run is stopped only then, so that an export that follows has all steps.

    def __init__(
        self,
        hall: Hall,
        trains: int = 1,
        name: str = "detector",
        *,
        allow_lost: bool = False,
        # Waiting costs each step 0.1 s or more. It is the default because only so can an event say
        # what was saved. Turn it off for short steps (journal/scans.md).
        await_verdicts: bool = True,
        **run_options: Any,
    ) -> None:
        if trains < 1:
            raise ValueError("a step needs at least one train")
        self.name = name
        self.hints = {"fields": [f"{name}_first_train" if await_verdicts else f"{name}_step"]}
        self.run: Run | None = None  # The present scan's, or else the last one's.
        self._hall = hall
        self._trains = trains
        self._allow_lost = allow_lost
        self._await_verdicts = await_verdicts
        self._run_options = run_options
        self._staged = False
        self._labels: dict[str, Any] | None = None  # Those that a scan has given the run.
        self._changed = threading.Condition()
        self._verdicts: dict[int, LedgerRow] = {}
        self._ended: Exception | None = None
        self._values: dict[str, int] = {}  # Of the last step.
        self._step_time = 0.0
        self._axes: list[str] = []
        self._unread: _Step | None = None
        self._unplaced: _Step | None = None  # It has been read, and its event has the positions.
        self._unsettled: deque[_Step] = deque()  # They await their verdicts.
        self._steps = self._short_steps = 0
        self._loss: Failed | None = None  # That no step has raised yet.
        self._taken: set[int] = set()  # The trains of the run's steps.
        self._next = 0  # No step may take an earlier train.
        self._triggers = 0
        self._triggered: Status | None = None

    def stage(self) -> list[Self]:
        self.run = self._hall.start_run(**self._run_options)
        self._staged, self._labels = True, None
        self._clock = HallClock(self._hall)
        # Such a train's time is when its first packet came, so it may have been exposed before.
        self._lag = self.run._period if self.run._has_own_ids else 0
        self._writer = StepWriter(self._hall, self.run.number)
        self._axes, self._unread, self._unplaced, self._loss = [], None, None, None
        self._unsettled.clear()
        self._steps = self._short_steps = 0
        self._verdicts, self._ended, self._next = {}, None, self.run.first_train
        self._taken = set()
        self._follower = threading.Thread(target=self._follow, args=(self.run,), daemon=True)
        self._follower.start()
        return [self]

    def unstage(self) -> list[Self]:
        if not (self._staged and self.run):
            return [self]
        self._staged = False
        try:
            self._place()
            with self._changed:
                self._triggers += 1
                self._changed.notify_all()
                self._changed.wait_for(lambda: not self._unsettled, self._FLUSH_S)
            self._writer.flush(self._FLUSH_S)
            # Somebody may have stopped this run, and started another.
            if self.run.refresh().last_train is None:
                self._hall.stop_run(self.run.number)
            self.run = self.run.wait()
            self._follower.join()
        finally:
            if lack := self._writer.close():
                warnings.warn(lack, stacklevel=1)
        if self._short_steps and not self._loss:
            warnings.warn(
                f"in {self._short_steps} of the {self._steps} steps of run {self.run.number}, "
                f"fewer than {self._trains} trains were triggered",
                stacklevel=1,
            )
        self._warn_of_sources(self.run)
        self._raise_loss()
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
        `comment` label its run, the rest becomes the run's metadata, and each step gets the
        positions of the scan's motors. What the run cannot hold only gives a warning.

        If a plan stages the detector once for several scans, one with other labels gets a new run.
        """
        if kind == "event" and f"{self.name}_run" in document["data"]:
            self._place(positions_in(document["data"], self._axes))
        if kind != "start" or not (self._staged and self.run):
            return
        labels = {name: _label_in(document, name) for name in ("sample", "proposal", "comment")}
        if self._labels not in (None, labels):
            self.unstage()
            self.stage()
        self._labels, self._axes = labels, axes_in(document)
        given = {name: value for name, value in labels.items() if value is not None}
        self._label(self.run, given, metadata_in(document))

    def _label(self, run: Run, labels: dict[str, Any], metadata: dict[str, Any]) -> None:
        try:
            if labels or metadata:
                run.edit(**labels, metadata=metadata)
        except TrainlineError as error:
            if not isinstance(error, Invalid) or len(labels) + len(metadata) == 1:
                names = ", ".join([*labels, *metadata])
                warnings.warn(f"run {run.number} has no {names}: {error}", stacklevel=1)
                return
            for name, value in labels.items():
                self._label(run, {name: value}, {})
            for key, value in metadata.items():
                self._label(run, {}, {key: value})

    def _follow(self, run: Run) -> None:
        ended: Exception = Failed(f"run {run.number} was stopped during the scan")
        try:
            for row in run.follow():
                with self._changed:
                    if row.train_id >= self._next:
                        self._verdicts[row.train_id] = row
                    self._settle(run)
                    self._changed.notify_all()
        except Exception as error:
            ended = error
        with self._changed:
            self._ended = ended
            self._settle(run)
            self._changed.notify_all()

    def trigger(self) -> Status:
        if not (self._staged and self.run):
            raise RuntimeError(f"{self.name} is not staged")
        run, now = self.run, time.monotonic()
        self._place()
        with self._changed:
            self._triggers = trigger = self._triggers + 1
            self._changed.notify_all()
        take = self._collect if self._await_verdicts else self._stand_still
        self._triggered = Status(lambda: take(run, now, trigger))
        return self._triggered

    def _gather(self, run: Run, step: _Step) -> bool:
        """Whether it has all its trains. Only its verdict says for sure when one was triggered."""
        if not step.rows and self._next not in self._verdicts:  # It need not wait for earlier ones.
            early = (it.train_id for it in self._verdicts.values() if it.triggered_at <= step.after)
            if (newest := max(early, default=0)) > self._next:
                self._next = newest
                self._verdicts = {t: row for t, row in self._verdicts.items() if t >= newest}
        while len(step.rows) < self._trains:
            row = self._verdicts.get(self._next)
            if row is None or row.triggered_at > step.until:
                return row is not None
            del self._verdicts[self._next]
            self._next += run.train_id_step
            if step.rows or row.triggered_at > step.after:
                step.rows.append(row)
        return True

    def _judge(self, step: _Step) -> Failed | None:
        self._taken.update(row.train_id for row in step.rows)
        lost = [row for row in step.rows if row.outcome == "lost"]
        if lost and not self._allow_lost:
            return Failed(f"train {lost[0].train_id} was lost: {lost[0].reason}")
        return None

    def _collect(self, run: Run, began: float, trigger: int) -> None:
        step = _Step(began + self._clock.bounds()[1] + self._lag)
        with self._changed:
            while trigger == self._triggers and not self._gather(run, step):
                if self._ended:
                    raise self._ended
                self._changed.wait()
            if trigger != self._triggers:  # The scan was paused, and takes this step again.
                return
            if loss := self._judge(step):
                raise loss
            complete = sum(row.outcome == "complete" for row in step.rows)
            self._end(step, run.number, step.rows[0].train_id, step.rows[-1].train_id, complete)

    def _stand_still(self, run: Run, began: float, trigger: int) -> None:
        """Lasts until the step's trains are surely over, whenever in a period it began."""

        def may_begin() -> bool:
            is_far_ahead = self._unsettled and self._unsettled[0].ended < began - self._MOST_AHEAD_S
            return not is_far_ahead or trigger != self._triggers

        with self._changed:
            if not may_begin():
                self._changed.wait_for(may_begin)
                began = time.monotonic()
            if trigger != self._triggers:
                return
            self._raise_loss()
            if self._ended:
                raise self._ended
        least, most = self._clock.bounds()
        period = run._period
        after = max(began + most + self._lag, run.first_trigger_at - period / 2)
        # A facility's triggers jitter, and its rate is not exact.
        until = after + (self._trains * 1.001 + 0.5) * period
        # The last train may take all of its period.
        time.sleep(max(0, until + period - least - time.monotonic()))
        with self._changed:
            if trigger == self._triggers:
                self._end(_Step(after, until, time.monotonic()), run.number, self._steps)

    def _end(self, step: _Step, *values: int) -> None:
        self._values = dict(zip(self._keys(), values, strict=True))
        self._unread, self._step_time = step, time.time()

    def _place(self, positions: dict[str, float] | None = None) -> None:
        """The step that was read last goes on to the run's table."""
        with self._changed:
            step, self._unplaced = self._unplaced, None
            if step and self.run:
                step.positions = positions or {}
                self._unsettled.append(step)
                self._settle(self.run)

    def _settle(self, run: Run) -> None:
        while self._unsettled and (self._gather(run, self._unsettled[0]) or self._ended):
            step = self._unsettled.popleft()
            self._loss = self._loss or self._judge(step)
            if len(step.rows) < self._trains:
                self._short_steps += 1
                if self._next not in self._verdicts:  # No more will come.
                    self._loss = self._loss or Failed(str(self._ended))
            first = step.rows[0].train_id if step.rows else self._next
            self._writer.add(first, len(step.rows), step.positions)

    def _raise_loss(self) -> None:
        loss, self._loss = self._loss, None
        if loss:
            raise loss

    def _keys(self) -> list[str]:
        keys = ("first_train", "last_train", "complete") if self._await_verdicts else ("step",)
        return [f"{self.name}_{key}" for key in ("run", *keys)]

    def read(self) -> Documents:
        _complete(self._triggered)
        if self._unread:
            self._unplaced, self._unread = self._unread, None
            self._steps += 1
        return {key: {"value": n, "timestamp": self._step_time} for key, n in self._values.items()}

    def describe(self) -> Documents:
        source = "trainline://ledger"
        return {key: {"source": source, "dtype": "integer", "shape": []} for key in self._keys()}
