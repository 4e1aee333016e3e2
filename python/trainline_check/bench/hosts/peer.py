"""Starts the peer's pipeline on the hosts, records one run, and checks it where it is stored."""

import math
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import cache
from pathlib import Path

from ...history import Json, Shape
from ...rig.spec import HallSpec
from ...rig.waiting import sleep_until
from ..peer import figures_of, period_of
from ..peer_pipeline import Node, PeerProgram, Pipeline, await_saved, by_train, check_files
from . import recording
from .step import Step

_LONGEST_WARM_UP_S = 300
_NOTICE_S = 0.5  # From choosing a run's first train to its trigger.


def measure(step: Step) -> Iterator[Json]:
    return recording.record_or_search(step, _record)


def _record(step: Step, spec: HallSpec) -> Json | None:
    party, trains = step.party, recording.timed_trains(step, spec)
    warm_up = max(1, recording.warm_up_trains(step))  # The files begin with its first train.
    with (
        recording.own_folder(step) as folder,
        closing(Pipeline(PeerProgram.of(step.options), folder / "hall.toml")) as pipeline,
    ):
        spec.write(folder / "hall.toml", recording.base_port(step))
        room = warm_up + trains + round(_LONGEST_WARM_UP_S * spec.rate_hz)
        mine = _Share(step, spec, pipeline, room)
        mine.start(folder / "data")
        origin = mine.trigger("warm-up", warm_up)
        mine.await_run(origin, warm_up)
        party.meet("warm")
        with recording.host_meter(step, mine.pids) as used:
            used |= mine.await_run(mine.trigger("run", trains), trains)
            party.meet("recorded")
        hosts = party.meet("used", used)

        saved_at = by_train(line for host in hosts.values() for line in host["saved"])
        source_cpu_s = sum(host["source_cpu_s"] for host in hosts.values())
        roles = recording.usage_by_role(hosts, source_cpu_s)
        figures = figures_of(spec, trains, saved_at, roles, source_cpu_s)
        if recording.wants_check(step, figures):
            found = party.meet("checked", check_files(mine.checkers(), origin, saved_at)).values()
            figures.pixels_checked = sum(pixels for pixels, _, _ in found)
            figures.violations = [flaw for _, _, flaws in found for flaw in flaws]
            stored = sum(size for _, size, _ in found)
            figures.details["raw_per_stored"] = 2 * figures.pixels_checked / max(stored, 1)
    return recording.summary(step, figures, hosts) if party.is_chair else None


class _Share:
    """This host's part of the pipeline."""

    def __init__(self, step: Step, spec: HallSpec, pipeline: Pipeline, room: int) -> None:
        self._step, self._spec, self._pipeline = step, spec, pipeline
        self._room = room  # For trains, in the files.
        self._nodes: dict[str, list[Node]] = {}
        writers = self._indices("storage")
        self._stored = [m for m in range(spec.shape.modules) if m % spec.storage in writers]

    @property
    def pids(self) -> dict[str, int]:
        return {node.name: node.process.pid for nodes in self._nodes.values() for node in nodes}

    def start(self, data: Path) -> None:
        data.mkdir()
        all_modules = list(range(self._spec.shape.modules))
        self._provide_offsets(data, all_modules if self._indices("builder") else self._stored)
        self._step.party.meet("offsets")
        for role in ("storage", "builder", "frontend"):
            self._nodes[role] = self._pipeline.start(role, self._indices(role), self._room)
        for nodes in self._nodes.values():
            for node in nodes:
                node.await_word("ready")
        self._step.party.meet("ready")

    def trigger(self, name: str, trains: int) -> int:
        """Starts a run, and returns its first train."""
        period_s = period_of(self._spec)
        first: int = self._step.party.from_chair(
            f"first train of {name}", lambda: math.ceil((time.time() + _NOTICE_S) / period_s)
        )
        for nodes in self._nodes.values() if name == "warm-up" else ():
            for node in nodes:
                node.tell([first])
        for node in self._nodes["frontend"]:
            node.tell([first, trains])
        return first

    def await_run(self, first: int, trains: int) -> Json:
        limit_s = trains * period_of(self._spec) + 60
        sent = [node.await_word(f"sent-{first}", limit_s) for node in self._nodes["frontend"]]
        sleep_until((first + trains) * period_of(self._spec))
        return {
            "source_cpu_s": sum(float(words[0]) for words in sent),
            "saved": await_saved(self._nodes["storage"], first, trains * len(self._stored)),
        }

    def checkers(self) -> dict[int, Node]:
        """Stops the pipeline, and starts a checker for each module that is stored here."""
        for node in self._nodes["frontend"] + self._nodes["builder"]:
            node.kill()
        for node in self._nodes["storage"]:
            node.finish()
        nodes = self._pipeline.start("check", self._stored, self._room)
        return dict(zip(self._stored, nodes, strict=True))

    def _indices(self, role: str) -> list[int]:
        return self._step.layout.indices_on(self._step.party.me, role)

    def _provide_offsets(self, data: Path, modules: list[int]) -> None:
        """Each host works them out for itself, once for all steps that have the same detector."""
        trains = self._step.options.dark_trains
        kept = Path(_offsets_folder(self._spec.shape, self._spec.bright, trains).name)

        def provide(module: int) -> None:
            name = f"offsets{module}"
            if not (kept / name).exists():
                self._pipeline.start("dark", [module], trains)[0].finish()
                shutil.move(data / name, kept)
            (data / name).symlink_to(kept / name)

        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(provide, modules))


@cache
def _offsets_folder(_shape: Shape, _bright: bool, _trains: int) -> tempfile.TemporaryDirectory[str]:
    """It is removed when this process ends."""
    return tempfile.TemporaryDirectory(prefix="peer-offsets-")
