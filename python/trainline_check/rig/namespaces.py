"""Keeps a hall's ports, links and mounts apart from the rest of the machine."""

import ctypes
import fcntl
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

from .waiting import wait_for

_CLONE_NEWNS, _CLONE_NEWNET = 0x00020000, 0x40000000
# Below the ports that Linux gives to outgoing connections, and 2,000 apart.
_BASE_PORTS = range(20000, 32000, 2000)
_libc = ctypes.CDLL(None, use_errno=True)


@cache
def privileged() -> bool:
    """Whether this process may make namespaces."""
    probe = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True)
    return probe.returncode == 0


@contextmanager
def own_ports() -> Iterator[int]:
    """Yields a base port that no other hall of the rig uses.

    With privileges, this thread and all that it starts are in a new network namespace meanwhile.
    """
    if not privileged():
        with _port_block() as base_port:
            yield base_port
        return
    with open("/proc/thread-self/ns/net") as home:
        _check(_libc.unshare(_CLONE_NEWNET))
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield _BASE_PORTS[0]
        finally:
            _check(_libc.setns(home.fileno(), _CLONE_NEWNET))


@contextmanager
def small_disk(folder: Path, size_bytes: int) -> Iterator[None]:
    """Mounts a tmpfs that only this thread, and what it starts from now on, can see."""
    _check(_libc.unshare(_CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "none", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextmanager
def filled(disk: Path) -> Iterator[None]:
    """Leaves no byte free on a `small_disk`."""
    usage = shutil.disk_usage(disk)
    subprocess.run(["mount", "-o", f"remount,size={usage.used + (64 << 20)}", disk], check=True)
    with tempfile.TemporaryFile(dir=disk, buffering=0) as ballast:
        with suppress(OSError):
            while ballast.write(bytes(1 << 20)):
                pass
        try:
            yield
        finally:
            subprocess.run(["mount", "-o", f"remount,size={usage.total}", disk], check=True)


@contextmanager
def _port_block() -> Iterator[int]:
    with open(Path(tempfile.gettempdir(), f"trainline-ports-{os.getuid()}"), "w") as locks:

        def claim() -> int | None:
            for base_port in _BASE_PORTS:
                try:
                    fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, base_port)
                except OSError:
                    continue
                return base_port
            return None

        yield wait_for("a free block of ports", claim, timeout_s=3600)


def _check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
