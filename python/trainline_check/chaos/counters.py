"""Exercises the device promise on a hall's counters, which drive no hardware."""

import json
import subprocess
import threading
import time
from collections.abc import Iterator

from ..history import Json
from ..judge.devices import Change, judge_counters
from ..judge.promises import Promise, Violation
from ..rig.client import Client

_MOST = 20


def counter_names(settings: Json) -> list[str]:
    groups = [group for group in settings.get("devices", []) if group.get("class") == "counter"]
    names = [
        group["name"].replace("{n}", str(n))
        for group in groups
        for n in range(min(_MOST, int(group.get("count", 1))))
    ]
    return names[:_MOST]


class CounterWatch:
    def __init__(self, cli: Client, devices: list[str]) -> None:
        self._cli, self._devices = cli, devices
        self._lines: list[tuple[float, Json]] = []
        self._process = subprocess.Popen(cli.argv("watch", *devices), stdout=subprocess.PIPE)
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()

    def judge(self) -> Iterator[Violation]:
        lines = list(self._lines)
        if not lines or self._process.poll() is not None:
            yield Violation(Promise.DEVICES, "`watch` printed nothing, or ended")
            return
        changes = [
            Change(line["device"], line["value"], line["time"], heard_at)
            for heard_at, line in lines
            if line.get("property") == "count"
        ]
        yield from judge_counters(changes, since=lines[0][0])

        device = self._devices[0]
        original = self._setpoint(device)
        for value in (original + 1, original):
            if self._cli("set", device, "setpoint", value).code == 0:
                if (found := self._setpoint(device)) != value:
                    yield Violation(Promise.DEVICES, f"{device} was set to {value}, not {found}")
            else:
                yield Violation(Promise.DEVICES, f"{device} cannot be set in a healthy hall")

    def _setpoint(self, device: str) -> float:
        return float(self._cli("get", device, "setpoint").one()["value"])

    def _read(self) -> None:
        for line in self._process.stdout or ():
            self._lines.append((time.time(), json.loads(line)))
