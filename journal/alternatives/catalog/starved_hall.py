"""Starves a hall at 1,000 trains a second of CPU for 10 s, and times the next start.

Copy it into tests/system, and run it with `pytest -s --profile hall`.
"""

import os
import time
from pathlib import Path
from typing import Any

import pytest


def pin(hall: Any, cores: set[int]) -> None:
    for pid in hall.pids.values():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


@pytest.mark.parametrize("core", [1, 2, 3])
def test_starved(rig: Any, core: int) -> None:
    hall = rig.start(rig.spec(synthetic=True, rate_hz=1000, frames=1, rows=128, cols=128))
    run = hall.record(seconds=12)
    run.await_trigger(run.first + 2000)
    pin(hall, {core})
    time.sleep(10)
    pin(hall, os.sched_getaffinity(0))
    fed = time.time()
    while (reply := hall.cli("run", "start", "--trains", 100)).code != 0:
        print(f"{time.time() - fed:.1f} s: {reply.text.strip()}")
        assert time.time() - fed < 30
        time.sleep(0.2)
    print(f"accepted after {time.time() - fed:.2f} s")
    print(hall.cli("run", "wait", run.history.started["run"]).out[:300], time.time() - fed)
