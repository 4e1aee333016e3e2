"""Records one run in a new hall, and measures it."""

import os
import tempfile
import time
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import h5py

from ..history import OUTCOMES
from ..judge.run import judge_run
from ..judge.run_file import read_index
from ..rig import faults
from ..rig.hall import Hall, OwnHall
from ..rig.namespaces import own_ports
from ..rig.recorder import Recording
from ..rig.spec import HallSpec
from ..rig.waiting import wait_for
from .figures import Figures
from .time_table import timing
from .usage import UsageMeter, role_of

_PAUSE_S = 3
DARK_TRAINS = 32
CHECKS = ("always", "if-kept-up", "never")


@dataclass(frozen=True)
class Workload:
    spec: HallSpec
    seconds: float
    data_dir: Path
    fault: str | None = None  # Such as "kill-builder" or "pause-storage".
    dark_trains: int = DARK_TRAINS
    fetch_dir: Path | None = None  # Or else data_dir.
    warm_up_trains: int = 0  # Recorded first, and not timed.
    check: str = "always"  # When pixels are read back: one of CHECKS.

    def checks(self, figures: Figures) -> bool:
        return self.check == "always" or (self.check == "if-kept-up" and figures.kept_up)

    def __str__(self) -> str:
        spec = self.spec
        nodes = f"{spec.builders} builders, {spec.storage} storage, {spec.control} control"
        source = "replay" if spec.replay_file else "bright" if spec.bright else "synthetic"
        return f"{nodes}; {source} source; {self.seconds:g} s; fault: {self.fault or 'none'}"


def measure_hall(work: Workload) -> Figures:
    with (
        tempfile.TemporaryDirectory(prefix="record-", dir=work.data_dir) as folder,
        tempfile.TemporaryDirectory(prefix="fetch-", dir=work.fetch_dir or folder) as fetch_dir,
        own_ports() as base_port,
        closing(OwnHall(work.spec, Path(folder), base_port)) as hall,
    ):
        hall.start()
        hall.take_dark(work.dark_trains)
        warming = warm_up(hall, work.warm_up_trains)
        source_before = _source_cpu_s(hall)
        attempts_before = _attempts(hall)
        with UsageMeter(hall.pids) as meter:
            run = hall.record("--processing", "offset", seconds=work.seconds)
            with timing(hall.cli, run) as time_table:
                victim = _strike(hall, run, work.fault) if work.fault else None
                totals = run.wait(work.seconds + 300)
        source_cpu_s = _source_cpu_s(hall) - source_before
        roles = meter.totals(role_of)
        roles["frontend"].cpu_s -= source_cpu_s

        rows = (row for _, row in sorted(run.history.heard().items()))
        complete, partial, lost = (totals[outcome] for outcome in OUTCOMES)
        details = _times(run) | warming
        if not victim:
            details["extra_attempts"] = (
                _attempts(hall) - attempts_before - complete - partial - lost
            )
        figures = Figures(
            shape=work.spec.shape,
            rate_hz=work.spec.rate_hz,
            setup=str(work),
            complete=complete,
            partial=partial,
            lost=lost,
            roles=roles,
            source_cpu_s=source_cpu_s,
            saved_after_s=[row.latency_s for row in rows if row.saved],
            details=details,
            time_table=time_table,
        )
        if not work.checks(figures):
            return figures

        on_disk = bytes_on_disk(hall, run)
        # A fetch to tmpfs needs their memory.
        idle = hall.spec.nodes("frontend", "builder")
        faults.kill(hall, *(node for node in idle if node != victim))
        began = time.monotonic()
        verified = run.verified()
        verify_s = time.monotonic() - began
        fetched = run.fetch(Path(fetch_dir))
        fetch_s = time.monotonic() - began - verify_s
        hall.kill_everything()  # The check gets all cores, and the memory.
        judgement = judge_run(run.history, hall.truth, fetched)
        compressed = compressed_bytes(fetched)
        speeds = {"fetch_gb_per_s": compressed / 1e9 / fetch_s}
        if verified:  # After a fault, repair may still be under way.
            speeds["verify_gb_per_s"] = on_disk / 1e9 / verify_s
        sizes = _sizes(2 * judgement.pixels_checked, compressed, on_disk)
        return replace(
            figures,
            pixels_checked=judgement.pixels_checked,
            violations=[str(violation) for violation in judgement.violations],
            details=sizes | figures.details | speeds,
        )


def warm_up(hall: Hall, trains: int) -> dict[str, float]:
    if not trains:
        return {}
    run = hall.record("--processing", "offset", "--trains", trains)
    complete = run.wait(trains / hall.spec.rate_hz + 300)["complete"]
    hall.cli("run", "delete", run.run, "--yes").ok()
    wait_for("the warm-up run to be deleted", lambda: not bytes_on_disk(hall, run), 120)
    return {"warm_up_incomplete_trains": trains - complete}


def _strike(hall: Hall, run: Recording, fault: str) -> str:
    action, role = fault.split("-")
    leader = hall.leader() if role == "control" else None
    run.await_trigger((run.first + run.last) // 2)
    victim = faults.working_builder(hall) if role == "builder" else leader or "storage-0"
    if action == "kill":
        faults.kill(hall, victim)
    else:
        faults.pause(hall, _PAUSE_S, victim)
    return victim


def _source_cpu_s(hall: Hall) -> float:
    status = hall.await_up(frontends := hall.spec.nodes("frontend"))
    return float(sum(status[node]["source_cpu_s"] for node in frontends))


def _attempts(hall: Hall) -> int:
    status = hall.await_up(builders := hall.spec.nodes("builder"))
    return int(sum(status[node]["accepted_trains"] for node in builders))


def bytes_on_disk(hall: Hall, run: Recording) -> int:
    """Allocated blocks, with parity. It is read at sealing, before spare pieces are deleted."""
    total = 0
    for node in hall.spec.nodes("storage"):
        for folder, _, names in os.walk(hall.folders[node]):
            for name in names if f"r{run.run:04}" in Path(folder).parts else ():
                with suppress(FileNotFoundError):
                    total += Path(folder, name).stat().st_blocks * 512
    return total


def compressed_bytes(fetched: Path) -> int:
    total = 0
    for path in fetched.glob("*.h5"):
        for index in read_index(path):
            with h5py.File(path, "r") as file:
                total += file[index.dataset].id.get_storage_size()
    return total


def _sizes(raw: int, compressed: int, on_disk: int) -> dict[str, float]:
    if not compressed:
        return {}
    return {
        "compressed_gb": compressed / 1e9,
        "on_disk_gb": on_disk / 1e9,
        "raw_per_compressed": raw / compressed,
        "on_disk_per_compressed": on_disk / compressed,
    }


def _times(run: Recording) -> dict[str, float]:
    assert run.sealed_at is not None
    return {
        "run_start_to_first_trigger_s": run.trigger_of(run.first) - run.asked_at,
        "run_start_to_first_verdict_s": min(row.heard_at for row in run.history.heard().values())
        - run.asked_at,
        "last_trigger_to_sealed_s": run.sealed_at - run.trigger_of(run.last),
    }
