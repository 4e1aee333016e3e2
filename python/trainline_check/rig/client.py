"""Runs `trainline` commands against one hall, and notes each with its answer."""

import json
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from ..history import Event, History, Json
from . import injected

_CHECKOUT = Path(__file__).resolve().parents[3]


def built_program() -> Path:
    return _CHECKOUT / "build" / "bin" / "trainline"


def default_program() -> Path:
    return Path(os.environ.get("TRAINLINE", built_program())).resolve()


class CommandError(Exception):
    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code


@dataclass(frozen=True)
class Reply:
    command: str
    code: int
    out: str
    err: str
    took_s: float

    @property
    def text(self) -> str:
        return self.out + self.err

    def ok(self) -> "Reply":
        if self.code != 0:
            message = f"`{self.command}` exited {self.code}: {self.text[-2000:].strip()}"
            raise CommandError(message, self.code)
        return self

    def lines(self) -> list[Json]:
        return [json.loads(line) for line in self.ok().out.splitlines()]

    def one(self) -> Json:
        reply: Json = json.loads(self.ok().out)
        return reply


class Client:
    def __init__(self, config: Path, program: Path | None = None) -> None:
        self.config = config
        self.program = program or default_program()
        self.history = History()
        self.env = dict(os.environ)

    def argv(self, *words: object, as_json: bool = True) -> list[str]:
        options = ["--config", str(self.config)] + ["--json"] * as_json
        return [str(self.program), *map(str, words), *options]

    def __call__(self, *words: object, as_json: bool = True, timeout_s: float = 180) -> Reply:
        command, began = " ".join(map(str, words)), time.time()
        if words[:1] == ("down",):
            injected.begin("gone", *(str(word) for word in words[1:] if str(word)[0] != "-"))
        try:
            done = subprocess.run(
                self.argv(*words, as_json=as_json),
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=timeout_s,
                env=self.env,
                check=False,
            )
        except subprocess.TimeoutExpired as error:
            self.history.events.append(Event(began, command, timeout_s, output="no answer"))
            raise CommandError(f"`{command}` did not end within {timeout_s} s") from error
        reply = Reply(command, done.returncode, done.stdout, done.stderr, time.time() - began)
        event = Event(began, command, reply.took_s, reply.code, reply.out[:400] + reply.err[-1000:])
        self.history.events.append(event)
        return reply

    def note(self, what: str) -> float:
        """Puts a fault in the history, and returns its time."""
        self.history.events.append(Event(now := time.time(), what))
        return now

    def status(self) -> dict[str, Json]:
        return {node["name"]: node for node in self("status").one()["nodes"]}
