"""The emulator that stands for the detector, on cores of its own."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ...history import Json
from ...rig.client import Client, CommandError
from ...rig.processes import precise_cpu_s

_GBIT = 100  # So that the pace is the triggers', and a late sender can catch up.
_STOPS_WITHIN_S = 30


@contextmanager
def cores_set_aside(count: int) -> Iterator[list[int]]:
    """Yields the senders' cores. With 0 they share all with whatever is started meanwhile."""
    cores = sorted(os.sched_getaffinity(0))
    if count >= len(cores):
        raise OSError(f"{count} cores for senders leave the hall none: lower --sender-cores")
    os.sched_setaffinity(0, cores[count:])
    try:
        yield cores[:count] or cores
    finally:
        os.sched_setaffinity(0, cores)


class Senders:
    """One process plays all modules, which keeps them in step."""

    def __init__(self, program: Path, config: Path, cores: list[int], offload: bool) -> None:
        options = ["--replay", "--gbit", _GBIT] + ["--no-offload"] * (not offload)
        # Hardware never waits for a core. On shared ones, that priority could starve the hall.
        is_apart = os.sched_getaffinity(0).isdisjoint(cores)
        priority = ["chrt", "--rr", "1"] if is_apart and _may_have_priority() else []
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        self._process = subprocess.Popen(
            [*pinned, *priority, *Client(config, program).argv("emulate", *options)],
            stdout=subprocess.PIPE,
        )

    def cpu_s(self) -> float:
        return precise_cpu_s(self._process.pid)

    def stop(self) -> Json:
        """Returns the emulator's figures."""
        self._process.send_signal(signal.SIGINT)
        said, _ = self._process.communicate(timeout=_STOPS_WITHIN_S)
        if self._process.returncode != 0:
            raise CommandError(f"the emulator exited {self._process.returncode}")
        figures: Json = json.loads(said)
        return figures

    def close(self) -> None:
        self._process.kill()
        self._process.wait()


def _may_have_priority() -> bool:
    return subprocess.run(["chrt", "--rr", "1", "true"], capture_output=True).returncode == 0
