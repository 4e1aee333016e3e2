"""A JUNGFRAU whose frames say in their first two pixels which trigger and position they are of."""

import socket
import struct
import threading
import time

import numpy as np
from device_halls import trainline
from halls import await_train_ids
from jungfrau_sender import HEADER, PIXELS

from trainline_check.rig.waiting import wait_for

FIRST = 21_000_000_000
FRAMES = 4


class TaggedDetector:
    """It starts a hall, and sends to it. These attributes may be given, and changed later:

    `frames(trigger)` is the length of a burst, and `id_of(trigger, module)` its bunch ID.
    `pauses[trigger]` is the seconds before it. `counters` has each module's next frame number.
    `has_stamps` is whether the headers tell the time. `is_lost(trigger, module)` drops a burst.
    `misses(trigger, module)` has a module ignore a trigger.
    """

    def __init__(
        self, rig, modules=1, rate_hz=10, buffer_s=8, keys=None, frames_per_train=FRAMES, **changes
    ):
        sizes = {"modules": modules, "frames": frames_per_train, "rows": 64, "cols": 64}
        spec = rig.spec(rate_hz=rate_hz, buffer_s=buffer_s, **sizes)
        self.hall = rig.start(rig.with_udp(spec, **keys or {}), dark=False)
        self.frames = lambda trigger: frames_per_train
        self.id_of = lambda trigger, module: FIRST + trigger
        self.counters, self.pauses, self.period_s = [1] * modules, {}, 1 / rate_hz
        self.has_stamps = self.is_understood = True
        self.misses = lambda trigger, module: False
        self.is_lost = lambda trigger, module: False
        vars(self).update(changes)
        self.sent_at = []  # By trigger.
        self.is_on = True
        self._port, self._closed = rig.base_port, threading.Event()
        thread = threading.Thread(target=self._send)
        thread.start()
        rig.stack.callback(thread.join)
        rig.stack.callback(self._closed.set)
        if self.is_understood:
            await_train_ids(self.hall)

    def expect_refusal(self, words):
        def is_named():
            result = self.hall.cli("run", "start", "--trains", 1)
            assert result.code != 0, result
            return words in result.text

        wait_for(f"a refusal with {words}", is_named)

    def start_run(self, *options, **settings):
        return start_raw_run(self.hall, *options, **settings)

    def await_triggers(self, count):
        until = len(self.sent_at) + count
        wait_for("triggers", lambda: len(self.sent_at) >= until)

    def await_saved(self, run):
        wait_for("a train", lambda: self.hall.cli("run", "show", run["run"]).one()["complete"])

    def stored(self, run):
        """Once the run has finished: {(train ID, module): [(trigger, position) of each frame]}"""
        self.hall.cli("run", "wait", run["run"]).ok()
        folder = self.hall.folder / f"fetched-{run['run']}"
        self.hall.cli("fetch", run["run"], folder).ok()
        fetched, tags = trainline.open_run(folder), {}
        for row in self.ledger(run):
            for module in set(range(len(self.counters))) - set(row["missing_modules"]):
                pixels = fetched.frames(row["train_id"])[:, module, 0, :2]
                tags[row["train_id"], module] = [tuple(it) for it in pixels.tolist()]
        return tags

    def ledger(self, run):
        return self.hall.cli("ledger", run["run"]).lines()

    def _send(self):
        began = due = time.time()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            while True:
                trigger = len(self.sent_at)
                due += self.period_s + self.pauses.pop(trigger, 0)
                if self._closed.wait(due - time.time()):
                    return
                if self.is_on:
                    self.sent_at.append(time.time())
                    for module in range(len(self.counters)):
                        self._send_burst(out, trigger, module, round((due - began) * 1e7))

    def _send_burst(self, out, trigger, module, stamp):
        bunch_id = struct.pack("<Q", self.id_of(trigger, module))
        pixels = np.zeros(PIXELS, "<u2")
        for position in range(0 if self.misses(trigger, module) else self.frames(trigger)):
            pixels[:2] = trigger, position
            taken = stamp + 100 * position if self.has_stamps else 0
            fields = (self.counters[module], 10, 0, bunch_id, taken, module)
            header = HEADER.pack(*fields, 0, 0, 0, position << 8, 0, 3, 2)
            if not self.is_lost(trigger, module):
                out.sendto(header + pixels.tobytes(), ("127.0.0.1", self._port + module))
            self.counters[module] += 1


def start_raw_run(hall, *options, processing="raw"):
    """A start is rightly refused while the sender stalls or catches up, so that is waited out."""

    def started():
        result = hall.cli("run", "start", "--processing", processing, *options)
        return None if result.code != 0 and "train IDs" in result.text else result.ok().one()

    return wait_for("a run to start", started)


def whole(trigger):
    return [(trigger, position) for position in range(FRAMES)]


def misplaced(stored):
    assert stored
    return {key: tags for key, tags in stored.items() if tags != whole(key[0] - FIRST)}
