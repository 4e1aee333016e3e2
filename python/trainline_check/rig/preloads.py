"""Faults that a preloaded library acts out inside a node: a bad disk, and a wrong clock."""

import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from . import injected


def _replace(file: Path, text: str) -> None:
    """A reader sees the old text or the new, never an empty file."""
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)


def _build(name: str, folder: Path) -> Path:
    library, source = folder / f"{name}.so", Path(__file__).with_name(f"{name}.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source], check=True)
    return library


class BadSector:
    """Start a node under `wrapper`, and its disk can develop a bad sector."""

    def __init__(self, folder: Path) -> None:
        self._order = folder / "bad-sector"
        library = _build("bad_sector", folder)
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"BAD_SECTOR={self._order}"]

    def spoil(self, file: Path, offset: int, error: int) -> None:
        """Reads of that sector fail with this errno until it is overwritten. It must hold data."""
        offset -= offset % 512
        there = file.read_bytes()[offset : offset + 64]
        self._order.write_bytes(struct.pack("qq64s", error, offset, there))


class BadInodes:
    """Start a node under `wrapper`, and single files can refuse to be opened."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        library = _build("bad_inode", folder)
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"BAD_INODES={folder}"]

    def spoil(self, file: Path, *calls: str) -> list[Path]:
        """These of open, stat and rename fail with EIO, until the returned files are removed."""
        status = file.stat()
        orders = [self._folder / f"bad-{it}-{status.st_dev}-{status.st_ino}" for it in calls]
        for order in orders:
            order.touch()
        return orders


class OddFileSystem:
    """Start processes under `wrapper`, and `place` can act like another file system."""

    def __init__(self, folder: Path, place: Path) -> None:
        self._folder = folder
        library = _build("odd_file_system", folder)
        self.wrapper = [
            "env",
            f"LD_PRELOAD={library}",
            f"ODD_TRAITS={folder}",
            f"ODD_FOLDER={place}",
        ]

    @contextmanager
    def having(self, trait: str) -> Iterator[None]:
        """See odd_file_system.c for the traits."""
        (self._folder / trait).touch()
        with injected.lasting("disk"):
            yield
        (self._folder / trait).unlink()


class SickDisk:
    """Start a node under `wrapper`, and its fsyncs obey this object."""

    def __init__(self, folder: Path) -> None:
        self._order = folder / "fsync-order"
        library = _build("sick_fsync", folder)
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"SICK_FSYNC={self._order}"]

    @contextmanager
    def sick(self, delay_s: int | None) -> Iterator[None]:
        """Each fsync takes that much longer, or with None fails with EIO."""
        _replace(self._order, "fail" if delay_s is None else str(delay_s))
        try:
            with injected.lasting("disk"):
                yield
        finally:
            self._order.unlink()

    @contextmanager
    def fatal(self, count: int) -> Iterator[None]:
        """A node that starts meanwhile dies as it begins its fsync of that number, from 1."""
        _replace(self._order, f"die {count}")
        try:
            yield
        finally:
            self._order.unlink()


class SlowDisks:
    """Start a node under its `wrapper`, and its disk can turn slow."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._library = _build("slow_disk", folder)

    def wrapper(self, node: str) -> list[str]:
        return ["env", f"LD_PRELOAD={self._library}", f"SLOW_DISK={self._order(node)}"]

    @contextmanager
    def capped(self, node: str, bytes_per_s: float, only: Path | None = None) -> Iterator[None]:
        """Reads and writes share that speed: all, or those on the file system of `only`."""
        order = self._order(node)
        if only:
            order = order.with_name(f"{order.name}-on-{only.stat().st_dev}")
        _replace(order, str(round(bytes_per_s)))
        try:
            with injected.lasting("slow", node):
                yield
        finally:
            order.unlink()

    def _order(self, node: str) -> Path:
        return self._folder / f"disk-speed-{node}"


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
        injected.begin("clock")
        _replace(self._file, f"{offset_s:+}\n")
