"""The power may fail while this release first opens a hall that 0.4.0 has used (stored_used.py)."""

import json
import shutil
import subprocess
from contextlib import closing
from pathlib import Path

import archives
import expect
import pytest
from disks.test_owned_disks import owners, users
from disks.test_salvage import right_fragments
from halls import need_privileges
from stored_halls import ARCHIVES, SHAPE
from stored_used import DISKS, FREED, RUNS, TRAINS, account, spec_in

from trainline_check.rig import faults
from trainline_check.rig.archive import FileFaults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import wait_for

# The power fails at this operation on each path in turn.
CUTS = [("data/storage-0", 3), ("b/storage-1/runs", 12), ("archive/r0004", 6)]


def unpack_on_volatile_disks(rig, stored, folder, names):
    need_privileges()
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    disks = [
        rig.stack.enter_context(closing(VolatileDisk(folder / name, rig.folder / name, 8 << 30)))
        for name in names
    ]
    shutil.unpack_archive(ARCHIVES / f"{stored}.tar.xz", folder)
    subprocess.run(["sync", "--file-system", *names], cwd=folder, check=True)
    return disks


def test_everything_opens_whole_after_power_cuts_during_the_upgrade(rig):
    folder = rig.folder / "hall"
    disks = unpack_on_volatile_disks(rig, "0.4.0-used", folder, ["data", "archive", *DISKS])
    stops, spec = FileFaults(rig.folder), spec_in(folder)
    hall = rig.configure(spec, wrappers=dict.fromkeys(spec.nodes("storage"), stops.wrapper))
    assert len(users(hall)) == 9
    for path, step in CUTS:
        with stops.at("stop", step, folder / path):
            hall.launch(*spec.nodes(), "device-server-0")
            wait_for(path, lambda step=step: stops.operations() >= step, 90, 0.01)
            faults.cut_power(hall, disks)

    hall.revive(*spec.nodes(), "device-server-0")
    then, now = json.loads((folder / "account.json").read_text()), account(hall)
    assert now["speed"] == then["speed"]
    for name in ("ledgers", "commands"):
        for old, new in zip(then[name], now[name], strict=True):
            assert old.items() <= new.items()
    wait_for("the move", lambda: users(hall) == set(owners(hall).items()), 90)
    expect.at_rest(hall)
    for run in RUNS:
        archives.await_archived(hall, run)
        hall.cli("verify", folder / f"archive/r{run:04}").ok()
        assert hall.cli("verify", run).one()["freed_trains"] == (TRAINS if run == FREED else 0)
        hall.cli("fetch", run, folder / f"out/r{run:04}").ok()
        assert right_fragments(hall, run) == TRAINS * SHAPE.modules
    assert not list(folder.glob("archive/*/changed"))
    run = hall.record("--trains", TRAINS)
    assert (run.run, run.history.started["dark_run"]) == (RUNS[-1] + 1, 1)
    assert run.wait()["complete"] == TRAINS
