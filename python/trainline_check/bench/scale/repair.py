"""How fast a run is read back and repaired, and what that costs a run that is recording."""

import shutil
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from ...history import Shape
from ...rig import faults
from ...rig.hall import OwnHall
from ...rig.spec import HallSpec
from ...rig.waiting import wait_for
from ..figures import Latency
from .common import LINK_BYTES_PER_S, Table, networked, started

_BESIDE_S = 10  # The least time for which a job is repeated beside a run.
_JOB = "job".rjust(16)

Job = Callable[[], tuple[float, float]]  # Returns bytes and seconds.


def repair(
    data_dir: Path, trains: int, rate: float, shrink: int, builders: int, load: float, bright: bool
) -> None:
    """Times verify, fetch and repair, alone and beside a run. With --shrink N, which needs root,
    frames are N times smaller, storage has links of 10/N Gbit/s, and speeds are multiplied by N.
    With --load too, the links are instead so slow that a run fills that share of the busiest."""
    spec = HallSpec(
        Shape(16, 352, 512 // shrink, 128),
        builders=builders,
        storage=8,
        rate_hz=rate,
        extra_toml="[recovery]\nscrub_mb_per_s = 0\n",
        bright=bright,
    )
    with ExitStack() as stack:
        storage = spec.nodes("storage")
        if shrink == 1:
            hall = stack.enter_context(started(spec, data_dir))
        else:
            hall, network = stack.enter_context(networked(spec, data_dir, storage))
        hall.take_dark(3)
        run = hall.record("--trains", trains)
        run.wait(trains / rate + 300)
        if shrink > 1:
            busiest = max(_bytes_held(hall, node, run.run) for node in storage) * rate / trains
            link = busiest / load if load else LINK_BYTES_PER_S / shrink
            print(
                f"A link passes {shrink * link / 1e9:.3f} GB/s; a run fills {busiest / link:.0%}."
            )
            for node in storage:
                stack.enter_context(network.capped(node, link))

        jobs: dict[str, Job] = {
            "nothing": _rest,
            "verify": lambda: _read(hall, "verify", run.run),
            "fetch": lambda: _read(hall, "fetch", run.run, hall.folder / "fetched"),
        }
        table = Table()
        for name, job in jobs.items():
            size, seconds = job()
            beside = _beside_a_run(hall, job, shrink)
            table.add({_JOB: name, "GB/s alone": shrink * size / seconds / 1e9, **beside})

        # A node's death costs a run something by itself. So the disk is first lost before the run,
        # then the node is only restarted, and last both happen in the run.
        size, seconds = _refill(hall, run.run)
        _lose(hall, "storage-0", run.run)
        hall.revive("storage-0")
        beside = _beside_a_run(hall, lambda: _watch_refill(hall, run.run), shrink)
        table.add({_JOB: "refill a disk", "GB/s alone": shrink * size / seconds / 1e9, **beside})
        jobs = {
            "restart a node": _once(lambda: _restart(hall, wipe=False)),
            "both in a run": _once(lambda: _restart(hall, wipe=True)),
        }
        for name, job in jobs.items():
            _await_rest(hall)
            table.add({_JOB: name, **_beside_a_run(hall, job, shrink)})
        _await_rest(hall)
        hall.cli("verify", run.run).ok()
        size, seconds = _take_over(hall, run.run)
        table.add({_JOB: "replace a node", "GB/s alone": shrink * size / seconds / 1e9})
        hall.cli("verify", run.run).ok()


def seal(data_dir: Path) -> None:
    """Times the sealing of full files: of full-size frames, and as many as each node really has."""
    table = Table()
    for shape, storage in (Shape(1, 352, 512, 128), 2), (Shape(16, 352, 16, 128), 8):
        with started(spec := HallSpec(shape, builders=4, storage=storage), data_dir) as hall:
            hall.take_dark(3)
            run = hall.record("--trains", spec.trains_per_file)
            run.wait()
        assert run.sealed_at is not None
        decided_at = max(row.decided_at for row in run.history.heard().values())
        table.add(
            {
                "modules": shape.modules,
                "rows": shape.rows,
                "last trigger to last verdict, s": decided_at - run.trigger_of(run.last),
                "and on to sealed files, s": run.sealed_at - decided_at,
            }
        )


def _beside_a_run(hall: OwnHall, job: Job, shrink: int) -> dict[str, float | str]:
    run = hall.record()
    run.await_trigger(run.first, plus_s=1)
    began = time.time()
    size = seconds = 0.0
    while time.time() - began < _BESIDE_S:
        more = job()
        size, seconds = size + more[0], seconds + more[1]
    hall.cli("run", "stop").ok()
    totals = run.wait(600)
    rows = [row for row in run.history.heard().values() if row.triggered_at >= began]
    latency = Latency.of(row.latency_s for row in rows if row.saved)
    assert latency is not None
    hall.cli("run", "delete", run.run, "--yes").ok()
    return {
        "GB/s beside a run": shrink * size / seconds / 1e9 if seconds else "",
        "its trains": len(rows),
        "not complete": totals["partial"] + totals["lost"],
        "to saved, p50 s": latency.p50,
        "p99 s": latency.p99,
        "most s": latency.max,
    }


def _rest() -> tuple[float, float]:
    time.sleep(1)
    return 0, 1


def _read(hall: OwnHall, *words: object) -> tuple[float, float]:
    reply = hall.cli(*words, timeout_s=900)
    shutil.rmtree(hall.folder / "fetched", ignore_errors=True)
    return reply.one()["bytes"], reply.took_s


def _refill(hall: OwnHall, run: int) -> tuple[float, float]:
    size = _lose(hall, "storage-0", run)
    hall.revive("storage-0")
    return size, _repair_s(hall)


def _watch_refill(hall: OwnHall, run: int) -> tuple[float, float]:
    before, began = _bytes_held(hall, "storage-0", run), time.monotonic()
    time.sleep(1)
    size = _bytes_held(hall, "storage-0", run) - before
    return (size, time.monotonic() - began) if _ranges_to_check(hall) else (0, 0)


def _restart(hall: OwnHall, wipe: bool) -> tuple[float, float]:
    """It does not wait for the refill, since the run would fill the disk meanwhile."""
    faults.kill(hall, "storage-0")
    if wipe:
        hall.wipe("storage-0")
    hall.revive("storage-0")
    return 0, 0


def _once(job: Job) -> Job:
    """When it is repeated, it only lets time pass, which does not count."""
    jobs = [job]
    return lambda: jobs.pop()() if jobs else (_rest()[0], 0)


def _await_rest(hall: OwnHall) -> None:
    wait_for("storage to rest", lambda: not _ranges_to_check(hall), 900)


def _take_over(hall: OwnHall, run: int) -> tuple[float, float]:
    _await_rest(hall)
    return _lose(hall, "storage-1", run), _repair_s(hall)


def _lose(hall: OwnHall, node: str, run: int) -> int:
    """Kills a node and empties its disk. Returns the bytes that it held of the runs up to `run`."""
    faults.kill(hall, node)
    size = sum(_bytes_held(hall, node, each) for each in range(1, run + 1))
    hall.wipe(node)
    return size


def _bytes_held(hall: OwnHall, node: str, run: int) -> int:
    folder = hall.folders[node] / "runs" / f"r{run:04}"
    size = 0
    for file in folder.glob("*"):
        with suppress(FileNotFoundError):  # It has just been sealed, under another name.
            size += file.stat().st_blocks * 512
    return size


def _repair_s(hall: OwnHall) -> float:
    wait_for("repair to begin", lambda: _ranges_to_check(hall), every_s=0.02)
    began = time.monotonic()
    wait_for("repair to end", lambda: not _ranges_to_check(hall), 900, every_s=0.1)
    return time.monotonic() - began


def _ranges_to_check(hall: OwnHall) -> int:
    return sum(node.get("ranges_to_check", 0) for node in hall.cli.status().values())
