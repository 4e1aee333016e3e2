"""A hall of release 0.6.0 at 2 kHz, with spots, a source, a motor, an archive and a freed run.

It was stored with that release's program in TRAINLINE. See stored_halls.py for the command, and
for which etcd to use.
"""

import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import archives
import numpy as np
import stored_accounts
import stored_halls
from device_halls import trainline
from stored_halls import MOTOR

from trainline_check.history import Shape
from trainline_check.rig.archive import archive_toml
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.spec import HallSpec

FREED, ARCHIVED, UNARCHIVED = RUNS = 2, 3, 4  # Run 1 is their dark run.
TRAINS, TRAINS_PER_FILE = 48, 20  # A later release's blocks have 64.
SOURCE = "HLS_TDC/1:output"
TOML = f"""
[[devices]]
name = "{MOTOR}"
class = "motor"
record = true

[[sources]]
name = "{SOURCE}"
late_s = 30
[sources.arrays]
"data.trace" = {{ type = "uint16", shape = [600] }}
"hits.time" = {{ type = "int64", shape = [-1] }}
"""


def spec_in(folder):
    return HallSpec(
        Shape(2, 1, 32, 32),
        builders=2,
        storage=3,
        rate_hz=2000,
        buffer_s=8,
        trains_per_file=TRAINS_PER_FILE,
        hall_keys={"device_servers": 1},
        detector_keys={"scene": "crystals"},
        extra_toml=archive_toml(folder / "archive") + TOML,
    )


def measured(train):
    trace = (train % 1000 + np.arange(600) // 100).astype("u2")
    return {"data.trace": trace, "hits.time": train + np.arange(train % 5)}


def record(hall, **options):
    client = trainline.connect(hall.cli.config, timeout=60)
    with client.source(SOURCE) as source:
        run = client.start_run(TRAINS, **options)
        for train in range(run.first_train, run.last_train + 1):
            source.send(train, measured(train))
    assert run.wait().complete == TRAINS
    return run.number


def account(hall, scratch):
    return {
        "runs": stored_accounts.account(hall, scratch),
        "tuning": hall.cli("tune").one(),
        "speed": hall.cli("get", MOTOR, "speed").one()["value"],
        "commands": hall.cli("history", MOTOR, "--from", 1).lines(),
    }


def use(hall, disks):
    hall.cli("archive", "init").ok()
    hall.cli("set", MOTOR, "speed", 0.5, "--wait").ok()
    hall.cli("tune", "--spots", 3).ok()
    hall.take_dark(20)
    hall.cli("set", MOTOR, "targetPosition", 40).ok()  # It moves throughout.
    assert record(hall, keep="spots", also_keep=20, sample="lysozyme") == FREED
    assert hall.cli("run", "show", FREED).one()["hits"], "by chance, so try again"
    for disk in disks:
        leave_free(disk, 4 * archives.MB)
    archives.await_freed(hall, FREED)
    for disk in disks:
        leave_free(disk, 2000 * archives.MB)
    archives.await_archived(hall, record(hall, keep="spots", also_keep=20, processing="photons"))
    (label := hall.folder / "archive/archive.json").rename(hall.folder / "label")
    assert record(hall) == UNARCHIVED
    hall.cli("call", MOTOR, "stop", "--wait").ok()
    stored_accounts.write(hall.folder, account(hall, hall.folder / "fetched"))
    hall.cli("down").ok()
    (hall.folder / "label").rename(label)


def store(folder, base_port, stack):
    spec = spec_in(folder)
    (folder / "archive").mkdir(parents=True)
    disks = [folder / "data" / node for node in spec.nodes("storage")]
    for disk in disks:
        stack.enter_context(small_disk(disk, 2000 * archives.MB))
    with closing(OwnHall(spec, folder, base_port)) as hall:
        hall.start()
        use(hall, disks)
    kept = ["archive", "account.json", "data/device-server-0/*.sqlite*"]
    stored_halls.pack_hall("0.6.0-kilohertz", folder, kept)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port, ExitStack() as mounts:
        store(Path(scratch, "hall"), port, mounts)
