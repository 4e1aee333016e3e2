"""Starts a hall on the hosts, records one run, and checks it where it is stored."""

import json
import math
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import asdict
from pathlib import Path

from ...history import Json, Row, RunHistory
from ...judge.files import judge_indexes
from ...judge.ledger import judge_ledger
from ...judge.pixels import judge_pixels
from ...judge.run_file import ModuleFile, read_index
from ...rig.hall import Hall, OwnHall
from ...rig.limps import share_bytes_per_s
from ...rig.recorder import Recording
from ...rig.spec import HallSpec
from ...rig.status_watch import StatusWatch, watching
from ...rig.waiting import sleep_until, wait_for
from ..figures import Figures
from ..placement import moved_figures, written_by_node
from ..remote import growth
from ..time_table import timing
from . import recording
from .step import Step

_PATIENCE_S = 120
_TRACED_TRAINS = 5


def measure(step: Step) -> Iterator[Json]:
    return recording.record_or_search(step, _record)


def _record(step: Step, spec: HallSpec) -> Json | None:
    party = step.party
    start_at = time.time() + step.options.start_after_s
    with (
        recording.own_folder(step) as folder,
        closing(OwnHall(spec, folder, recording.base_port(step), step.options.program)) as mine,
        closing(_Operator(step, Hall(spec, mine.cli))) as operator,
    ):
        try:
            mine.launch(*step.layout.nodes_on(party.me))
            sample_run = party.from_chair("prepared", lambda: operator.prepare(start_at))
            party.excuse(step.options.doomed)
            while party.me in step.options.doomed:
                signal.pause()
            with recording.host_meter(step, mine.pids) as used:
                party.from_chair("recorded", operator.record)
            hosts = party.meet("used", used)
            if run := party.from_chair("verified", lambda: operator.conclude(hosts)):
                operator.judge(_check_own_files(step, mine, run, sample_run))
        finally:
            if logs := _log_folder(step):
                for log in folder.glob("*.log"):
                    shutil.copy(log, logs)
                for log in folder.glob("data/*/node.log"):
                    shutil.copy(log, logs / f"{log.parent.name}.node.log")
    if not party.is_chair:
        return None
    summary = recording.summary(step, operator.figures, hosts) | operator.placement
    return summary | {"kept_up": summary["kept_up"] and summary["sealed_after_s"] is not None}


class _Operator:
    """What the client does. On the other hosts it stays idle."""

    figures: Figures

    def __init__(self, step: Step, hall: Hall) -> None:
        self._step, self._hall = step, hall
        self._began = time.time()
        self._ready_s = 0.0
        self._dark_saved_s = self._dark_usable_s = math.nan
        self._fetchable_s: float | None = None
        self._run: Recording | None = None
        self._before: dict[str, Json] = {}
        self._share_bytes_per_s = 0.0
        self._watch = StatusWatch()
        self._table: Json = {}
        self.placement: Json = {}

    def prepare(self, start_at: float) -> int:
        """Returns a run of one train, from which `fetch` gets the offsets quickly."""
        hall = self._hall
        hall.await_up()
        dark = hall.record_when_ready("--dark", "--trains", self._step.options.dark_trains)
        dark.wait()
        self._dark_usable_s = dark.finished_after_s or math.nan
        decided_at = max(row.decided_at for row in dark.history.ledger)
        self._dark_saved_s = decided_at - dark.trigger_of(dark.last)
        sample = self._hall.record_when_ready("--processing", "offset", "--trains", 1)
        sample.wait()
        self._share_bytes_per_s = share_bytes_per_s(hall.spec, sample)
        if trains := recording.warm_up_trains(self._step):
            warm_up = self._hall.record_when_ready("--processing", "offset", "--trains", trains)
            warm_up.wait()
            hall.cli("run", "delete", warm_up.run, "--yes").ok()
        self._ready_s = time.time() - self._began
        sleep_until(start_at)
        self._before = hall.cli.status()
        return sample.run

    def record(self) -> None:
        trains = recording.timed_trains(self._step, self._hall.spec)
        self._run = run = self._hall.record_when_ready("--processing", "offset", "--trains", trains)
        print(f"run {run.run}, first trigger at {run.trigger_of(run.first):.1f}", file=sys.stderr)
        with timing(self._hall.cli, run) as self._table, watching(self._hall.cli) as self._watch:
            deadline = run.trigger_of(run.last) + self._step.options.give_up_s
            self._time_until_fetchable(run, deadline)
            run.finishes_by(max(deadline, time.time() + 1))

    def _time_until_fetchable(self, run: Recording, deadline: float) -> None:
        """`run wait` goes on until scattered modules have been gathered too."""
        sleep_until(last := run.trigger_of(run.last))
        while time.time() < deadline:
            shown = self._hall.cli("run", "show", run.run)
            if shown.code == 0 and shown.one()["state"] == "finished":
                self._fetchable_s = time.time() - last
                return
            time.sleep(0.1)

    def conclude(self, hosts: dict[str, Json]) -> Json | None:
        """Works out the figures. Returns the run, if its files are to be checked."""
        run, spec, after = self._run, self._hall.spec, self._hall.cli.status()
        assert run
        source_cpu_s = growth(self._before, after, "source_cpu_s")
        complete, partial, lost = run.history.outcomes_heard().values()
        rows = [row for _, row in sorted(run.history.heard().items())]
        flaws = Counter(f"{r.outcome}: {r.reason}" for r in rows if r.outcome != "complete")
        saved = self._hall.cli("run", "show", run.run).one()["stored_bytes"]
        self.figures = Figures(
            shape=spec.shape,
            rate_hz=spec.rate_hz,
            setup=f"{self._step.options.program}, {spec.builders} builders, {spec.storage} storage",
            complete=complete,
            partial=partial,
            lost=lost,
            roles=recording.usage_by_role(hosts, source_cpu_s),
            source_cpu_s=source_cpu_s,
            saved_after_s=[row.latency_s for row in rows if row.saved],
            violations=[*map(str, judge_ledger(run.history) if run.sealed_at else ())],
            details={
                "extra_attempts": growth(self._before, after, "accepted_trains")
                - complete
                - partial,
                "parkings": growth(self._before, after, "parkings"),
                **flaws,
                "ready_after_s": self._ready_s,
                "dark_saved_after_s": self._dark_saved_s,
                "dark_usable_after_s": self._dark_usable_s,
                "sent_per_byte_saved": _sent_by_frontends(self._before, after) / max(saved, 1),
                "first_trigger_at": run.trigger_of(run.first),
            },
        )
        written = written_by_node(self._before, after).values()
        self.placement = {
            "fetchable_after_s": self._fetchable_s,
            "sealed_after_s": run.finished_after_s,
            **moved_figures(self._before, after, self._share_bytes_per_s),
            "written_gb": [round(size / 1e9, 1) for size in written],
            "status_said": self._watch.since(run.trigger_of(run.first)),
            "time_table": self._table,
        }
        if logs := _log_folder(self._step):
            # In case a host fails during the check.
            unchecked = recording.summary(self._step, self.figures, hosts) | self.placement
            (logs / "figures.json").write_text(json.dumps(unchecked))
            self._keep_story(run, after, logs)
        if not run.sealed_at or not recording.wants_check(self._step, self.figures):
            return None
        wait_for("`verify` to pass", run.verified, _PATIENCE_S, 1)
        wait_for("scattered modules to be gathered", self._storage_rests, _PATIENCE_S, 1)
        return {"started": run.history.started, "ledger": list(map(asdict, run.history.ledger))}

    def judge(self, hosts: dict[str, Json]) -> None:
        """Takes what `_check_own_files` returned."""
        if self._run is None:
            return
        # For a while after a repair, two nodes may hold the same file.
        files = {Path(f["path"]).name: f for host in hosts.values() for f in host["files"]}
        indexes = [ModuleFile(**file | {"shape": tuple(file["shape"])}) for file in files.values()]
        _, flaws = judge_indexes(self._run.history, indexes)
        self.figures.violations += map(str, flaws)
        self.placement["files"] = len(files)
        for host in hosts.values():
            self.figures.pixels_checked += host["pixels"]
            self.figures.violations += host["wrong"]
        stored = sum(host["bytes"] for host in hosts.values())
        if stored and self._step.options.check_every == 1:
            self.figures.details["raw_per_stored"] = 2 * self.figures.pixels_checked / stored

    def close(self) -> None:
        self._hall.close()

    def _storage_rests(self) -> bool:
        """It looks twice, since one move may follow another."""
        for _ in range(2):
            time.sleep(1)
            if any(it.get("ranges_to_check") for it in self._hall.cli.status().values()):
                return False
        return True

    def _keep_story(self, run: Recording, status: dict[str, Json], folder: Path) -> None:
        """Keeps all that it was told, each node's status, and why the worst trains were late."""
        cli = self._hall.cli
        cli.history.save(folder / "history.json")
        (folder / "status.json").write_text(json.dumps({"before": self._before, "after": status}))
        rows = run.history.heard().values()
        worst = sorted(rows, key=lambda row: (row.outcome != "complete", row.latency_s))
        traces = (cli("trace", run.run, r.train_id, as_json=False) for r in worst[-_TRACED_TRAINS:])
        (folder / "traces.txt").write_text("\n".join(trace.text for trace in traces))


def _sent_by_frontends(before: dict[str, Json], after: dict[str, Json]) -> float:
    def bulk(status: dict[str, Json]) -> dict[str, float]:
        nodes = {name: it for name, it in status.items() if it["role"] == "frontend"}
        return {name: it["bulk"]["sent_bytes"] for name, it in nodes.items() if "bulk" in it}

    was = bulk(before)
    return sum(sent - was[name] for name, sent in bulk(after).items() if name in was)


def _check_own_files(step: Step, mine: OwnHall, run: Json, sample_run: int) -> dict[str, Json]:
    """Each host compares the files that it stores with the source. Returns all hosts' findings."""
    nodes = [node for node in mine.pids if node.startswith("storage")]
    history = RunHistory(
        mine.spec.shape, run["started"], ledgers=[[Row(**r) for r in run["ledger"]]]
    )
    with tempfile.TemporaryDirectory(prefix="trainline-offsets-") as fetched:
        folders = [mine.folder / "data" / node / f"runs/r{history.run:04}" for node in nodes]

        def own_paths() -> list[Path]:
            return [path for folder in folders for path in folder.glob("*.h5")]

        modules = {file.module for path in own_paths() for file in read_index(path)}
        if modules:
            mine.cli("fetch", sample_run, fetched, "--modules", ",".join(map(str, modules))).ok()
        step.party.meet("fetched")
        mine.kill_everything()  # So that no file moves while it is read.
        paths = own_paths()
        files = [file for path in paths for file in read_index(path)]
        offsets = Path(fetched, "calibration", "offset.h5")
        every = step.options.check_every
        pixels, wrong = (
            judge_pixels(history, files, mine.truth, offsets, every) if files else (0, [])
        )
    findings = {
        "files": [asdict(file) | {"path": str(file.path)} for file in files],
        "bytes": sum(path.stat().st_size for path in paths),
        "pixels": pixels,
        "wrong": [str(violation) for violation in wrong],
    }
    return step.party.meet("checked", findings)


def _log_folder(step: Step) -> Path | None:
    if not step.options.logs:
        return None
    folder: Path = step.options.logs / f"step-{step.party.step}"
    folder.mkdir(parents=True, exist_ok=True)
    return folder
