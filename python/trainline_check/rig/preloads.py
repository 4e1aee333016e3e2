"""Faults that a preloaded library acts out inside a node: a sick disk, and a wrong clock."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def _replace(file: Path, text: str) -> None:
    """A reader sees the old text or the new, never an empty file."""
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)


class SickDisk:
    """Start a node under `wrapper`, and its fsyncs obey this object."""

    def __init__(self, folder: Path) -> None:
        self._order = folder / "fsync-order"
        library, source = folder / "sick_fsync.so", Path(__file__).with_name("sick_fsync.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source], check=True)
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"SICK_FSYNC={self._order}"]

    @contextmanager
    def sick(self, delay_s: int | None) -> Iterator[None]:
        """Each fsync takes that much longer, or with None fails with EIO."""
        _replace(self._order, "fail" if delay_s is None else str(delay_s))
        try:
            yield
        finally:
            self._order.unlink()


class WrongClock:
    """Start a node under `wrapper`, and its wall clock is off. Its monotonic clock is not."""

    def __init__(self, folder: Path, offset_s: int) -> None:
        self._file = folder / "clock-offset"
        self.step_to(offset_s)
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        self.wrapper = [
            "env",
            f"LD_PRELOAD={library}",
            f"FAKETIME_TIMESTAMP_FILE={self._file}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "NO_FAKE_STAT=1",
        ]

    def step_to(self, offset_s: int) -> None:
        _replace(self._file, f"{offset_s:+}\n")
