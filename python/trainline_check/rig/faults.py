"""Kills, pauses, slowness and power cuts."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from . import injected
from .disks import VolatileDisk
from .hall import Hall, OwnHall
from .processes import precise_cpu_s, processes, stands_still
from .waiting import repeating, sleep_until, wait_for


def kill(hall: Hall, *nodes: str) -> float:
    """Returns the time of death, once the nodes' processes are gone."""
    groups = {hall.pids[node] for node in nodes}
    injected.ended(*nodes)
    for group in groups:
        os.killpg(group, signal.SIGKILL)
    died_at = hall.cli.note(f"kill {' '.join(nodes)}")
    wait_for(f"{nodes} to end", lambda: all(p.group not in groups for p in processes()), 60, 0.05)
    return died_at


@contextmanager
def paused(hall: Hall, *nodes: str) -> Iterator[float]:
    """Yields the time at which the nodes stopped."""
    _signal(hall, nodes, signal.SIGSTOP)
    try:
        pids = [hall.pids[node] for node in nodes]
        wait_for(f"{nodes} to stop", lambda: all(map(stands_still, pids)), 60, 0.001)
        with injected.lasting("paused", *nodes):
            yield hall.cli.note(f"pause {' '.join(nodes)}")
    finally:
        _signal(hall, nodes, signal.SIGCONT)
        hall.cli.note(f"resume {' '.join(nodes)}")


def pause(hall: Hall, seconds: float, *nodes: str) -> tuple[float, float]:
    """Returns two times between which the nodes stood still throughout."""
    with paused(hall, *nodes) as began:
        sleep_until(began + seconds)
        return began, time.time()


@contextmanager
def slowed(hall: Hall, node: str, times: float = 10) -> Iterator[None]:
    """Lets the node run for only one part in `times` of every 100 ms."""
    running_s = 0.1 / times
    hall.cli.note(f"slow {node} {times} times")

    def stutter() -> None:
        _signal(hall, [node], signal.SIGSTOP)
        time.sleep(0.1 - running_s)
        _signal(hall, [node], signal.SIGCONT)

    with injected.lasting("slow", node), repeating(stutter, running_s):
        yield
    hall.cli.note(f"{node} is at full speed")


@contextmanager
def starved(hall: Hall, *nodes: str) -> Iterator[None]:
    """Puts the nodes on one core, at the lowest priority, beside programs that keep it busy.

    They stay there afterwards.
    """
    core = {max(os.sched_getaffinity(0))}
    groups = {hall.pids[node] for node in nodes}
    hall.cli.note(f"starve {', '.join(nodes)}")
    with injected.lasting("slow", *nodes), ExitStack() as stack:
        for _ in range(2):
            hog = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            stack.enter_context(hog)
            stack.callback(hog.kill)
            os.sched_setaffinity(hog.pid, core)
        for process in (it for it in processes() if it.group in groups):
            with suppress(OSError):  # Only some kernels share the cores among sessions first.
                Path(f"/proc/{process.pid}/autogroup").write_text("19")
            for thread in map(int, os.listdir(f"/proc/{process.pid}/task")):
                os.sched_setaffinity(thread, core)
                os.setpriority(os.PRIO_PROCESS, thread, 19)
        yield


def cut_power(hall: OwnHall, disks: Sequence[VolatileDisk]) -> None:
    """Ends every process, drops what was not synced, and leaves the disks ready for a new start."""
    _signal(hall, list(hall.pids), signal.SIGSTOP)
    for disk in disks:
        disk.cut_power()
    hall.cli.note("power cut")
    hall.kill_everything()
    for disk in disks:
        disk.restore_power()


def working_builder(hall: Hall) -> str:
    """Returns a builder in the middle of a train, so that a fault does not hit an idle one.

    It measures the CPU time that one train costs, and then waits for a builder to spend a quarter
    of that. It takes about three periods of a run.
    """
    builders, period_s = hall.spec.nodes("builder"), 1 / hall.spec.rate_hz

    def cpu() -> dict[str, float]:
        return {node: precise_cpu_s(hall.pids[node]) for node in builders}

    def busiest(since: dict[str, float]) -> tuple[float, str]:
        return max((now - since[node], node) for node, now in cpu().items())

    sleep_until(next_trigger := (time.time() // period_s + 1) * period_s)
    before = cpu()
    sleep_until(next_trigger + period_s)
    train_cost, _ = busiest(before)
    before = cpu()

    def at_work() -> str | None:
        spent, node = busiest(before)
        return node if spent >= train_cost / 4 else None

    return wait_for("a builder to begin a train", at_work, every_s=0.0002)


def _signal(hall: Hall, nodes: Sequence[str], number: signal.Signals) -> None:
    for node in nodes:
        with suppress(ProcessLookupError):
            os.killpg(hall.pids[node], number)
