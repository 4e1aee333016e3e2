"""A recording hall of counters with its users, the faults that befell it, and the verdict."""

import os
import random
import signal
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace

import device_halls
import numpy as np
from halls import need_privileges

from trainline_check.history import OUTCOMES
from trainline_check.judge.commands import judge_commands
from trainline_check.judge.devices import DEADLINE_S
from trainline_check.judge.subscribers import (
    Expectation,
    Outage,
    judge_subscriber,
    read_tap,
    server_of,
)
from trainline_check.rig.device_users import (
    REFUSER,
    Commander,
    Shell,
    Watcher,
    current_counts,
    whole_lines,
)
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.waiting import sleep_until, wait_for

FAR_BROKER, FAR_SERVER, DESK = "control-2", "device-server-2", "desk"

# The first line ends the counters' table.
TABLES = f"""applied_log = true

[[devices]]
name = "{REFUSER}"
class = "awkward"
plugin = "{device_halls.BUILD}/tests/device_plugins/libawkward.so"
applied_log = true

[[devices]]
name = "STAGE/{{n}}"
class = "stage"
count = 3
plugin = "{device_halls.BUILD}/tests/device_plugins/libawkward.so"
applied_log = true
"""


@dataclass(frozen=True)
class Size:
    devices: int
    updates_per_s: int
    servers: int
    subscribers: int


class Trial:
    """With `apart`, a broker, a server and a desk with two users have hosts of their own."""

    def __init__(self, rig, size, apart, wrappers=None):
        self.size = size
        self._stack = rig.stack
        self.phases = []
        self._outages = defaultdict(list)  # By user; None has those of all.
        self._killed, self._latecomers = set(), set()
        self._start_hall(rig, apart, dict(wrappers or {}))
        self.run = self.hall.record()

        desk = self.network.prefix(DESK) if apart else []
        dice = random.Random(1)
        selections = [["*"]] * 2 + [
            [f"LOAD/{n}" for n in dice.sample(range(size.devices), 100)]
            for _ in range(size.subscribers - 2)
        ]
        self.watchers = [
            Watcher(self.hall, f"watcher-{n}", names, desk if n == 2 else [])
            for n, names in enumerate(selections)
        ]
        for watcher in self.watchers:
            rig.stack.callback(watcher.stop)
        self._await_output(self.watchers)
        current_counts(self.hall, size.devices)  # By its end, the earlier ones have theirs too.
        self.commanders = [
            Commander(self.hall, n + 1, size.devices, desk if n == 2 else []) for n in range(3)
        ]
        self.shell = Shell(self.hall, size.devices, threads=2)
        for user in [*self.commanders, self.shell]:
            rig.stack.callback(user.stop)
        self._await_output(self.commanders)
        self.at_desk = [self.watchers[2], self.commanders[2]]
        self._since = time.time()

    def _start_hall(self, rig, apart, wrappers):
        size = self.size
        self.servers = [f"device-server-{n}" for n in range(size.servers)]
        tables = device_halls.counters(size.devices, size.updates_per_s) + TABLES
        spec = rig.spec(extra_toml=tables, hall_keys={"device_servers": size.servers})
        if apart:
            need_privileges()
            self.network = Network([FAR_BROKER, FAR_SERVER, DESK])
            rig.stack.callback(self.network.close)
            wrappers |= {node: self.network.prefix(node) for node in (FAR_BROKER, FAR_SERVER)}
            nodes = spec.nodes() + self.servers
            spec = replace(spec, hosts={n: self.network.addresses.get(n, HOME) for n in nodes})
        self.hall = rig.configure(spec, wrappers=wrappers)
        began = time.time()
        self.hall.revive(*spec.nodes(), *self.servers)
        current_counts(self.hall, size.devices)
        self.started_s = time.time() - began

    @staticmethod
    def _await_output(users):
        wait_for("users to start", lambda: all(user.file.stat().st_size for user in users))

    @contextmanager
    def phase(self, name):
        began = self.hall.cli.note(name)
        yield
        self.phases.append((name, began, time.time()))

    @contextmanager
    def outage(self, recovery_s, server=None, user=None):
        """Excuses delay from one server, to one user, or else everywhere."""
        began = time.time()
        yield
        index = self.servers.index(server) if server else None
        self._outages[user].append(Outage(began, time.time() + recovery_s, index))

    @contextmanager
    def paused(self, user):
        began = time.time()
        user.process.send_signal(signal.SIGSTOP)
        yield
        user.process.send_signal(signal.SIGCONT)
        if user in self.commanders:
            user.pauses.append((began, time.time()))

    @contextmanager
    def frozen_subscriber(self, recovery_s):
        """One more subscriber of everything, whose output nobody reads meanwhile."""
        watcher = Watcher(self.hall, "frozen", ["*"])
        self._stack.callback(watcher.stop)
        self.watchers.append(watcher)
        self._latecomers.add(watcher)
        with self.outage(recovery_s, user=watcher):
            self._await_output([watcher])
            watcher.tap.send_signal(signal.SIGSTOP)
            yield watcher
            watcher.tap.send_signal(signal.SIGCONT)

    def kill(self, user):
        self._killed.add(user)
        user.stop()

    def await_recovery(self):
        sleep_until(max([o.end for group in self._outages.values() for o in group], default=0))

    def judge(self):
        """Ends the trial, prints its figures, and returns the violations."""
        self.await_recovery()
        with self.phase("afterwards"):
            time.sleep(1)
        self._load = os.getloadavg()[0]
        users = {*self.watchers, *self.commanders} - self._killed
        violations = [f"{user.name} ended" for user in users if user.process.poll() is not None]
        for user in [self.shell, *self.commanders]:
            user.stop()
        counts = current_counts(self.hall, self.size.devices)
        time.sleep(2 * DEADLINE_S)
        for watcher in self.watchers:
            watcher.stop()
        self.hall.cli("run", "stop").ok()
        totals = self.run.wait()
        self.totals = {outcome: totals[outcome] for outcome in OUTCOMES}
        self.hall.kill_everything()

        self.commands = self.shell.commands + [c for u in self.commanders for c in u.commands()]
        files = [self.hall.folders[server] / "applied.jsonl" for server in self.servers]
        applied = [line for file in files for line in whole_lines(file)]
        violations += map(str, judge_commands(self.commands, applied))
        violations += self._needless_refusals()
        with ProcessPoolExecutor(4) as pool:
            expected = [self._expectation(watcher, counts) for watcher in self.watchers]
            hearings = list(pool.map(_hear, [w.file for w in self.watchers], expected))
        for watcher, hearing in zip(self.watchers, hearings, strict=True):
            violations += [f"{watcher.name}: {found}" for found in hearing.violations]
        self.marks = sum((Counter(hearing.marks) for hearing in hearings), Counter())
        self.codes = Counter(command.code for command in self.commands)
        self._report(hearings)
        return violations

    def _needless_refusals(self):
        """A system that refused everything would keep every other promise."""
        for user in self.commanders:
            for command in filter(lambda it: it.code and not it.cancelled, user.commands()):
                server = server_of(command.device, self.size.servers)
                if not any(
                    outage.covers(server, command.given_at, command.ended_at)
                    for outage in self._outages[None] + self._outages[user]
                ):
                    yield f"{user.name}: {command} did not succeed, with no outage"

    def _expectation(self, watcher, counts):
        outages = self._outages[None] + self._outages[watcher]
        if watcher in self._killed:
            return Expectation(self.size.servers, self._since, outages)
        if watcher.patterns != ["*"]:
            counts = {name: counts[name] for name in watcher.patterns}
        commands = [command for command in self.commands if command.device in counts]
        if watcher in self._latecomers:
            commands = [command for command in commands if command.given_at > outages[-1].end]
        return Expectation(self.size.servers, self._since, outages, counts, commands)

    def _report(self, hearings):
        changed_at = np.concatenate([hearing.changed_at for hearing in hearings])
        delay_s = np.concatenate([hearing.delay_s for hearing in hearings])
        answered = [c for user in self.commanders for c in user.commands() if c.code == 0]
        print(f"\n{self.size}: up in {self.started_s:.1f} s; trains {self.totals}")
        print(f"exit codes {dict(self.codes)}; marks {dict(self.marks)}; load {self._load:.0f}")
        for name, began, ended in self.phases:
            updates = delay_s[(began <= changed_at) & (changed_at < ended)]
            trips = [c.ended_at - c.given_at for c in answered if began <= c.given_at < ended]
            print(f"{began:.1f} {name:24} updates {_spread(updates)}; commands {_spread(trips)}")


def _hear(file, expected):
    return judge_subscriber(read_tap(file), expected)


def _spread(seconds):
    if not len(seconds):
        return "none"
    p50, p99, most = np.percentile(seconds, [50, 99, 100]) * 1000
    return f"{len(seconds)}, p50 {p50:.1f} p99 {p99:.1f} max {most:.1f} ms"
