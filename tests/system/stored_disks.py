"""A hall whose three nodes took turns at three disks, as release 0.4.0 left it.

It was stored by that release's program, with
`TRAINLINE=… PYTHONPATH=python build/venv/bin/python tests/system/stored_disks.py`.
"""

import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import stored_halls

from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay


def spec_in(folder):
    return replace(
        stored_halls.spec_in(folder), trains_per_file=1, hall_keys={"disks": list("abc")}
    )


def store(folder, base_port):
    write_replay(folder / "input", stored_halls.SHAPE, blocks=5, seed=1)
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.start()
        hall.take_dark()
        assert hall.record("--trains", stored_halls.TRAINS).wait()["lost"] == 0
        hall.cli("down").ok()
    kept = ["input", "?/storage-*/runs", "*/storage-*/identity.json"]
    stored_halls.pack("0.4.0-disks", folder, [*kept, "*/*/catalog-*"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
        store(Path(scratch), port)
