"""Compares every stored pixel with what the detector read out."""

import multiprocessing
import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np

from ..history import RunHistory
from .promises import Promise, Violation
from .run_file import ModuleFile
from .truth import Truth

_BATCH_BYTES = 200_000_000  # Bounds a worker's memory. Less than one batch is not worth a worker.


@dataclass(frozen=True)
class _Batch:
    file: ModuleFile
    entries: list[int]
    truth: Truth
    dark: bool
    offsets: Path | None


def judge_pixels(
    run: RunHistory, files: list[ModuleFile], truth: Truth, offsets: Path, every: int = 1
) -> tuple[int, list[Violation]]:
    """Returns the number of pixels compared. `offsets` is the calibration/offset.h5 of a fetch.

    With `every` above 1, it reads only one train in that many of each file.
    """
    corrected = run.started["processing"] == "offset"
    if corrected and (flaw := _offsets_flaw(run, offsets)):
        return 0, [Violation(Promise.SAVED, f"{offsets}: {flaw}")]

    batches = [
        _Batch(file, entries, truth, run.dark, offsets if corrected else None)
        for file in files
        for entries in _split(file, run, every)
    ]
    workers = min(
        len(os.sched_getaffinity(0)), len(run.ledger) * run.shape.train_bytes // _BATCH_BYTES
    )
    if workers < 2:
        results = [_compare(batch) for batch in batches]
    else:
        with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
            results = list(pool.map(_compare, batches))
    wrong = [Violation(Promise.SAVED, text) for _, texts in results for text in texts]
    return sum(pixels for pixels, _ in results), wrong


def _offsets_flaw(run: RunHistory, path: Path) -> str | None:
    shape = (run.shape.modules, run.shape.frames, run.shape.rows, run.shape.cols)
    try:
        with h5py.File(path, "r") as file:
            found = (file["offset"].dtype.name, file["offset"].shape)
    except (OSError, KeyError) as error:
        return f"does not open: {error}"
    return None if found == ("uint16", shape) else f"/offset is {found}"


def _split(file: ModuleFile, run: RunHistory, every: int) -> Iterator[list[int]]:
    # Other counts than a whole train's are reported by judge_files.
    whole = [i for i, count in enumerate(file.count) if count == run.shape.frames][::every]
    step = max(1, _BATCH_BYTES // run.shape.fragment_bytes)
    for start in range(0, len(whole), step):
        yield whole[start : start + step]


def _compare(batch: _Batch) -> tuple[int, list[str]]:
    file = batch.file
    trains = [file.trains[i] for i in batch.entries]
    expected = batch.truth.frames(file.module, trains, batch.dark)
    offset = np.uint16(0)
    if batch.offsets:
        with h5py.File(batch.offsets, "r") as calibration:
            offset = calibration["offset"][file.module]

    try:
        stored = h5py.File(file.path, "r")
    except OSError as error:  # Repair may have withdrawn it since its index was read.
        return 0, [f"{file.path} does not open: {error}"]
    pixels, wrong = 0, []
    with stored:
        data = stored[file.dataset]
        for i, train, raw in zip(batch.entries, trains, expected, strict=True):
            try:
                frames = data[file.first[i] : file.first[i] + file.count[i]]
            except OSError as error:
                wrong.append(f"{file.path}: train {train} does not read: {error}")
                continue
            pixels += raw.size
            # The sum of two uint16 arrays wraps, which is the "mod 65536" of the promise.
            if differing := np.count_nonzero(frames.view(np.uint16) + offset != raw):
                wrong.append(f"{file.path}: train {train} has {differing} wrong pixels")
    return pixels, wrong
