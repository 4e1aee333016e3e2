"""Judges which trains a run's files hold, and in which order, against the ledger."""

from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from pathlib import Path

from ..history import RunHistory
from .promises import Promise, Violation, some
from .run_file import ModuleFile, read_index

_STORED_TYPE = {"raw": "uint16", "offset": "int16"}


def judge_files(run: RunHistory, paths: Iterable[Path]) -> tuple[list[ModuleFile], list[Violation]]:
    """`paths` should be the whole run, once. Also returns the files that are sound in form."""
    files: list[ModuleFile] = []
    violations: list[Violation] = []
    for path in sorted(paths):
        try:
            files += read_index(path)
        except (OSError, KeyError) as error:
            violations.append(Violation(Promise.SAVED, f"{path} does not open: {error}"))
    sound, flaws = judge_indexes(run, files)
    return sound, violations + flaws


def judge_indexes(
    run: RunHistory, files: list[ModuleFile]
) -> tuple[list[ModuleFile], list[Violation]]:
    """As `judge_files`, for files whose indexes have been read, perhaps on other machines."""
    violations: list[Violation] = []
    sound = []
    for file in files:
        flaws = list(_judge_form(run, file))
        violations += flaws
        if not flaws:
            sound.append(file)
    for module in range(run.shape.modules):
        own = [file for file in files if file.module == module and file.trains]
        violations += _judge_overlap(own)
        violations += _judge_content(run, module, own)
    return sound, violations


def _judge_form(run: RunHistory, file: ModuleFile) -> Iterator[Violation]:
    if any(a >= b for a, b in pairwise([0, *file.trains])):
        yield Violation(Promise.ORDERED, f"{file.path}: train IDs do not rise: {file.trains}")
    *starts, frames = accumulate(file.count, initial=0)
    if file.first != starts or len(file.count) != len(file.trains):
        yield Violation(Promise.ORDERED, f"{file.path}: `first` is not the running sum of `count`")
    filled = [train for train, count in zip(file.trains, file.count, strict=False) if count]
    if file.frame_trains != filled:
        yield Violation(Promise.ORDERED, f"{file.path}: image/trainId disagrees with the index")
    if file.shape != (frames, run.shape.rows, run.shape.cols) or file.module >= run.shape.modules:
        evidence = f"{file.path}: module {file.module} has shape {file.shape} for {frames} frames"
        yield Violation(Promise.SAVED, evidence)
    if file.dtype != _STORED_TYPE.get(run.started["processing"], file.dtype):
        yield Violation(Promise.SAVED, f"{file.path}: {run.started['processing']} as {file.dtype}")


def _judge_overlap(files: list[ModuleFile]) -> Iterator[Violation]:
    for one, other in pairwise(sorted(files, key=lambda file: min(file.trains))):
        if max(one.trains) >= min(other.trains):
            yield Violation(Promise.ORDERED, f"{one.path} and {other.path} overlap")


def _judge_content(run: RunHistory, module: int, files: list[ModuleFile]) -> Iterator[Violation]:
    where = f"run {run.run} module {module}"
    held = {t: n for file in files for t, n in zip(file.trains, file.count, strict=False)}
    due = {row.train_id: row.frames if row.has(module) else 0 for row in run.ledger}
    if lacking := [train for train, n in due.items() if n and held.get(train, 0) != n]:
        yield Violation(Promise.SAVED, f"{where}: saved, but not whole in a file: {some(lacking)}")
    if extra := [train for train, n in held.items() if train not in due or (n and not due[train])]:
        yield Violation(Promise.ACCOUNTED, f"{where}: in a file, but not saved: {some(extra)}")
