"""A running hall, seen from outside: its nodes' processes and folders, and its runs."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterable, Mapping
from contextlib import suppress
from glob import glob
from pathlib import Path

from ..history import Json, RunHistory
from ..judge.promises import Violation
from ..judge.reasons import judge_reasons
from ..judge.truth import ReplayTruth, SyntheticTruth, Truth
from . import injected
from .client import Client, CommandError
from .processes import Process, processes
from .recorder import Recording
from .spec import HallSpec
from .waiting import wait_for

_REFUSED = 3  # The exit code of a command that may succeed later.
_MARK = "TRAINLINE_CHECK_HALL"  # Inherited by every process of a hall that the rig starts.


class Hall:
    """A hall that somebody has configured, and perhaps started."""

    def __init__(self, spec: HallSpec, cli: Client, replay_dataset: str = "/data") -> None:
        self.spec = spec
        self.cli = cli
        self.truth: Truth = (
            ReplayTruth(spec.replay_file, spec.shape, replay_dataset)
            if spec.replay_file
            else SyntheticTruth(cli.program, cli.config, spec.shape)
        )
        # Remembered, so that a fault need not wait for `status`.
        self.pids: dict[str, int] = {}
        self.folders: dict[str, Path] = {}
        self.disks: dict[str, list[Path]] = {}  # That each node used at the last `await_up`.
        self.recordings: list[Recording] = []
        injected.ended(*spec.nodes())  # Until they have been seen to serve.

    def await_up(self, nodes: Iterable[str] = (), timeout_s: float = 90) -> dict[str, Json]:
        """Waits until these nodes, or all, are serving. Returns the status of all."""
        wanted = list(nodes) or self.spec.nodes()

        def serving() -> dict[str, Json] | None:
            status = self.cli.status()
            return status if all(status[node]["state"] == "up" for node in wanted) else None

        status = wait_for(f"{wanted} to be up", serving, timeout_s)
        injected.back(wanted)
        for node in wanted:
            self.pids[node] = status[node]["pid"]
            self.folders[node] = Path(status[node]["data_dir"])
            disks = status[node].get("disks", [])
            self.disks[node] = [Path(disk["path"]) for disk in disks if disk["in_use"]]
        return status

    def revive(self, *nodes: str) -> None:
        self.cli("up", *nodes, "--detach").ok()
        self.await_up(nodes)

    def leader(self) -> str:
        def find() -> str | None:
            return next((n for n, node in self.cli.status().items() if node.get("leader")), None)

        return wait_for("etcd to have a leader", find)

    def record(self, *options: object, seconds: float | None = None) -> Recording:
        if seconds is not None:
            options += ("--trains", max(1, round(seconds * self.spec.rate_hz)))
        recording = Recording(self.cli, self.spec.shape, self.spec.rate_hz, *options)
        self.recordings.append(recording)
        return recording

    def record_when_ready(self, *options: object) -> Recording:
        """Waits while the hall refuses, as it does when builders load new constants."""
        refusal = ""

        def attempt() -> Recording | None:
            nonlocal refusal
            try:
                return self.record(*options)
            except CommandError as error:
                if error.code != _REFUSED:
                    raise
                refusal = str(error)
                return None

        try:
            return wait_for("the hall to accept a run", attempt, 120)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; the last refusal: {refusal}") from error

    def take_dark(self, trains: int = 5) -> Recording:
        dark = self.record("--dark", "--trains", trains)
        dark.wait()
        return dark

    def state_thresholds(self) -> None:
        """Those of the synthetic detector, which no other has unasked."""
        self.cli("tune", "--lit", 0.7, "--hit", 1.3, "--spots", 16).ok()

    def stored_files(self, run: int, without: Iterable[str] = ()) -> list[Path]:
        """The run's sealed files, where they lie on the storage nodes."""
        nodes = set(self.spec.nodes("storage")) - set(without)
        homes = [self.folders[node] for node in nodes]
        homes += [disk / node for node in nodes for disk in self.disks.get(node, [])]
        folders = {home / f"runs/r{run:04}" for home in homes}
        # Unlike Path.glob, it allows a folder to vanish meanwhile.
        return sorted(it / name for it in folders for name in glob("*.h5", root_dir=it))

    def untrue_reasons(self, *runs: RunHistory) -> list[Violation]:
        """In these runs or in all, given that only the rig has injected faults."""
        chosen = runs or self.cli.history.runs
        return [flaw for run in chosen for flaw in judge_reasons(run, self.spec, injected.FAULTS)]

    def close(self) -> None:
        for recording in self.recordings:
            recording.close()


class OwnHall(Hall):
    """A hall that the rig configures in `folder`, starts and stops. Crashed nodes stay down."""

    def __init__(
        self, spec: HallSpec, folder: Path, base_port: int, program: Path | None = None
    ) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        spec.write(folder / "hall.toml", base_port)
        super().__init__(spec, Client(folder / "hall.toml", program))
        self.folder = folder
        self.cli.env[_MARK] = str(folder)
        # What to put before `trainline node NAME`, for the nodes that `up` is not to start.
        self.wrappers: Mapping[str, list[str]] = {}
        self._children: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        if self.wrappers:
            self.revive(*self.spec.nodes())
        else:
            self.cli("up", "--detach", "--no-restart").ok()
            self.await_up()

    def launch(self, *nodes: str) -> None:
        """Starts nodes without waiting for them."""
        for node in nodes:
            argv = [*self.wrappers.get(node, []), *self.cli.argv("node", node, as_json=False)]
            with open(self.folder / f"{node}.log", "a") as log:
                child = subprocess.Popen(
                    argv, stdout=log, stderr=log, env=self.cli.env, start_new_session=True
                )
            self._children.append(child)
            self.pids[node] = child.pid

    def revive(self, *nodes: str) -> None:
        self.launch(*(node for node in nodes if node in self.wrappers))
        if plain := [node for node in nodes if node not in self.wrappers]:
            self.cli("up", *plain, "--detach", "--no-restart").ok()
        self.await_up(nodes)

    def processes(self) -> list[Process]:
        """Those that this hall's commands have started, directly or not."""
        running = list(processes())
        marked = {p.pid for p in running if p.has_variable(_MARK, str(self.folder))}
        # etcd gets a clean environment, but stays in its node's group.
        return [p for p in running if p.pid in marked or p.group in marked]

    def kill_everything(self) -> None:
        """Stops all processes before it kills any, so that none sees another die."""
        self.cli.note("kill everything")
        injected.ended(*self.spec.nodes())

        def ended() -> bool:
            alive = self.processes()
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for process in alive:
                    with suppress(ProcessLookupError):
                        os.kill(process.pid, number)
            return not alive

        wait_for("the hall's processes to end", ended)
        groups = set(self.pids.values())
        wait_for("their ports to close", lambda: all(p.group not in groups for p in processes()))
        for child in self._children:
            child.wait()

    def wipe(self, node: str) -> None:
        self.cli.note(f"delete the folder of {node}")
        shutil.rmtree(self.folders[node])

    def close(self) -> None:
        super().close()
        self.kill_everything()
        self.cli.history.save(self.folder / "history.json")
