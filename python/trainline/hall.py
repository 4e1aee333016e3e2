import math
import os
import threading
import time
import warnings
from collections.abc import Iterable, Mapping
from datetime import date, datetime
from os import PathLike
from typing import Any, Literal

from . import _core
from ._connection import Connection, _names
from .device import Action, Device, _plain
from .errors import Invalid, TrainlineError, check
from .records import Difference, Value
from .run import Run, labels_of, pulse_list
from .source import Source
from .stream import Frames, Stream

Settings = Mapping[str, Mapping[str, Value]]  # By device and property.


def connect(
    config: str | PathLike[str] = "trainline.toml", *, timeout: float = 5, who: str = ""
) -> "Hall":
    """Connects to the hall that `config` describes. The connection mends itself.

    `timeout` is each request's deadline in seconds. `who` is the name that the history shows for
    commands, by default user@host.
    """
    return Hall(config, timeout, who)


class Hall(Connection):
    """A hall's devices and runs. Several threads may use it; a forked process may not."""

    def __init__(self, config: str | PathLike[str], timeout: float, who: str) -> None:
        super().__init__(config, timeout, who)
        self._file = config
        self._path = os.path.abspath(config)
        self._sources: dict[str, Source] = {}
        self._sources_lock = threading.Lock()

    def __getitem__(self, name: str) -> Device:
        return Device(self, name, self._core.class_of(name))

    def __contains__(self, name: str) -> bool:
        return "*" not in name and bool(self._core.find([name]))

    def devices(self, *patterns: str) -> list[Device]:
        """Those that match a pattern, in which `*` matches anything, or else all."""
        return [Device(self, *found) for found in self._core.find(patterns or ["*"])]

    def get(self, device: str, name: str) -> Any:
        return self[device].get(name)

    def set(self, device: str, name: str, value: Value, *, timeout: float | None = None) -> Action:
        return self[device].set(name, value, timeout=timeout)

    def call(
        self, device: str, command: str, *arguments: Value, timeout: float | None = None
    ) -> Action:
        return self[device].call(command, *arguments, timeout=timeout)

    def save(self, *patterns: str) -> dict[str, dict[str, Value]]:
        """Settings and positions. As JSON, this is what `trainline settings save` writes.

        A warning names the values that it leaves out, as they are unknown or cannot be restored.
        """
        saved, left_out = self._core.save(patterns or ["*"])
        if left_out:
            warnings.warn(left_out, stacklevel=2)
        return saved

    def compare(self, saved: Settings) -> list[Difference]:
        return [Difference(*row) for row in self._core.compare(_plain_settings(saved))]

    def restore(self, saved: Settings, *, move: bool = False) -> list[Difference]:
        """Writes the settings that differ, and with `move` the positions, and returns them.

        It tries them all, and then raises an ExceptionGroup if any was refused or did not finish.
        That exception, or a KeyboardInterrupt, has a note of each value that was written.
        """
        options = _core.CommandOptions(self.timeout, "", self.who)
        results: list[tuple[tuple[Any, ...], tuple[int, str, str]]] = []
        try:
            self._core.restore(_plain_settings(saved), move, options, self._locks, results)
            _check_restored(results)
        except (KeyboardInterrupt, ExceptionGroup) as error:
            for (device, name, value, was, _), (exit_code, _, _) in results:
                if exit_code == 0:
                    error.add_note(f"wrote {device} {name}: {was!r:.80} -> {value!r:.80}")
            raise
        return [Difference(*row) for row, _ in results]

    def train_id(self, at: float | None = None) -> int:
        """The newest train triggered at a Unix time, or now by this machine's clock."""
        # A trigger's time, cut to microseconds and held in a float, still names its own train.
        nanoseconds = time.time_ns() if at is None else int(at * 1e9) + 1500
        return self._config.beat_at(nanoseconds).train_at(nanoseconds)

    def start_run(
        self,
        trains: int | None = None,
        *,
        dark: bool = False,
        processing: Literal["raw", "offset", "photons"] | None = None,
        keep: Literal["all", "hits", "spots", "none"] = "all",
        also_keep: float | None = None,
        pulses: Iterable[int] | None = None,
        cells: Iterable[int] | None = None,
        sample: str | None = None,
        proposal: int | None = None,
        comment: str | None = None,
        sources: Iterable[str] | None = None,
        metadata: Mapping[str, Any] | None = None,
        queue: bool = False,
        first_train: int | None = None,
        integrate: bool = False,
        q_range: tuple[float, float] | None = None,
        q_bins: int | None = None,
    ) -> Run:
        """Without `trains`, the run lasts until `stop_run`.

        `pulses` are the IDs of the pulses that each train has, and `cells` their memory cells.
        `also_keep` is the percentage of all frames that is kept whatever they hold.
        `sources` are those of the `[[sources]]` to record: by default all, or none in a dark run.
        `metadata` are free keys, with any values that JSON can hold.
        With `queue`, if runs have triggers to come, it begins on the trigger after their last.
        `first_train` is the ID for the first image of a detector that gives no IDs.
        With `integrate`, it stores each frame's I(q), in `q_bins` bins over `q_range`, in 1/Å.
        """
        if trains is not None and not 1 <= trains <= 10**9:
            raise Invalid("a run has from 1 to 1,000,000,000 trains")
        if first_train is not None and not 1 <= first_train < 2**64:
            raise Invalid(f"{first_train} is not a train ID")
        if not integrate and (q_range is not None or q_bins is not None):
            raise Invalid("q_range and q_bins need integrate=True")
        if q_bins is not None and not 1 <= q_bins < 2**32:
            raise Invalid(f"{q_bins} is not a number of bins")
        labels = labels_of(sample, proposal, comment, metadata)
        ids, in_cells = pulse_list("pulses", pulses), pulse_list("cells", cells)
        chosen = None if sources is None else _names(sources)
        run = _core.start_run(
            self._config,
            trains,
            dark,
            processing,
            keep,
            labels,
            ids,
            in_cells,
            also_keep,
            chosen,
            queue,
            first_train,
            integrate,
            q_range,
            q_bins,
        )
        return Run._of(self._config, run)

    def stop_run(self, number: int | None = None) -> Run | None:
        """Stops the run that is recording, if there is one, and those that are queued behind it.
        With `number`, it stops no other."""
        run = _core.stop_run(self._config, number)
        return Run._of(self._config, run) if run else None

    def runs(
        self,
        *,
        sample: str | None = None,
        proposal: int | None = None,
        comment: str | None = None,
        metadata: Mapping[str, Any] | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> list[Run]:
        """Those whose sample fits the pattern `sample`, that have this proposal, whose comment
        contains `comment`, that have this `metadata`, and that began between two dates or
        datetimes, both included."""
        wanted = labels_of(sample, proposal, comment, metadata)
        first = -math.inf if since is None else _unix_time(since, datetime.min)
        last = math.inf if until is None else _unix_time(until, datetime.max)
        runs = (Run._of(self._config, run) for run in _core.runs(self._config) if wanted.match(run))
        return [run for run in runs if first <= run.first_trigger_at <= last]

    def run(self, number: int) -> Run:
        return Run._of(self._config, _core.run(self._config, number))

    def source(self, name: str, *, memory_gb: float = 1) -> Source:
        """One of the `[[sources]]`, to hand in its arrays. Until that is closed, each call gives
        the same one. It keeps up to `memory_gb` of trains that are not saved yet."""
        with self._sources_lock:
            if name not in self._sources or self._sources[name].closed:
                config = _core.Config(self._path)  # The source may be new, or reshaped.
                self._sources[name] = Source(config, name, memory_gb, self.timeout)
            return self._sources[name]

    def stream(
        self,
        group: str | None = None,
        frames: Frames = "all",
        *,
        max_lag: float = 3,
        threads: int | None = None,
        sources: Literal["all"] | Iterable[str] = (),
    ) -> Stream:
        """The trains that are triggered from now on, calibrated, as each is saved.

        The streams that name one `group` share the trains. `frames` is "all", "hits" or pulse IDs.
        A train that nobody has asked for within `max_lag` seconds is skipped, and counted.
        By default it decodes on all CPUs.
        Each train waits for `sources`, which are "all" or names of the `[[sources]]`.
        """
        chosen = None if isinstance(sources, str) and sources == "all" else _names(sources)
        return Stream(self._config, group, frames, max_lag, threads, self.timeout, chosen)

    def _ipython_key_completions_(self) -> list[str]:
        return [name for name, _ in self._core.find(["*"])]

    def __repr__(self) -> str:
        return f"<Hall {self._file}: {len(self._core.find(['*']))} devices>"


def _check_restored(results: Iterable[tuple[tuple[Any, ...], tuple[int, str, str]]]) -> None:
    errors = []
    for row, outcome in results:
        try:
            check(outcome)
        except TrainlineError as error:
            error.add_note(f"while restoring {row[1]} of {row[0]}")
            errors.append(error)
    if errors:
        raise ExceptionGroup("some settings were not restored", errors)


def _plain_settings(saved: Settings) -> Settings:
    def plain(value: Any) -> Any:
        if isinstance(value, list):  # JSON has null for NaN.
            value = [float("nan") if it is None else it for it in value]
        return _plain(value)

    return {device: {k: plain(v) for k, v in values.items()} for device, values in saved.items()}


def _unix_time(when: date, edge: datetime) -> float:
    """A day has the local time of day that `edge` has."""
    if not isinstance(when, date):
        raise Invalid(f"since and until are a date or a datetime, not {when!r}")
    return (when if isinstance(when, datetime) else datetime.combine(when, edge.time())).timestamp()
