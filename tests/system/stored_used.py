"""A hall of release 0.4.0 with three disks, an archive, a freed run and a motor.

It was stored with that release's program in TRAINLINE. See stored_halls.py for the command, and
for which etcd to use.
"""

import json
import tempfile
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import archives
import stored_halls
from stored_halls import MOTOR, SHAPE

from trainline_check.rig.archive import archive_toml
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay

DISKS = "abc"
FREED, ARCHIVED, UNARCHIVED = RUNS = 2, 3, 4  # Run 1 is their dark run.
TRAINS = 8


def spec_in(folder):
    motor = f'[[devices]]\nname = "{MOTOR}"\nclass = "motor"\nrecord = true\n'
    return replace(
        stored_halls.spec_in(folder),
        trains_per_file=2,
        hall_keys={"disks": list(DISKS), "device_servers": 1},
        extra_toml=archive_toml(folder / "archive") + motor,
    )


def account(hall):
    return {
        "ledgers": [row for run in RUNS for row in hall.cli("ledger", run).lines()],
        "speed": hall.cli("get", MOTOR, "speed").one()["value"],
        "commands": hall.cli("history", MOTOR, "--from", 1).lines(),
    }


def store(folder, base_port, stack):
    write_replay(folder / "input", SHAPE, blocks=5, seed=1)
    (folder / "archive").mkdir()
    for disk in DISKS:
        stack.enter_context(small_disk(folder / disk, 2000 * archives.MB))
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.start()
        hall.cli("archive", "init").ok()
        hall.cli("set", MOTOR, "speed", 7.5, "--wait").ok()
        hall.take_dark()
        assert archives.record(hall, TRAINS) == FREED
        for disk in DISKS:
            leave_free(folder / disk, 4 * archives.MB)
        archives.await_freed(hall, FREED)
        for disk in DISKS:
            leave_free(folder / disk, 2000 * archives.MB)
        archives.await_archived(hall, archives.record(hall, TRAINS))
        (label := folder / "archive/archive.json").rename(folder / "label")
        assert archives.record(hall, TRAINS) == UNARCHIVED
        (folder / "account.json").write_text(json.dumps(account(hall)))
        hall.cli("down").ok()
    (folder / "label").rename(label)
    disks = ["?/storage-*/runs", "?/storage-*/identity.json", "?/*/catalog-*"]
    others = ["input", "archive", "account.json", "data/device-server-0/*.sqlite*"]
    stored_halls.pack_hall("0.4.0-used", folder, disks + others)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port, ExitStack() as mounts:
        store(Path(scratch, "hall"), port, mounts)
