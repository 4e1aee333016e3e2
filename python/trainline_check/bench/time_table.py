"""Where a run's time went, from the figures that the hall keeps itself."""

import math
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from statistics import mean, median

from ..history import Json
from ..rig.client import Client
from ..rig.recorder import Recording

Status = dict[str, Json]
_ROLES = ("frontend", "builder", "storage", "control")
_POINTS = {"half": 0.5, "90%": 0.9, "last": 1}


@contextmanager
def timing(cli: Client, run: Recording) -> Iterator[Json]:
    """The block should last from the run's start until it has finished. It then yields the table.

    That stays empty for a release that keeps no such figures.
    """
    over = threading.Event()
    first, last = run.trigger_of(run.first), run.trigger_of(run.last)

    def status_at(moment: float) -> Status:
        over.wait(max(0.0, moment - time.time()))
        return cli.status()

    table: Json = {}
    with ThreadPoolExecutor(1) as pool:
        samples = pool.map(status_at, (first, first + 0.9 * (last - first)))
        try:
            yield table
        finally:
            over.set()
    before, during = samples
    summary, after = cli("run", "show", run.run).one(), cli.status()
    if not summary.get("phases"):
        return
    intakes = [it["train_time_s"] for it in during.values() if it.get("train_time_s")]
    heard = (row.heard_at for row in run.history.heard().values())
    table |= {
        "beam_s": last - first,
        "intake_s": median(intakes or [0]),
        "last_verdict_s": max(heard, default=math.nan) - first,
        "sealed_s": (run.sealed_at or math.nan) - first,
        "phases": summary["phases"],
        "finished_s": _finishes(after, first),
        "nodes": _activity(before, during),
        "lag_s": _lags(during),
        "delays": [delay["text"] for delay in summary["delays"]],
    }


def _finishes(status: Status, first: float) -> Json:
    """By role, when its nodes last moved frames."""
    finishes = {}
    for role in _ROLES:
        times = sorted(
            (moved - first, name)
            for name, node in status.items()
            if node["role"] == role and (moved := node.get("bulk", {}).get("last_at", 0)) > first
        )
        if times:
            spread = {key: times[math.ceil(p * len(times)) - 1][0] for key, p in _POINTS.items()}
            finishes[role] = spread | {"last_node": times[-1][1]}
    return finishes


def _lags(status: Status) -> Json:
    """By role, what its nodes add to their timeouts."""
    lags = defaultdict(list)
    for node in status.values():
        if "lag_s" in node:
            lags[node["role"]].append(node["lag_s"])
    return {role: {"median": median(its), "max": max(its)} for role, its in lags.items()}


def _rates(before: Json, after: Json) -> dict[str, float]:
    def counters(node: Json) -> dict[str, float]:
        return {
            "computing": node["cpu_s"],
            "waiting for a core": node["cpu_wait_s"],
            "disk busy": node.get("disk_busy_s", 0),
            "Gbit/s in": node["bulk"]["received_bytes"] * 8e-9,
            "Gbit/s out": node["bulk"]["sent_bytes"] * 8e-9,
        } | {f"thread {name}": seconds for name, seconds in node["thread_cpu_s"].items()}

    seconds, was = after["uptime_s"] - before["uptime_s"], counters(before)
    return {name: (count - was.get(name, 0)) / seconds for name, count in counters(after).items()}


def _activity(before: Status, after: Status) -> Json:
    """By role, the means of the nodes that ran throughout."""
    rates = defaultdict(list)
    for name, node in after.items():
        was = before[name]
        if "bulk" in node and "bulk" in was and node["pid"] == was["pid"]:
            rates[node["role"]].append(_rates(was, node))
    return {
        role: {
            name: mean(node.get(name, 0) for node in rates[role])
            for name in dict.fromkeys(name for node in rates[role] for name in node)
        }
        for role in _ROLES
        if rates[role]
    }


def _markdown(heads: Iterable[str], rows: Iterable[Iterable[object]]) -> str:
    cells = [list(heads)]
    cells += [[f"{it:.3f}" if isinstance(it, float) else str(it) for it in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    cells.insert(1, ["-" * width for width in widths])
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in cells)


def table_text(table: Json) -> str:
    """As Markdown, for the journal."""
    limit = table["beam_s"] + table["intake_s"]
    columns = ("computing", "waiting for a core", "disk busy", "Gbit/s in", "Gbit/s out")

    def threads(rates: dict[str, float]) -> str:
        busy = {name: it for name, it in rates.items() if name not in columns and it >= 0.005}
        return ", ".join(f"{name.removeprefix('thread ')} {it:.2f}" for name, it in busy.items())

    parts = [
        f"From the first trigger, the last verdict took {table['last_verdict_s']:.2f} s and sealing"
        f" {table['sealed_s']:.2f} s. The limit is {limit:.2f} s: {table['beam_s']:.2f} s of beam,"
        f" and {table['intake_s']:.3f} s for a train to enter the median builder.",
        _markdown(
            ("Seconds for one train", "half", "90%", "99%", "last", "waited longest for"),
            (
                (name, it["p50"], it["p90"], it["p99"], it["max"], _culprit(it))
                for name, it in table["phases"].items()
            ),
        ),
        _markdown(
            ("Seconds until nodes had moved all frames", *_POINTS, "the last"),
            ((role, *it.values()) for role, it in table["finished_s"].items()),
        ),
        _markdown(
            ("Mean node, for 90% of the beam", *columns, "cores by thread"),
            (
                (role, *(float(it[name]) for name in columns), threads(it))
                for role, it in table["nodes"].items()
            ),
        ),
        *(
            f"The lag of {role} nodes was {lag['median']:.2f} s, and {lag['max']:.2f} s at most."
            for role, lag in table["lag_s"].items()
            if lag["max"]
        ),
        *(table["delays"] or ["The hall noted no delay."]),
    ]
    return "\n\n".join(parts)


def _culprit(phase: Json) -> str:
    return f"{phase['slowest_node']}: {phase['waited_for']}"
