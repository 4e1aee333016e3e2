"""What a long run, or many runs, leave behind in the control store and in memory."""

import subprocess
import time
from pathlib import Path
from statistics import median

from ...history import Shape
from ...rig.hall import OwnHall
from ...rig.spec import HallSpec
from ...rig.waiting import sleep_until, wait_for
from .common import Table, megabytes_by_role, started

_ROWS = 4


def one_shift(data_dir: Path, trains: int, rate: float, modules: int) -> None:
    """Records one long run of tiny trains, and times `ledger` and restarts. Sizes are in MB."""
    with started(_spec(modules, rate), data_dir) as hall:
        hall.take_dark()
        sizes, restarts = Table(), [{"trains": 0, **_restart_times(hall)}]
        run = hall.cli("run", "start", "--trains", trains).one()
        for row in range(1, _ROWS + 1):
            sleep_until(run["first_trigger_at"] + trains / rate * row / _ROWS - 1)
            sizes.add({"trains": trains * row // _ROWS, **_sizes(hall)})
        totals = hall.cli("run", "wait", run["run"], timeout_s=900).one()
        ledger = [_ledger_s(hall, run["run"], trains) for _ in range(3)]
        restarts.append({"trains": trains, **_restart_times(hall)})
    Table.show(restarts)
    print(*(f"{totals[outcome]} {outcome}" for outcome in ("complete", "partial", "lost")))
    print("`ledger --json`, s:", *(f"{seconds:.2f}" for seconds in ledger))


def many_runs(data_dir: Path, runs: int, modules: int) -> None:
    """Records short runs of tiny trains and keeps them, then times restarts. Sizes are in MB."""
    with started(_spec(modules, rate=100), data_dir) as hall:
        hall.take_dark()
        sizes, restarts = Table(), [{"runs": 0, **_restart_times(hall)}]
        done = 0
        for row in range(1, _ROWS + 1):
            times = []
            while done < runs * row // _ROWS:
                reply = hall.cli("run", "start", "--trains", 2, "--wait")
                assert reply.lines()[-1]["complete"] == 2, reply.text
                times.append(reply.took_s)
                done += 1
            sizes.add({"runs": done, **_sizes(hall), "a run, ms": 1e3 * median(times)})
        restarts.append({"runs": runs, **_restart_times(hall)})
    Table.show(restarts)


def _spec(modules: int, rate: float) -> HallSpec:
    return HallSpec(
        Shape(modules, 1, 8, 8), builders=12, storage=max(2, modules // 2), rate_hz=rate
    )


def _sizes(hall: OwnHall) -> dict[str, float]:
    member = hall.folders["control-0"] / "etcd" / "member"
    return {
        "etcd's database": (member / "snap" / "db").stat().st_size / 1e6,
        "etcd's log": sum(file.stat().st_size for file in member.glob("wal/*.wal")) / 1e6,
        **megabytes_by_role(hall),
        **{
            f"`{command}`, ms": 1e3
            * median(hall.cli(*command.split()).ok().took_s for _ in range(5))
            for command in ("status", "run list")
        },
    }


def _restart_times(hall: OwnHall) -> dict[str, float]:
    """From after a crash of the whole hall."""

    def checked() -> bool:
        status = hall.cli.status()
        return all(status[node]["ranges_to_check"] == 0 for node in hall.spec.nodes("storage"))

    def restart() -> tuple[float, float, float]:
        hall.kill_everything()
        began = time.monotonic()
        hall.start()
        up = time.monotonic()
        hall.cli("run", "start", "--trains", 1, "--wait").ok()
        recorded = time.monotonic()
        wait_for("storage to check its files", checked, 600, 0.05)
        return up - began, recorded - began, time.monotonic() - began

    names = "all up, s", "a run saved, s", "all files checked, s"
    return dict(
        zip(names, map(median, zip(*(restart() for _ in range(3)), strict=True)), strict=True)
    )


def _ledger_s(hall: OwnHall, run: int, trains: int) -> float:
    began = time.monotonic()
    rows = subprocess.run(hall.cli.argv("ledger", run), stdout=subprocess.PIPE, check=True).stdout
    took_s = time.monotonic() - began
    assert rows.count(b"\n") == trains
    return took_s
