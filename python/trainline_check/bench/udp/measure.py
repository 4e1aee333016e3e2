"""Records one run of UDP packets in a new hall, and measures it."""

import time
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, replace
from pathlib import Path

from ...history import OUTCOMES, Json, Row
from ...judge.run import judge_run
from ...judge.truth import Truth
from ...rig import faults
from ...rig.hall import OwnHall
from ...rig.namespaces import own_ports
from ...rig.recorder import Recording
from ...rig.spec import HallSpec
from ...rig.waiting import wait_for
from ..figures import Figures
from ..measure import bytes_on_disk
from ..usage import UsageMeter, role_of
from .senders import Senders, cores_set_aside

_LOSSES = ("packets_lost_in_socket", "packets_lost_on_wire")
_LEAST_SHARE_OF_RATE = 0.99
_ENDS_WITHIN_S = 300


@dataclass(frozen=True)
class Workload:
    spec: HallSpec
    seconds: float
    warm_up_s: float
    processing: str
    constants: Path
    truth: Truth | None  # What the run's files must hold. With none, they are not read.
    kills: bool
    sender: Path
    sender_cores: int
    offload: bool


@dataclass(frozen=True)
class Result:
    figures: Figures
    sent_hz: float
    unjudged_frames: int
    reasons: dict[str, int]  # Of the trains that are not complete.
    warnings: list[str]  # What `status` said just after the last trigger.

    @property
    def had_its_rate(self) -> bool:
        return self.sent_hz >= _LEAST_SHARE_OF_RATE * self.figures.rate_hz


def measure(work: Workload, folder: Path) -> Result:
    with own_ports() as base_port:
        spec = replace(work.spec, detector_keys={"udp_port": base_port, **work.spec.detector_keys})
        with closing(OwnHall(spec, folder / "hall", base_port)) as hall:
            with cores_set_aside(work.sender_cores) as cores:
                hall.start()
                with closing(Senders(work.sender, hall.cli.config, cores, work.offload)) as senders:
                    _prepare(hall, work)
                    run, result = _record(hall, work, senders)
            if work.truth:
                _check(hall, work, work.truth, run, result.figures)
            return result


def _prepare(hall: OwnHall, work: Workload) -> None:
    def has_train_ids() -> bool:
        status = hall.cli.status()
        return all("newest_train_id" in status[node] for node in hall.spec.nodes("frontend"))

    wait_for("train IDs at every front-end", has_train_ids)
    hall.cli("constants", "import", work.constants, "--gain-unit", "photon").ok()
    hall.state_thresholds()
    if work.warm_up_s:
        run = _start(hall, work, work.warm_up_s)
        run.wait(_ENDS_WITHIN_S)
        hall.cli("run", "delete", run.run, "--yes").ok()
        wait_for("the warm-up run to be deleted", lambda: not bytes_on_disk(hall, run), 120)


def _start(hall: OwnHall, work: Workload, seconds: float) -> Recording:
    trains = max(1, round(seconds * hall.spec.rate_hz))
    return hall.record_when_ready("--processing", work.processing, "--trains", trains)


def _record(hall: OwnHall, work: Workload, senders: Senders) -> tuple[Recording, Result]:
    intakes = {f"intake-{it.pid}": it.pid for it in hall.processes() if it.runs("intake")}
    before = _losses(hall.cli.status())
    run = _start(hall, work, work.seconds)
    began, sender_cpu_s = time.time(), senders.cpu_s()
    # Packets come between runs too, so their cost would be added for as long as sealing takes.
    with UsageMeter(hall.pids | intakes) as meter:
        if work.kills:
            for share, victim in ((1 / 3, "builder-0"), (2 / 3, "storage-0")):
                run.await_trigger(run.first, share * work.seconds)
                faults.kill(hall, victim)
        run.await_trigger(run.last)
        sender_cpu_s = (senders.cpu_s() - sender_cpu_s) * work.seconds / (time.time() - began)
        _await_last_train(hall, run)
        status = hall.cli.status()
        sent = senders.stop()
        totals = run.wait(_ENDS_WITHIN_S)
    roles = meter.totals(role_of)
    for process in hall.processes():
        for name, group in (hall.pids | intakes).items():
            if group == process.group:
                roles[role_of(name)].peak_bytes += process.shared_bytes()

    rows = run.history.ledger
    complete, partial, lost = (totals[outcome] for outcome in OUTCOMES)
    shape, listed = work.spec.shape, run.history.listed or {}
    heard = run.history.heard()
    figures = Figures(
        shape=shape,
        rate_hz=work.spec.rate_hz,
        setup=f"{work.spec.builders} builders, {work.spec.storage} storage; UDP; {work.processing};"
        f" {work.seconds:g} s; killed: {'builder-0, storage-0' if work.kills else 'nothing'}",
        complete=complete,
        partial=partial,
        lost=lost,
        roles=roles,
        source_cpu_s=sender_cpu_s,
        saved_after_s=[heard[train].latency_s for train in sorted(heard) if heard[train].saved],
        details={
            **{name: count - before[name] for name, count in _losses(status).items()},
            "senders_most_late_s": sent.get("most_late_s", float("nan")),
            "stored_per_input": listed["stored_bytes"] / (len(rows) * shape.train_bytes),
            "on_disk_per_input": bytes_on_disk(hall, run) / (len(rows) * shape.train_bytes),
        },
    )
    return run, Result(
        figures,
        _rate_of(rows),
        (complete + partial) * shape.frames - listed["measured_frames"],
        Counter(row.reason for row in rows if row.reason),
        [f"{name}: {said}" for name, node in status.items() for said in node["warnings"]],
    )


def _await_last_train(hall: OwnHall, run: Recording) -> None:
    def has_come() -> bool:
        status = hall.cli.status()
        frontends = hall.spec.nodes("frontend")
        return all(status[node].get("newest_train_id", 0) > run.last for node in frontends)

    wait_for("the senders to reach the run's end", has_come, _ENDS_WITHIN_S)


def _losses(status: dict[str, Json]) -> dict[str, float]:
    return {name: sum(node.get(name, 0) for node in status.values()) for name in _LOSSES}


def _rate_of(rows: list[Row]) -> float:
    took_s = rows[-1].triggered_at - rows[0].triggered_at
    return (len(rows) - 1) / took_s if took_s > 0 else 0


def _check(hall: OwnHall, work: Workload, truth: Truth, run: Recording, figures: Figures) -> None:
    """Files are read where they lie, unless some must be rebuilt from parity."""
    folder, paths = hall.folder / "fetched", None
    if work.kills:
        run.fetch(folder)
    else:
        paths = hall.stored_files(run.run)
        if saved := next((row.train_id for row in run.history.ledger if row.saved), None):
            hall.cli("fetch", run.run, folder, "--trains", f"{saved}:{saved}").ok()  # For offsets.
    hall.kill_everything()  # The check gets all cores, and the memory.
    judgement = judge_run(run.history, truth, folder, paths)
    figures.pixels_checked = judgement.pixels_checked
    figures.violations = [str(violation) for violation in judgement.violations]
