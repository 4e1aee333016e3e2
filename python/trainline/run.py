import json
import operator
import os
import threading
import warnings
from collections.abc import Generator, Iterable, Mapping
from dataclasses import InitVar, dataclass, field
from itertools import islice
from os import PathLike
from pathlib import Path
from queue import SimpleQueue
from typing import Any, Literal, Self

from . import _core
from .errors import Failed, Invalid
from .records import LedgerRow, Phase, SourceRow, Step

_MOST_PULSES = 2700


def _as_json(key: str, value: Any) -> str:
    """Empty for None, which stands for no value."""
    try:
        text = json.dumps(value, allow_nan=False, default=lambda it: it.tolist())
    except (AttributeError, TypeError, ValueError, RecursionError):
        raise Invalid(
            f"the value of {key} must be text, a finite number, or a list or dictionary of those"
        ) from None
    return "" if value is None else text


def labels_of(
    sample: str | None,
    proposal: int | None,
    comment: str | None,
    metadata: Mapping[str, Any] | None,
) -> _core.Labels:
    metadata = {} if metadata is None else metadata
    if not isinstance(metadata, Mapping) or not all(isinstance(it, str) for it in metadata):
        raise Invalid("metadata is a dictionary whose keys are text")
    values = {key: _as_json(key, value) for key, value in metadata.items()}
    try:
        number = None if proposal is None else operator.index(proposal)
        return _core.Labels(sample, number, comment, values)
    except TypeError:
        raise Invalid(
            "a sample and a comment are text, and a proposal is a whole number of at most 32 bits"
        ) from None


def pulse_list(name: str, numbers: Iterable[int] | None) -> list[int]:
    if numbers is None:
        return []
    try:
        listed = [operator.index(it) for it in islice(numbers, _MOST_PULSES + 1)]
    except TypeError:
        listed = []
    if not listed or not all(0 <= it < _MOST_PULSES for it in listed):
        raise Invalid(
            f"{name} must be whole numbers from 0 to {_MOST_PULSES - 1}, such as range(0, 128, 4)"
        )
    return listed


class _Helper(threading.Thread):
    """Works for the program's own threads, and must not outlast them."""

    @classmethod
    def is_left_alone(cls) -> bool:
        threads = threading.enumerate()
        return all(it.daemon or isinstance(it, cls) or not it.is_alive() for it in threads)


@dataclass(unsafe_hash=True)
class Run:
    """A run. `wait`, `refresh`, `fetch` and the end of `follow` bring its fields up to date."""

    config: InitVar[_core.Config]  # No field, so that a list of runs makes a table.
    number: int
    first_train: int
    last_train: int | None = field(compare=False)  # None while it is open-ended.
    processing: str
    dark: bool
    state: Literal["queued", "recording", "draining", "finished"] = field(compare=False)
    complete: int = field(compare=False)
    partial: int = field(compare=False)
    lost: int = field(compare=False)
    train_id_step: int  # From one train's ID to the next.
    sample: str | None = field(compare=False)
    proposal: int | None = field(compare=False)
    comment: str | None = field(compare=False)
    pulses: tuple[int, ...] | None = field(repr=False)  # Their IDs, or None for full trains.
    cells: tuple[int, ...] | None = field(repr=False)
    first_trigger_at: float = field(repr=False, compare=False)  # In Unix seconds.
    hits: int = field(repr=False, compare=False)
    stored_bytes: int = field(repr=False, compare=False)
    unverified: bool = field(repr=False, compare=False)  # No header proves its trains' triggers.
    metadata: dict[str, Any] = field(repr=False, compare=False)

    def __post_init__(self, config: _core.Config) -> None:
        self._config = config
        self._period, self._has_own_ids = 0.0, False

    @classmethod
    def _of(cls, config: _core.Config, run: _core.Run) -> Self:
        made = cls(config, *run.fields())
        made._period, made._has_own_ids = run.timing()
        return made

    def _update(self, run: _core.Run) -> Self:
        vars(self).update(vars(self._of(self._config, run)))
        return self

    def refresh(self) -> Self:
        return self._update(_core.run(self._config, self.number))

    def edit(
        self,
        *,
        sample: str | None = None,
        proposal: int | None = None,
        comment: str | None = None,
        metadata: Mapping[str, Any] | None = None,
    ) -> Self:
        """Changes the labels that are given. An empty text, or 0, removes one.
        Of the metadata, only the keys that are given change, and None removes one."""
        labels = labels_of(sample, proposal, comment, metadata)
        edited = self._of(self._config, _core.edit_labels(self._config, self.number, labels))
        self.sample, self.proposal, self.comment = edited.sample, edited.proposal, edited.comment
        self.metadata = edited.metadata
        return self

    def steps(self) -> list[Step]:
        """The steps of its scan so far."""
        return [Step(*it) for it in _core.run(self._config, self.number).steps()]

    def add_step(
        self, first_train: int, last_train: int, positions: Mapping[str, float] | None = None
    ) -> None:
        """Notes that these trains were a step, after those that the run has already."""
        try:
            first, last = operator.index(first_train), operator.index(last_train)
            where = {str(name): float(it) for name, it in (positions or {}).items()}
        except (AttributeError, TypeError, ValueError):
            raise Invalid("a step has two train IDs, and a dictionary of numbers") from None
        between, rest = divmod(last - first, self.train_id_step)
        if not 0 <= first <= last < 2**63 or rest:
            raise Invalid(f"{first} to {last} are not trains of run {self.number}")
        _core.add_steps(self._config, self.number, len(self.steps()), [(first, between + 1, where)])

    def wait(self) -> Self:
        """Returns when every train has its verdict and the files are sealed."""
        return self._update(_core.wait(self._config, self.number))

    def phases(self) -> dict[str, Phase]:
        """Where its trains' time has gone so far. `"saved"` is from the trigger to the verdict."""
        figures, _ = _core.run(self._config, self.number).phases()
        return {name: Phase(**it) for name, it in json.loads(figures).items()}

    def delays(self) -> list[str]:
        """A sentence for each node that has held its trains up, the worst first."""
        return _core.run(self._config, self.number).phases()[1]

    def ledger(self) -> list[LedgerRow]:
        """The verdicts so far, in train order."""
        rows: list[tuple[Any, ...]] = []
        _core.ledger(self._config, self.number, False, rows.extend, None)
        return [LedgerRow(*row) for row in rows]

    def source_ledgers(self) -> dict[str, list[SourceRow]]:
        """For each further source, the verdicts so far on the trains for which it is due."""
        found = _core.source_ledgers(self._config, self.number)
        return {name: [SourceRow(*row) for row in rows] for name, rows in found.items()}

    def follow(self) -> Generator[LedgerRow, None, None]:
        """The verdicts so far, then the rest as they are decided, until the run has them all."""
        pages: SimpleQueue[list[tuple[Any, ...]] | Exception | None] = SimpleQueue()
        abandoned = threading.Event()

        def cancelled() -> bool:
            return abandoned.is_set() or _Helper.is_left_alone()

        def read() -> None:
            try:
                _core.ledger(self._config, self.number, True, pages.put, cancelled)
                pages.put(None)
            except Exception as error:
                pages.put(error)

        _Helper(target=read, name=f"ledger of run {self.number}").start()
        try:
            while (page := pages.get()) is not None:
                if isinstance(page, Exception):
                    raise page
                yield from (LedgerRow(*row) for row in page)
            self.refresh()
        finally:
            abandoned.set()

    def fetch(
        self,
        folder: str | PathLike[str],
        *,
        follow: bool = False,
        trains: tuple[int, int] | None = None,
        modules: Iterable[int] | None = None,
        as_photons: bool = False,
        frames: bool = True,
    ) -> Path:
        """Gathers the trains that are saved so far, or with `follow` all until the run ends, for
        `open_run` or `extra_data.RunDirectory`. `trains` are the first and the last ID.
        With `frames=False` it takes all but the frames and constants."""
        chosen = None if modules is None else sorted({int(module) for module in modules})
        if not all(0 <= module < 128 for module in chosen or ()):
            raise Invalid(f"{chosen} are not all numbers of modules")
        if not frames and (chosen is not None or as_photons):
            raise Invalid("frames=False goes with neither modules nor as_photons")
        if chosen == []:
            raise Invalid("choose at least one module, or frames=False")
        losses, notes = _core.fetch(
            self._config, self.number, folder, follow, trains, chosen if frames else [], as_photons
        )
        for note in notes:
            warnings.warn(note, stacklevel=2)
        if losses:
            raise Failed("; ".join(losses))
        self.refresh()
        return Path(folder)

    def export(self, folder: str | PathLike[str]) -> Path:
        """Has the storage nodes write the run to a folder that they all have at this path.
        Returns when the run has ended, and every file has been read back and checked."""
        if not os.fspath(folder):
            raise Invalid("the folder must have a name")
        whole = Path(os.path.abspath(folder))
        self._update(_core.export(self._config, self.number, whole))
        return whole

    def verify(self) -> list[str]:
        """Reads all that is stored, and returns what is wrong with it."""
        return _core.verify(self._config, self.number)
