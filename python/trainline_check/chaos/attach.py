"""Finds out what a running hall is like, and whether a drill may touch it."""

import tomllib
from pathlib import Path

from ..history import Json, Shape
from ..rig.client import Client
from ..rig.hall import Hall
from ..rig.spec import HallSpec


class UnfitError(Exception):
    """The hall is in no state for a drill."""


def read_settings(config: Path) -> Json:
    return tomllib.loads(config.read_text(encoding="utf-8-sig"))


def attach(cli: Client) -> Hall:
    settings, status = read_settings(cli.config), cli.status()
    if not settings.get("hall", {}).get("redundancy", True):
        raise UnfitError("a hall with `redundancy = false` makes no promises under faults")
    if unwell := [name for name, node in status.items() if node["state"] != "up"]:
        raise UnfitError(f"every node must be up, and {len(unwell)} are not, such as {unwell[0]}")
    # A process ID from another machine means some other process here, or none.
    if remote := [name for name, node in status.items() if not _runs_here(name, node["pid"])]:
        raise UnfitError(f"the drill is for a hall on this machine, and {remote[0]} is elsewhere")

    hall = describe(cli)
    hall.await_up()
    return hall


def describe(cli: Client) -> Hall:
    """The hall that the client's configuration names, on whichever machines it runs."""
    settings, status = read_settings(cli.config), cli.status()

    def count(role: str) -> int:
        return sum(node["role"] == role for node in status.values())

    detector = settings.get("detector", {})
    sizes = {"frames_per_train": 352, "rows": 512, "cols": 128}
    replay = detector.get("source") == "replay"
    rate_hz = detector.get("train_rate_hz", 10)
    slots = max(node.get("slots", 0) for node in status.values())
    spec = HallSpec(
        Shape(count("frontend"), *(int(detector.get(key, size)) for key, size in sizes.items())),
        count("builder"),
        count("storage"),
        count("control"),
        rate_hz,
        detector.get("buffer_s", max(HallSpec.buffer_s, slots / rate_hz)),
        replay_file=str(cli.config.parent / detector["replay_file"]) if replay else None,
    )
    return Hall(spec, cli, detector.get("replay_dataset", "/data"))


def _runs_here(node: str, pid: int) -> bool:
    try:
        words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    except OSError:
        return False
    return b"node" in words and node.encode() in words
