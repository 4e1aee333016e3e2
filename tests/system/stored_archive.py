"""A hall of release 0.3.1 with its archive, a run that it has freed, and a folder that it fetched.

It was stored with that release's program in TRAINLINE, and its Python module beside it. See
stored_halls.py for the command, and for which etcd to use.
"""

import tempfile
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import archives
import stored_halls
from stored_halls import RUN, SHAPE, TRAINS

from trainline_check.rig.archive import archive_toml
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay

GEOMETRY = "\n[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"


def spec_in(folder):
    toml = archive_toml(folder / "archive") + GEOMETRY
    return replace(stored_halls.spec_in(folder), extra_toml=toml)


def store(folder, base_port, stack):
    write_replay(folder / "input", SHAPE, blocks=5, seed=1)
    (folder / "archive").mkdir()
    for node in spec_in(folder).nodes("storage"):
        stack.enter_context(small_disk(folder / "data" / node, 200 * archives.MB))
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.start()
        hall.cli("archive", "init").ok()
        hall.take_dark()
        assert hall.record("--trains", TRAINS).wait()["complete"] == TRAINS
        hall.cli("fetch", RUN, folder / "fetched").ok()
        for node in hall.spec.nodes("storage"):
            leave_free(hall.folders[node], 4 * archives.MB)
        archives.await_freed(hall, RUN)
        hall.cli("down").ok()
    stored_halls.pack_hall("0.3.1-archive", folder, ["input", "archive", "fetched"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port, ExitStack() as mounts:
        store(Path(scratch, "hall"), port, mounts)
