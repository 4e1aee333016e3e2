"""Delays of updates and commands with 100 subscribers and a run, with and without faults."""

import os
import random
import signal
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext

from ...rig import faults
from ...rig.hall import OwnHall
from ...rig.waiting import sleep_until
from ..usage import UsageMeter, role_of
from .probes import PROGRAMS, Probe, begin_window, counter_hall, delays, total

RATES = [100_000]
COMMANDS_PER_S = 200


@contextmanager
def _killed(hall: OwnHall, node: str) -> Iterator[None]:
    faults.kill(hall, node)
    yield
    hall.revive(node)


@contextmanager
def _frozen(probe: Probe) -> Iterator[None]:
    probe.process.send_signal(signal.SIGSTOP)
    yield
    probe.process.kill()


def measure(devices: int, seconds: float, rates: Sequence[float]) -> None:
    for rate in rates:
        with counter_hall(devices, rate) as (hall, started_s), ExitStack() as stack:
            print(f"`up` took {started_s:.2f} s; {rate:,.0f} updates/s")
            _measure(hall, stack, devices, seconds)


def _measure(hall: OwnHall, stack: ExitStack, devices: int, seconds: float) -> None:
    load = [PROGRAMS / "bench_device_load", hall.cli.config]
    dice = random.Random(1)
    selections = [["*"]] * 3 + [
        [f"LOAD/{n}" for n in dice.sample(range(devices), 100)] for _ in range(98)
    ]
    spare, *subscribers = [Probe(stack, [*load, *names]) for names in selections]
    commander = Probe(stack, [*load, "--commands-per-s", COMMANDS_PER_S])
    for probe in [spare, *subscribers, commander]:
        probe.answer()
    run = hall.record()

    def phase(name: str, fault: AbstractContextManager[object]) -> None:
        sleep_until(begin_window([*subscribers, commander], seconds) + 1)
        with fault:
            seen = [probe.answer() for probe in subscribers]
            sent = commander.answer()
        wrong = {key: total(seen, key) for key in ("skipped", "disordered", "marks")}
        print(
            f"{name:20} updates {delays(seen)} ({seen[0]['updates'] / seconds:,.0f}/s; {wrong})\n"
            f"{'':20} commands {delays([sent])} ({sent['unapplied']} not applied); "
            f"load {os.getloadavg()[0]:.0f}",
            flush=True,
        )

    phase("a subscriber frozen", _frozen(spare))
    with UsageMeter(hall.pids) as meter:
        phase("no fault", nullcontext())
    for role, usage in meter.totals(role_of).items():
        if role in ("control", "device-server"):
            cores = usage.cpu_s / (seconds + 1.5)
            print(f"{'':20} {role}: {cores:.2f} cores, {usage.peak_bytes / 1e6:.0f} MB in all")
    for node in hall.spec.nodes("control"):
        phase(f"{node} paused", faults.paused(hall, node))
        hall.await_up()
        phase(f"{node} killed", _killed(hall, node))
    hall.cli("run", "stop").ok()
    summary = run.wait()
    print("trains:", {key: summary[key] for key in ("complete", "partial", "lost")})
