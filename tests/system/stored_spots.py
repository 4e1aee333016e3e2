"""A hall of release 0.5.0 whose run kept spots and has further sources, and that run's folder.

See stored_halls.py for the command, and for which etcd to use.
"""

import tempfile
import time
from contextlib import closing
from pathlib import Path

import stored_halls
from device_halls import trainline
from sources.instrument import CAMERA, TOML, XGM, record

from trainline_check.history import Shape
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.spec import HallSpec

TRAINS = 10
FED = (XGM, CAMERA)  # The third source has no program, so its trains are missing.


def spec():
    scene = {"scene": "crystals"}
    shape = Shape(2, 2, 32, 32)
    return HallSpec(shape, 2, 3, trains_per_file=8, extra_toml=TOML, detector_keys=scene)


def store(folder, base_port):
    with closing(OwnHall(spec(), folder, base_port)) as hall:
        hall.start()
        hall.take_dark()
        hall.cli("tune", "--spots", 3).ok()
        connection = trainline.connect(hall.cli.config, timeout=30)
        time.sleep((57 - time.time()) % 60)  # The scene has a burst of hits then.
        run = record(connection, TRAINS, FED, keep="spots", also_keep=20, processing="photons")
        assert run.complete == TRAINS
        run.fetch(folder / "fetched")
        hall.cli("down").ok()
    stored_halls.pack_hall("0.5.0-spots", folder, ["fetched"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
        store(Path(scratch, "hall"), port)
