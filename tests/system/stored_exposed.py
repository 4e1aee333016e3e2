"""Halls in which release 0.3.1 left a run that one machine's or one disk's loss would destroy.

They were stored with that release's program in TRAINLINE, and its Python module beside it. See
stored_halls.py for the command, and for which etcd to use.
"""

import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from storage.test_survival import on
from stored_halls import pack

from trainline_check.history import Shape
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.spec import HallSpec

SHAPE = Shape(6, 1, 8, 8)
RUN, TRAINS = 2, 32  # Run 1 is its dark run.
DISKS = {"hall_keys": {"disks": list("abcd")}}
# The hall for the dark run, for the run, and in the end. Nodes are added without a restart.
STORIES = {
    "moved-node": (on(0, 1, 2, 3), on(0, 1, 2, 3), on(0, 0, 2, 3)),
    "added-machine": (on(0, 0), on(0, 0, 1, 1), on(0, 0, 1, 1)),
    "added-node": ({"storage": 3, **DISKS}, {"storage": 4, **DISKS}, {"storage": 4, **DISKS}),
}


def spec_in(folder, keys):
    replay_file = str(folder / "input" / "module{module}.h5")
    spec = HallSpec(SHAPE, builders=2, storage=3, trains_per_file=8, replay_file=replay_file)
    return replace(spec, **keys)


def store(name, folder, base_port):
    first, second, _ = (spec_in(folder, keys) for keys in STORIES[name])
    write_replay(folder / "input", SHAPE, blocks=5, seed=1)
    with closing(OwnHall(first, folder, base_port)) as hall:
        hall.start()
        hall.take_dark()
        hall.spec = second
        second.write(hall.cli.config, base_port)
        if added := second.nodes("storage")[first.storage :]:
            hall.revive(*added)
        assert hall.record_when_ready("--trains", TRAINS).wait()["complete"] == TRAINS
        hall.cli("down").ok()
    (folder / "data/control-0/etcd/sole-survivor").touch()
    kept = [
        "input",
        "?",
        "data/control-0/etcd",
        "data/storage-*/runs",
        "data/storage-*/identity.json",
    ]
    pack(f"0.3.1-{name}", folder, [*kept, "data/*/catalog-*"])


if __name__ == "__main__":
    for story in STORIES:
        with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
            store(story, Path(scratch, "hall"), port)
