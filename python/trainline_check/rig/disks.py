"""Disks of a node's own, which can fill or lose power.

Only the calling thread, and what it starts afterwards, sees them.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from . import injected
from .namespaces import own_mounts

_LOOP_MAJOR = 7
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH, from linux/ext4.h.
_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
_FREEZE, _THAW = 0xC0045877, 0xC0045878  # FIFREEZE and FITHAW, from linux/fs.h.


@contextmanager
def memory_disk(folder: Path, size_bytes: int) -> Iterator[None]:
    own_mounts()
    _mount("none", folder, "tmpfs", f"size={size_bytes}")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextmanager
def small_disk(folder: Path, size_bytes: int) -> Iterator[None]:
    with memory_disk(folder, size_bytes), injected.lasting("disk"):
        yield


def leave_free(disk: Path, free_bytes: int) -> None:
    """Resizes a `small_disk`."""
    _resize(disk, shutil.disk_usage(disk).used + free_bytes)


@contextmanager
def filled(disk: Path) -> Iterator[None]:
    """Leaves no byte free on a `small_disk`."""
    size_bytes = shutil.disk_usage(disk).total
    leave_free(disk, 64 << 20)
    with tempfile.TemporaryFile(dir=disk, buffering=0) as ballast:
        with suppress(OSError):
            while ballast.write(bytes(1 << 20)):
                pass
        try:
            yield
        finally:
            _resize(disk, size_bytes)


class VolatileDisk:
    """An ext4 file system in a sparse image, which forgets unsynced writes in a power cut."""

    def __init__(self, folder: Path, image: Path, size_bytes: int) -> None:
        self._folder, self._image, self._size_bytes = folder, image, size_bytes
        self._format()
        own_mounts()
        self._mount()

    def cut_power(self) -> None:
        """No write reaches the image from now on, not even the journal's."""
        # A write that must not survive, so that a cut which drops nothing cannot pass for one.
        (self._folder / "unsynced").write_text("lost")
        self._order(_SHUTDOWN, _WITHOUT_FLUSHING)

    @contextmanager
    def frozen(self) -> Iterator[None]:
        """Every write hangs in the kernel meanwhile."""
        self._order(_FREEZE)
        try:
            yield
        finally:
            self._order(_THAW)

    @contextmanager
    def unmounted(self) -> Iterator[None]:
        self._unmount()
        try:
            yield
        finally:
            self._mount()

    def replace(self) -> None:
        """Mounts an empty disk in its place."""
        with self.unmounted():
            self._image.unlink()
            self._format()

    def restore_power(self) -> None:
        """Call once the processes that used the disk have ended."""
        subprocess.run(["umount", self._folder], check=True)
        self._mount()
        if (canary := self._folder / "unsynced").exists() and canary.read_text():
            raise OSError(f"an unsynced write to {self._image} survived the cut")

    def close(self) -> None:
        self._unmount()
        self._image.unlink()

    def _order(self, call: int, argument: bytes = bytes(4)) -> None:
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            # The call stops whichever file system it is given.
            if os.major(os.fstat(folder).st_dev) != _LOOP_MAJOR or not self._folder.is_mount():
                raise OSError(f"{self._folder} is not the mount of {self._image}")
            fcntl.ioctl(folder, call, argument)
        finally:
            os.close(folder)

    def _format(self) -> None:
        self._image.touch()
        os.truncate(self._image, self._size_bytes)
        lazy = "lazy_itable_init,lazy_journal_init"
        subprocess.run(["mkfs.ext4", "-q", "-T", "largefile", "-E", lazy, self._image], check=True)

    def _unmount(self) -> None:
        subprocess.run(["umount", "--lazy", self._folder], check=True)

    def _mount(self) -> None:
        # Without ext4's favours to programs that forget to fsync.
        _mount(self._image, self._folder, "ext4", "loop,noinit_itable,commit=600,noauto_da_alloc")


def _resize(disk: Path, size_bytes: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", disk], check=True)


def _mount(source: Path | str, folder: Path, kind: str, options: str) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", kind, "-o", options, source, folder], check=True)
