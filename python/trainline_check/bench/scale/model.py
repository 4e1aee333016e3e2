"""A scale model of the hall on one machine, in which every link is as tight as the real one."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

from ...history import OUTCOMES, Shape
from ...judge.run import judge_run
from ...rig import faults
from ...rig.hall import OwnHall
from ...rig.network import Network
from ...rig.recorder import Recording
from ...rig.spec import HallSpec
from ...rig.waiting import wait_for
from ..figures import Latency
from ..remote import growth
from .common import LINK_BYTES_PER_S, Table, networked

CASES = (
    "none,pause-builder,cut-builder,slow-builder,slow-builders,kill-builder,"
    "pause-storage,cut-storage,slow-storage,kill-storage,pause-control,cut-control,kill-control"
)
_FAULT_AFTER_S = 2
_PAUSE_S = 3
_SLOWER = 10
_SLOW_BUILDERS_APART = 4  # `slow-builders` slows every fourth.


def model(
    data_dir: Path,
    cases: str,
    seconds: float,
    rate: float,
    shrink: int,
    modules: int,
    builders: int,
    storage: int,
    buffer_s: float,
    default_buffer: bool,
    bright: bool,
    sender_queue_kib: int,
) -> None:
    """Records a run for each case, with frames and 10 Gbit/s links that are both --shrink times
    smaller, and checks every pixel. A pause lasts 3 s, and other faults to the end of the run. A
    slow link has a tenth of its speed. A switch port queues 256 KiB, and a host --sender-queue-kib
    of what it sends. Front-ends hold just --buffer-s of raw frames, or with --default-buffer what
    they would by default. It needs root."""
    if unknown := set(cases.split(",")) - set(CASES.split(",")):
        raise SystemExit(f"bench/scale: {unknown.pop()} is not one of {CASES}")
    shape, link = Shape(modules, 352, 512 // shrink, 128), LINK_BYTES_PER_S / shrink
    spec = HallSpec(
        shape,
        builders,
        storage,
        rate_hz=rate,
        buffer_s=buffer_s,
        bright=bright,
        fixed_buffer=not default_buffer,
    )
    with networked(spec, data_dir, spec.nodes()) as (hall, network), ExitStack() as caps:
        network.sender_queue_kib = sender_queue_kib
        for node in spec.nodes("frontend", "builder", "storage"):
            caps.enter_context(network.capped(node, link))
        hall.take_dark(10)
        table = Table()
        for case in cases.split(","):
            before = hall.await_up()
            run = hall.record("--processing", "offset", seconds=seconds)
            run.await_trigger(run.first, plus_s=_FAULT_AFTER_S)
            with _fault(hall, network, case, link):
                run.await_trigger(run.last, plus_s=1)
            totals = run.wait(600)
            after = hall.await_up()
            saved = [row for row in run.history.heard().values() if row.saved]
            times = Latency.of(row.latency_s for row in saved) or Latency(0, 0, 0)
            saved_s = max((row.heard_at for row in saved), default=0) - run.trigger_of(run.first)
            table.add(
                {
                    "case".rjust(14): case,
                    **{outcome: totals[outcome] for outcome in OUTCOMES},
                    "p50 s": times.p50,
                    "p99 s": times.p99,
                    "most s": times.max,
                    "extra attempts": int(growth(before, after, "accepted_trains")) - len(saved),
                    "GB/s complete": shrink
                    * totals["complete"]
                    * shape.train_bytes
                    / saved_s
                    / 1e9,
                    "violations": _violations(hall, run),
                }
            )


def _fault(hall: OwnHall, network: Network, case: str, link: float) -> AbstractContextManager:
    if case == "none":
        return nullcontext()
    action, role = case.split("-")
    if role == "builders":
        return _slowed(network, hall.spec.nodes("builder")[::_SLOW_BUILDERS_APART], link)
    node = _victim(hall, role)
    actions: dict[str, Callable[[], AbstractContextManager]] = {
        "pause": lambda: nullcontext(faults.pause(hall, _PAUSE_S, node)),
        "cut": lambda: network.cuts([(node, None), (None, node)]),
        "slow": lambda: _slowed(network, [node], link),
        "kill": lambda: _dead(hall, node),
    }
    return actions[action]()


def _victim(hall: OwnHall, role: str) -> str:
    """A builder that is receiving a train, etcd's leader, or a storage node."""

    def receiving() -> str | None:
        status = hall.cli.status()
        return next((name for name, node in status.items() if node.get("assembling_trains")), None)

    if role == "builder":
        return wait_for("a builder to receive a train", receiving, every_s=0.01)
    return hall.leader() if role == "control" else "storage-1"


@contextmanager
def _slowed(network: Network, nodes: list[str], link: float) -> Iterator[None]:
    with ExitStack() as caps:
        for node in nodes:
            caps.enter_context(network.capped(node, link / _SLOWER))
        yield


@contextmanager
def _dead(hall: OwnHall, node: str) -> Iterator[None]:
    faults.kill(hall, node)
    yield
    hall.revive(node)


def _violations(hall: OwnHall, run: Recording) -> int:
    """Then it deletes the run, so that no repair goes on beside the next one."""
    with tempfile.TemporaryDirectory(dir=hall.folder) as folder:
        judgement = judge_run(run.history, hall.truth, run.fetch(Path(folder)))
    hall.cli("run", "delete", run.run, "--yes").ok()
    if judgement.violations:
        print(judgement)
    return len(judgement.violations)
