"""Small halls that releases have left behind, and that every later release must open.

Before a release, `PYTHONPATH=python build/venv/bin/python tests/system/stored_halls.py VERSION`
stores one, and a device server's folder. A released archive is never made again.
Put the oldest etcd that a build may bundle in build/libexec first: none opens a later one's data.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from trainline_check.history import Shape
from trainline_check.rig.client import default_program
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.spec import HallSpec

ARCHIVES = Path(__file__).with_name("stored")
SHAPE = Shape(2, 4, 16, 16)
RUN, TRAINS = 2, 20  # An offset run of three ranges. Run 1 is its dark run.
MOTOR = "HLS/MOTOR"


def spec_in(folder):
    replay_file = str(folder / "input" / "module{module}.h5")
    return HallSpec(SHAPE, builders=2, storage=3, trains_per_file=8, replay_file=replay_file)


def account(hall):
    """What the hall says of its runs."""
    return {"runs": hall.cli("run", "list").lines(), "ledger": hall.cli("ledger", RUN).lines()}


def device_spec():
    table = f'[[devices]]\nname = "{MOTOR}"\nclass = "motor"'
    return HallSpec(SHAPE, 2, 3, hall_keys={"device_servers": 1}, extra_toml=table)


def device_account(hall):
    """What the hall says of its motor."""
    return {
        "values": [
            hall.cli("get", MOTOR, name).one()["value"] for name in ("speed", "actualPosition")
        ],
        "commands": hall.cli("history", MOTOR, "--from", 1).lines(),
        "positions": hall.cli("history", MOTOR, "actualPosition", "--from", 1).lines(),
    }


def store_devices(version, folder, base_port):
    """As a crash leaves it, with SQLite's logs."""
    with closing(OwnHall(device_spec(), folder, base_port)) as hall:
        hall.start()
        hall.cli("set", MOTOR, "speed", 7.5, "--who", "operator").ok()
        hall.cli("set", MOTOR, "targetPosition", 2, "--who", "operator", "--wait").ok()
        (folder / "account.json").write_text(json.dumps(device_account(hall)))
    pack(f"{version}-devices", folder, ["account.json", "data/device-server-0/*.sqlite*"])


def pack(name, folder, kept):
    ARCHIVES.mkdir(exist_ok=True)
    with tarfile.open(ARCHIVES / f"{name}.tar.xz", "w:xz") as archive:
        for path in (path for pattern in kept for path in sorted(folder.glob(pattern))):
            archive.add(path, path.relative_to(folder))


def pack_hall(name, folder, also):
    # The other control nodes copy this one, so the hall may come back on any ports.
    (folder / "data/control-0/etcd/sole-survivor").touch()
    storage = ["data/storage-*/runs", "data/storage-*/identity.json"]
    pack(name, folder, [*also, "data/control-0/etcd", *storage, "data/*/catalog-*"])


def store(version, folder, base_port):
    write_replay(folder / "input", SHAPE, blocks=5, seed=1)
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.start()
        hall.take_dark()
        assert hall.record("--trains", TRAINS).wait()["complete"] == TRAINS
        (folder / "account.json").write_text(json.dumps(account(hall)))
        hall.cli("down").ok()
    pack_hall(version, folder, ["input", "account.json"])


if __name__ == "__main__":
    etcd = subprocess.check_output([default_program().parents[1] / "libexec/etcd", "--version"])
    assert b"Version: 3.4." in etcd, "build/libexec/etcd must be Debian 12's"
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
        store(sys.argv[1], Path(scratch, "runs"), port)
        store_devices(sys.argv[1], Path(scratch, "devices"), port)
