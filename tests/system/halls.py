"""The halls that the system tests run on, in two sizes and at a high rate."""

import subprocess
import time
from dataclasses import dataclass, replace
from itertools import cycle

import pytest

from trainline_check.bench.figures import Latency
from trainline_check.history import OUTCOMES, Shape
from trainline_check.rig import namespaces
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.replay_input import BURST, write_replay
from trainline_check.rig.spec import HallSpec
from trainline_check.rig.waiting import wait_for

BLOCKS = 11  # Prime, so that it shares no factor with the number of slots, builders or files.


@dataclass(frozen=True)
class Profile:
    spec: HallSpec
    needs_whole_machine: bool
    emulated: bool = False  # Replayed frames come from the emulator, as UDP packets.
    shares_memory: bool = True  # Between the nodes of one host.


# Times are the same in both. Files are short, so that every fault is near a file boundary.
PROFILES = {
    "small": Profile(HallSpec(Shape(4, 44, 32, 32), 4, 4, trains_per_file=16), False),
    "hall": Profile(HallSpec(Shape(16, 352, 64, 64), 40, 8, trains_per_file=32), True),
}
PROFILES |= {f"{name}-udp": replace(it, emulated=True) for name, it in PROFILES.items()}
PROFILES |= {f"{name}-tcp": replace(it, shares_memory=False) for name, it in PROFILES.items()}
# One-image trains, which travel in blocks of 64.
PROFILES["khz"] = Profile(HallSpec(Shape(4, 1, 32, 64), 4, 4, rate_hz=2000), False)


class Rig:
    def __init__(self, profile, folder, inputs, stack):
        self.base = replace(profile.spec, fixed_buffer=True)
        self.emulated = profile.emulated
        self._shares_memory = profile.shares_memory
        self.folder = folder
        self.stack = stack
        self.network = None
        self._inputs = inputs
        self._halls = []
        self.base_port = stack.enter_context(namespaces.own_ports())

    def spec(self, noise=False, synthetic=False, **changes):
        """The profile's hall with these changes, which may name a field of its shape."""
        sizes = {key: changes.pop(key) for key in vars(self.base.shape) if key in changes}
        spec = replace(self.base, **{"shape": replace(self.base.shape, **sizes), **changes})
        if synthetic or spec.replay_file:
            return spec
        folder = self._inputs / "-".join(map(str, [*vars(spec.shape).values(), noise]))
        if not folder.exists():
            write_replay(folder, spec.shape, BLOCKS, noise)
        return replace(spec, replay_file=str(folder / "module{module}.h5"))

    def configure(self, spec=None, apart=(), wrappers=None, folder="hall"):
        """A hall that is not started yet. The nodes in `apart` get a host of their own."""
        spec, wrappers = spec or self.spec(), dict(wrappers or {})
        if not self._shares_memory:
            spec = replace(spec, hall_keys={"shared_memory": False, **spec.hall_keys})
        if apart:
            need_privileges()
            self.network = Network(apart)
            self.stack.callback(self.network.close)
            spec = replace(spec, hosts=dict.fromkeys(spec.nodes(), HOME) | self.network.addresses)
            wrappers |= {node: self.network.prefix(node) + wrappers.get(node, []) for node in apart}
        hall = OwnHall(spec, self.folder / folder, self.base_port)
        hall.wrappers = wrappers
        self.stack.callback(hall.close)
        self._halls.append(hall)
        return hall

    def start(self, spec=None, dark=True, **options):
        """A running hall that has taken a dark run, so that it records with offset correction."""
        spec = spec or self.spec()
        emulated = self.emulated and spec.replay_file and "source" not in spec.detector_keys
        hall = self.configure(
            self.with_udp(spec, **spec.buffer_keys()) if emulated else spec, **options
        )
        hall.start()
        if emulated:
            self.emulate(hall)
        if dark:
            hall.take_dark()
        return hall

    def with_udp(self, spec, **keys):
        udp = {"source": "udp", "udp_port": self.base_port}
        return replace(
            spec, detector_keys={"gain_stages": "none", **spec.detector_keys, **udp, **keys}
        )

    def emulate(self, hall, *options, wait=True):
        """Starts an emulator that replays the hall's files, and waits until its trains come."""
        argv = hall.cli.argv("emulate", "--replay", *options)
        process = self.stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
        self.stack.callback(process.kill)
        if wait:
            await_train_ids(hall)
        return process

    def untrue_reasons(self):
        return [str(violation) for hall in self._halls for violation in hall.untrue_reasons()]

    def summary(self):
        runs = [run for hall in self._halls for run in hall.cli.history.runs if not run.dark]
        return "; ".join(_figures(run) for run in runs[:6])


def await_train_ids(hall):
    def heard():
        status = hall.cli.status()
        return all("newest_train_id" in status[node] for node in hall.spec.nodes("frontend"))

    wait_for("train IDs at every front-end", heard)


def await_fresh_trains(hall, more):
    """Until each front-end has a train that was triggered after this call, and `more` after that.
    The emulator's IDs must follow the clock."""

    def newest():
        status = hall.cli.status()
        return min(status[node].get("newest_train_id", 0) for node in hall.spec.nodes("frontend"))

    now = time.time() * hall.spec.rate_hz
    wait_for("a fresh train", lambda: newest() > now)
    first = newest()
    wait_for("further trains", lambda: newest() >= first + more)


def _figures(run):
    counts = "/".join(str(len(run.with_outcome(outcome))) for outcome in OUTCOMES)
    return f"{counts}, {Latency.of(row.latency_s for row in run.heard().values() if row.saved)}"


def need_privileges():
    if not namespaces.privileged():
        pytest.skip("needs root, to make namespaces")


def scale_link(spec):
    """Bytes a second at which a train enters a builder in 0.63 s, as over the hall's 10 GbE."""
    return spec.shape.train_bytes / 0.63


def moment(hall, run, name):
    """The train at whose trigger a fault lands."""
    early = run.first + round(hall.spec.rate_hz)
    return {
        "run-start": run.first,
        "hit-burst": next(t for t in range(early, early + BLOCKS) if t % BLOCKS == BURST[0]),
        "file-end": run.first + hall.spec.trains_per_file - 1,
        "run-end": run.history.started["last_train"],
    }[name]


MOMENTS = ["run-start", "hit-burst", "file-end", "run-end"]


def at_each_moment_in_turn(cases):
    """Spreads named cases over the moments, for faults that outlast them all but the run's end."""
    pairs = zip(cases.items(), cycle(["hit-burst", "file-end", "run-start"]))
    return [pytest.param(case, when, id=f"{name}-{when}") for (name, case), when in pairs]
