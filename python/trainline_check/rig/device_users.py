"""Subscribers and commanders of the counters LOAD/n, as processes that a fault can hit."""

import fcntl
import itertools
import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from ..history import Json
from ..judge.commands import Command
from .hall import OwnHall
from .processes import processes

TIMEOUT_S = 1.0
REFUSER = "AWKWARD/0"  # Its driver turns down the command `refuse`.
_HERE = Path(__file__).parent


def _launch(argv: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Linux shares the processor by session, so in one session all users would get one share."""
    return subprocess.Popen(argv, start_new_session=True, **options)


class User:
    """A client process, whose output ends up in `file`."""

    process: subprocess.Popen[bytes]

    def __init__(self, hall: OwnHall, name: str) -> None:
        self.name = name
        self.file = hall.folder / f"{name}.out"

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class Watcher(User):
    def __init__(
        self, hall: OwnHall, name: str, patterns: Sequence[str], prefix: Sequence[str] = ()
    ) -> None:
        super().__init__(hall, name)
        self.patterns = patterns
        argv = [*prefix, *hall.cli.argv("watch", *patterns)]
        self.process = _launch(argv, stdout=subprocess.PIPE, env=hall.cli.env)
        assert self.process.stdout
        with self.process.stdout as pipe, open(self.file, "wb") as out:
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 18)
            tap = [sys.executable, "-IS", str(_HERE / "tap.py")]
            self.tap = _launch(tap, stdin=pipe, stdout=out)

    def stop(self) -> None:
        super().stop()
        self.tap.send_signal(signal.SIGCONT)
        self.tap.wait()

    def peak_bytes(self) -> int:
        return next(p for p in processes() if p.pid == self.process.pid).peak_bytes()


class Commander(User):
    """Runs commander.py. Its values begin at `number` millions."""

    _START_UP_S = 0.1

    def __init__(
        self, hall: OwnHall, number: int, devices: int, prefix: Sequence[str] = ()
    ) -> None:
        super().__init__(hall, f"commander-{number}")
        self.pauses: list[tuple[float, float]] = []
        script = [sys.executable, "-P", _HERE / "commander.py", hall.cli.config]
        argv = [*prefix, *map(str, [*script, devices, number * 10**6, TIMEOUT_S])]
        env = hall.cli.env | {"PYTHONPATH": str(hall.cli.program.parents[1] / "python")}
        with open(self.file, "ab") as out:
            self.process = _launch(argv, stdout=out, env=env)

    def commands(self) -> Iterator[Command]:
        records: dict[int, Json] = {}
        for line in whole_lines(self.file):
            records.setdefault(line["value"], {}).update(line)
        for record in records.values():
            # A pause may have come between noting the time and giving the command.
            held_s = sum(
                end - start
                for start, end in self.pauses
                if start - self._START_UP_S <= record["given_at"] <= end
            )
            yield Command(**record, start_up_s=self._START_UP_S + held_s)


class Shell:
    """Gives commands from the shell, of which some are bad and some are killed midway."""

    _START_UP_S = 1.0
    _KINDS = ("good", "good", "good", "turned down", "read-only", "lock not held", "killed")

    def __init__(self, hall: OwnHall, devices: int, threads: int) -> None:
        self.commands: list[Command] = []
        self._hall, self._devices = hall, devices
        self._values = itertools.count(1)
        self._over = threading.Event()
        self._threads = [threading.Thread(target=self._work, args=[n]) for n in range(threads)]
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        self._over.set()
        for thread in self._threads:
            thread.join()

    def _work(self, seed: int) -> None:
        dice, usual_s = random.Random(seed), 0.05
        while not self._over.wait(0.1):
            kind, value = dice.choice(self._KINDS), next(self._values)
            device = f"LOAD/{dice.randrange(self._devices)}"
            words: list[object] = ["set", device, "setpoint", value]
            if kind == "turned down":
                words = ["call", device := REFUSER, "refuse", "--who", value]
            elif kind == "read-only":
                words = ["set", device, "count", value]
            elif kind == "lock not held":
                words += ["--lock", "nobody"]
            given_at, code = time.time(), None
            try:
                code = subprocess.run(
                    self._hall.cli.argv(*words, "--timeout", TIMEOUT_S),
                    capture_output=True,
                    timeout=dice.uniform(0, usual_s) if kind == "killed" else None,
                ).returncode
            except subprocess.TimeoutExpired:
                ended_at = None
            else:
                ended_at = time.time()
                usual_s = ended_at - given_at
            self.commands.append(
                Command(value, device, given_at, TIMEOUT_S, self._START_UP_S, code, ended_at)
            )


def whole_lines(file: Path) -> Iterator[Json]:
    return map(json.loads, file.read_bytes().split(b"\n")[:-1])


def current_counts(hall: OwnHall, devices: int) -> dict[str, int]:
    """What a new subscriber is told first."""
    counts: dict[str, int] = {}
    with ExitStack() as stack:
        argv = hall.cli.argv("watch", "LOAD/*", "--property", "count")
        watch = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
        stack.callback(watch.kill)
        (limit := threading.Timer(60, watch.kill)).start()
        stack.callback(limit.cancel)
        for line in map(json.loads, watch.stdout or ()):
            if "value" in line:
                counts.setdefault(line["device"], line["value"])
            if len(counts) == devices:
                return counts
    raise TimeoutError(f"a new subscriber heard of only {len(counts)} devices")
