"""Reads processes from /proc."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Process:
    pid: int
    name: str
    group: int
    cpu_s: float  # User and system, over all threads.

    def peak_bytes(self) -> int:
        """The most memory that it has had resident, or 0 if it has ended."""
        return self._memory("VmHWM:")

    def private_bytes(self) -> int:
        """Its resident memory without mapped files, which it may share, or 0 if it has ended."""
        return self._memory("RssAnon:")

    def shared_bytes(self) -> int:
        """Its part of the shared memory that it has mapped. This is slow to read."""
        return self._memory("Pss_Shmem:", "smaps_rollup")

    def runs(self, command: str) -> bool:
        """Whether that is its first argument."""
        with suppress(OSError):
            words = Path(f"/proc/{self.pid}/cmdline").read_bytes().split(b"\0")
            return words[1:2] == [os.fsencode(command)]
        return False

    def _memory(self, label: str, file: str = "status") -> int:
        with suppress(OSError):
            for line in Path(f"/proc/{self.pid}/{file}").read_text().splitlines():
                if line.startswith(label):
                    return int(line.split()[1]) * 1024
        return 0

    def has_variable(self, name: str, value: str) -> bool:
        with suppress(OSError):
            variables = Path(f"/proc/{self.pid}/environ").read_bytes().split(b"\0")
            return os.fsencode(f"{name}={value}") in variables
        return False


def processes() -> Iterator[Process]:
    """All but zombies."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            name, fields = _stat(int(pid))
        except OSError:
            continue
        # A process whose first thread has ended reads as a zombie while the others still run.
        if fields[0] != "Z" or int(fields[17]) > 1:
            cpu_s = (int(fields[11]) + int(fields[12])) / _TICKS_PER_S
            yield Process(int(pid), name, int(fields[2]), cpu_s)


def stands_still(pid: int) -> bool:
    """Whether it has stopped or ended. Its threads run on until one of them takes the signal."""
    try:
        return _stat(pid)[1][0] in "TZ"
    except OSError:
        return True


def _stat(pid: int) -> tuple[str, list[str]]:
    head, _, tail = Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")
    return head.partition("(")[2], tail.split()


def precise_cpu_s(pid: int) -> float:
    """Finer than /proc's ticks. The clock's number is what clock_getcpuclockid(3) returns."""
    return time.clock_gettime(~pid << 3 | 2)
