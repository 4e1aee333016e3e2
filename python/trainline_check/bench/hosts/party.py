"""Keeps the copies of one command in step, on all hosts.

Every host runs the same plan. At each *meeting* in it, every host hands in a value, waits for the
others, and gets all their values. The chair is the host that collects them. It remembers every
meeting, so a host that has restarted can catch up.
"""

import hashlib
import json
import socket
import socketserver
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from ...rig.waiting import wait_for

_ARRIVAL_S = 90  # For the chair to listen.
_PATIENCE_S = 120  # For the other hosts, once the chair has come to a meeting.
_LONGEST_MEETING_S = 900


class PartyError(Exception):
    """The plan cannot go on. Every host that is still there learns of it."""


class _Minutes:
    """The chair's record of what each host has handed in at each meeting."""

    def __init__(self, hosts: Sequence[str], chair: str) -> None:
        self._hosts, self._chair = list(hosts), chair
        self._values: dict[str, dict[str, Any]] = defaultdict(dict)
        self._held: list[str] = []
        self._failure: str | None = None
        self._changed = threading.Condition()

    def answer(self, request: dict[str, Any]) -> dict[str, Any]:
        with self._changed:
            if "failure" in request:
                self._failure = self._failure or f"{request['host']}: {request['failure']}"
                self._changed.notify_all()
            elif "excused" in request:
                self._hosts = [host for host in self._hosts if host not in request["excused"]]
            elif "meeting" in request:
                self._attend(request["meeting"], request["host"], request["value"])
                if request["meeting"] in self._held:
                    return {"values": self._values[request["meeting"]]}
            return {"failure": self._failure} if self._failure else {"held": list(self._held)}

    def _attend(self, meeting: str, host: str, value: Any) -> None:
        if meeting in self._held:
            return
        values = self._values[meeting]
        values[host] = value
        if len(values) == len(self._hosts):
            self._held.append(meeting)
            self._changed.notify_all()
        limit_s = _PATIENCE_S if host == self._chair else _LONGEST_MEETING_S
        if not self._changed.wait_for(lambda: meeting in self._held or self._failure, limit_s):
            absent = ", ".join(name for name in self._hosts if name not in values)
            self._failure = f"{absent} did not come to '{meeting}' within {limit_s} s"
            self._changed.notify_all()


class _Attendant(socketserver.StreamRequestHandler):
    server: "_Chair"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(OSError):  # That host has crashed, and may come back.
            for line in self.rfile:
                answer = self.server.minutes.answer(json.loads(line))
                self.wfile.write(json.dumps(answer).encode() + b"\n")


class _Chair(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, port: int, minutes: _Minutes) -> None:
        super().__init__(("", port), _Attendant)
        self.minutes = minutes
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Party:
    def __init__(self, hosts: Sequence[str], chair: str, me: str, port: int, plan: str) -> None:
        """`plan` is any text that must be the same on all hosts."""
        self.me = me
        self.is_chair = me == chair
        self.step = 0  # Meetings of different steps may have the same name.
        self._chair = chair
        if self.is_chair:
            _Chair(port, _Minutes(hosts, chair))
        link = wait_for(f"{chair} to listen", lambda: _dial(chair, port), _ARRIVAL_S, 0.1)
        self._stream = link.makefile("rw")
        self._missed: list[str] = self._ask({})["held"]
        plans = self.meet("plan", hashlib.sha256(plan.encode()).hexdigest())
        if others := [host for host, theirs in plans.items() if theirs != plans[chair]]:
            raise PartyError(f"{', '.join(others)} and {chair} were given different plans")

    @property
    def rejoining(self) -> bool:
        """Whether this step had begun before this process did."""
        return any(meeting.startswith(self._key("")) for meeting in self._missed)

    def meet(self, name: str, value: Any = None) -> dict[str, Any]:
        """Waits for all hosts, and returns each one's value."""
        values: dict[str, Any] = self._ask({"meeting": self._key(name), "value": value})["values"]
        return values

    def from_chair(self, name: str, work: Callable[[], Any]) -> Any:
        """The chair does the work while the others wait. All get its result."""
        return self.meet(name, work() if self.is_chair else None)[self._chair]

    def take_step(self, work: Callable[[], Any]) -> Any:
        """All do the work, and get the chair's result. A restarted host skips finished steps."""
        self.step += 1
        result = None if self._key("result") in self._missed else work()
        return self.from_chair("result", lambda: result)

    def excuse(self, hosts: Sequence[str]) -> None:
        """No later meeting waits for these hosts, and they must come to none."""
        if self.is_chair:
            self._ask({"excused": hosts})

    def give_up(self, failure: str) -> None:
        with suppress(PartyError, OSError):
            self._ask({"failure": failure})

    def _key(self, name: str) -> str:
        return f"{self.step}: {name}"

    def _ask(self, request: dict[str, Any]) -> dict[str, Any]:
        print(json.dumps({"host": self.me, **request}), file=self._stream, flush=True)
        line = self._stream.readline()
        answer: dict[str, Any] = json.loads(line) if line else {"failure": "the chair has gone"}
        if "failure" in answer:
            raise PartyError(answer["failure"])
        return answer


def _dial(host: str, port: int) -> socket.socket | None:
    try:
        link = socket.create_connection((host, port), 2)
    except OSError:
        return None
    link.settimeout(_LONGEST_MEETING_S + _PATIENCE_S)
    return link
