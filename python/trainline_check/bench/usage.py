"""CPU time and peak memory of process groups, from /proc."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Self

from ..rig.processes import processes
from ..rig.waiting import repeating


@dataclass
class Usage:
    cpu_s: float = 0.0
    peak_bytes: int = 0  # The sum of its processes' peaks, without mapped files.


class UsageMeter:
    """Measures every process in some groups during a `with` block.

    It samples as it goes, so that a process that is killed still counts.
    """

    def __init__(self, groups: Mapping[str, int], every_s: float = 0.5) -> None:
        self._names = {group: name for name, group in groups.items()}
        self._every_s = every_s
        self._before: dict[int, float] = {}
        self._latest: dict[int, tuple[str, Usage]] = {}
        self._sampling = ExitStack()

    def __enter__(self) -> Self:
        self._sample()
        self._before = {pid: usage.cpu_s for pid, (_, usage) in self._latest.items()}
        self._sampling.enter_context(repeating(self._sample, self._every_s))
        return self

    def __exit__(self, *_: object) -> None:
        self._sampling.close()
        self._sample()

    def totals(self, key: Callable[[str], str] = str) -> dict[str, Usage]:
        """By group name, or by what `key` makes of it."""
        totals: dict[str, Usage] = defaultdict(Usage)
        for pid, (name, usage) in self._latest.items():
            totals[key(name)].cpu_s += usage.cpu_s - self._before.get(pid, 0.0)
            totals[key(name)].peak_bytes += usage.peak_bytes
        return dict(totals)

    def _sample(self) -> None:
        for process in processes():
            if (name := self._names.get(process.group)) and (peak := process.private_bytes()):
                if earlier := self._latest.get(process.pid):
                    peak = max(peak, earlier[1].peak_bytes)
                self._latest[process.pid] = (name, Usage(process.cpu_s, peak))


def role_of(node: str) -> str:
    return node.rpartition("-")[0]
