"""Keeps a hall's ports, links and mounts apart from the rest of the machine."""

import ctypes
import fcntl
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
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


def own_mounts() -> None:
    """Only this thread, and what it starts from now on, sees what it mounts from now on."""
    _check(_libc.unshare(_CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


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
