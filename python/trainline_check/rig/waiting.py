"""Waiting for a condition or for a moment on the wall clock, and doing something meanwhile."""

import glob
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")


def wait_for(
    what: str, probe: Callable[[], T | None], timeout_s: float = 60, every_s: float = 0.2
) -> T:
    """Returns the probe's first true result."""
    deadline = time.monotonic() + timeout_s
    while not (result := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(every_s)
    return result


def paths_in(folder: Path, pattern: str) -> list[Path]:
    """For a probe. Unlike `Path.glob`, it does not raise if a folder vanishes meanwhile."""
    return sorted(
        folder / it
        for it in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)
    )


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


@contextmanager
def repeating(action: Callable[[], object], gap_s: float) -> Iterator[None]:
    """Calls `action` after each gap, on another thread. If it raises, so does the `with` block."""
    over = threading.Event()

    def repeat() -> None:
        while not over.wait(gap_s):
            action()

    with ThreadPoolExecutor(1) as pool:
        repeats = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
    repeats.result()
