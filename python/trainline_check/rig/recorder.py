"""Starts a run and keeps all that clients are told about it."""

import json
import subprocess
import threading
import time
from pathlib import Path

from ..history import Following, Json, Row, RunHistory, Shape
from .client import Client, CommandError
from .waiting import sleep_until


class Recording:
    """A run in progress, with a `ledger --follow` on it that is restarted if it is cut off."""

    def __init__(self, client: Client, shape: Shape, rate_hz: float, *options: object) -> None:
        self._client = client
        self._period_s = 1 / rate_hz
        self.asked_at = time.time()
        started = client("run", "start", *options).one()
        self.history = RunHistory(
            shape, started, dark="--dark" in options, keeps_all=not {"hits", "spots"} & set(options)
        )
        client.history.runs.append(self.history)
        self.run, self.first = self.history.run, self.history.first
        self.sealed_at: float | None = None

        self._closed = threading.Event()
        self._starting = threading.Lock()
        self._process: subprocess.Popen[str] | None = None
        self._follower = threading.Thread(target=self._follow, daemon=True)
        self._follower.start()

    @property
    def last(self) -> int:
        return int((self.history.listed or self.history.started)["last_train"])

    def trigger_of(self, train: int) -> float:
        return float(self.history.started["first_trigger_at"]) + self._period_s * (
            (train - self.first) / self.history.step
        )

    def triggered_between(self, start: float, end: float) -> set[int]:
        trains = range(self.first, self.last + 1, self.history.step)
        return {t for t in trains if start <= self.trigger_of(t) <= end}

    def await_trigger(self, train: int, plus_s: float = 0) -> None:
        sleep_until(self.trigger_of(train) + plus_s)

    def read_ledger(self) -> list[Row]:
        lines = self._client("ledger", self.run).lines()
        rows = [Row.parse(line, time.time()) for line in lines]
        self.history.ledgers.append(rows)
        return rows

    def wait(self, timeout_s: float = 180) -> Json:
        """`run wait`, then the final ledger and listing. Calling it again reads them afresh."""
        totals = self._client("run", "wait", self.run, timeout_s=timeout_s).one()
        self.sealed_at = self.sealed_at or time.time()
        self.history.totals = totals
        self._follower.join(30)
        if self._follower.is_alive():
            raise TimeoutError(f"`ledger {self.run} --follow` did not end with the run")
        self.read_ledger()
        listing = self._client("run", "list").lines()
        self.history.listed = next((line for line in listing if line["run"] == self.run), None)
        return totals

    def finishes_by(self, deadline: float) -> bool:
        """As `wait`, but it tries again until that time if the hall is out of touch or of room."""
        while (left_s := deadline - time.time()) > 0:
            try:
                self.wait(left_s)
            except CommandError:
                time.sleep(0.2)
            else:
                return True
        return False

    @property
    def finished_after_s(self) -> float | None:
        """From its last trigger."""
        return self.sealed_at and self.sealed_at - self.trigger_of(self.last)

    def fetch(self, folder: Path) -> Path:
        self._client("fetch", self.run, folder, timeout_s=900).ok()
        return folder

    def verified(self) -> bool:
        return self._client("verify", self.run, timeout_s=900).code == 0

    def close(self) -> None:
        with self._starting:
            self._closed.set()
            if self._process:
                self._process.kill()
        self._follower.join()

    def _follow(self) -> None:
        argv = self._client.argv("ledger", self.run, "--follow")
        while True:
            with self._starting:
                if self._closed.is_set():
                    return
                self._process = subprocess.Popen(
                    argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
                )
            self.history.followings.append(following := Following())
            with self._process as process:
                for line in process.stdout or ():
                    following.rows.append(Row.parse(json.loads(line), time.time()))
            following.exit_code = process.returncode
            if following.exit_code == 0:
                return
            self._closed.wait(0.2)
