"""A JUNGFRAU whose frames are one level with noise, in cells and modes that a test can change."""

import itertools
import socket
import struct
import threading
import time

import numpy as np
from extra_data import RunDirectory
from gain_stages import write
from jungfrau_sender import HEADER

from trainline_check.rig.waiting import wait_for

SIDE = 64
FIRST_TRAIN = 1000
HIGH_GAIN, FORCED = 1, (0, 0x1000, 0x3000)  # The header's flags.
STAGE_BITS = (0, 0x4000, 0xC000)


def beam(wavelength):
    return f"[geometry]\ndistance_mm = 100\nwavelength_angstrom = {wavelength}\n"


def planes(*values, modules=1):
    """(modules, stages, rows, cols)"""
    return np.broadcast_to(np.reshape(values, (-1, 1, 1)), (modules, len(values), SIDE, SIDE))


def level(adu, stage=0, flags=0, noise=5):
    """A scene. One gives the (words, flags) of a train's frame in a cell."""
    random = np.random.default_rng(1)

    def scene(_train, cell):
        words = random.normal(adu(cell) if callable(adu) else adu, noise, (SIDE, SIDE))
        return np.rint(words).astype("<u2") | STAGE_BITS[stage], flags

    return scene


class Scenes:
    def __init__(self, rig, scene, cells=(15,), toml="", modules=1, rate_hz=10, **keys):
        keys |= {"source": "udp", "udp_port": rig.base_port}
        sizes = {"modules": modules, "frames": len(cells), "rows": SIDE, "cols": SIDE}
        if "buffer_s" in keys:
            sizes["buffer_s"] = keys.pop("buffer_s")
        spec = rig.spec(
            synthetic=True, extra_toml=toml, detector_keys=keys, rate_hz=rate_hz, **sizes
        )
        self.rig, self.hall = rig, rig.start(spec, dark=False)
        self._train, self._closed = FIRST_TRAIN, threading.Event()
        self.cells = cells  # It may be changed to as many others.
        self.id_offset = 0
        self.exposure = 10  # In 100 ns. A change comes with the next scene.
        self._shown = scene, self.exposure
        sender = threading.Thread(target=self._send)
        sender.start()
        rig.stack.callback(sender.join)
        rig.stack.callback(self._closed.set)
        self.show(scene)

    def _send(self):
        spec, due = self.hall.spec, time.time()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            while not self._closed.wait((due := due + 1 / spec.rate_hz) - time.time()):
                train = self._train = self._train + 1
                (scene, exposure), cells = self._shown, self.cells
                for module, at in itertools.product(range(spec.shape.modules), range(len(cells))):
                    words, flags = scene(train, cells[at])
                    bunch_id = struct.pack("<Q", train + self.id_offset)
                    frame = (train * len(cells) + at, exposure, 0, bunch_id, 0, module)
                    header = HEADER.pack(*frame, 0, 0, 0, cells[at] << 8 | flags, 0, 3, 2)
                    out.sendto(header + words.tobytes(), ("127.0.0.1", self.rig.base_port + module))

    def show(self, scene, more=5):
        """Returns when the front-ends have a train of this scene, and `more` after it."""
        self._shown = scene, self.exposure
        first = self._train + more

        def is_heard():
            status = self.hall.cli.status()
            nodes = self.hall.spec.nodes("frontend")
            return all((status[it].get("newest_train_id") or 0) > first for it in nodes)

        wait_for("the new frames", is_heard, every_s=0.2 if more else 0.01)

    def record(self, *options, trains=10):
        answer = self.hall.cli("run", "start", "--trains", trains, *options).one()
        self.hall.cli("run", "wait", answer["run"])
        run = self.hall.cli("run", "show", answer["run"]).one()
        assert run["complete"] > 0
        return run

    def dark(self, scene, trains=20):
        self.show(scene)
        return self.record("--dark", trains=trains)

    def refusal(self, *options):
        answer = self.hall.cli("run", "start", "--trains", 1, *options)
        assert answer.code == 3
        return answer.err

    def take(self, *options, **datasets):
        file = write(self.rig.folder / "constants.h5", **datasets)
        return self.hall.cli("constants", "import", *options, file).one()

    def frames(self, run, *options, module=0, key="data"):
        folder = self.rig.folder / f"run{run['run']}{''.join(options)}"
        self.hall.cli("fetch", run["run"], folder, *options).ok()
        source = f"HLS_DET_AGIPD1M-1/DET/{module}CH0:xtdf"
        return RunDirectory(folder)[source, f"image.{key}"].ndarray()

    def medians(self, run, *options, module=0):
        """The set of the stored frames' medians."""
        return set(np.median(self.frames(run, *options, module=module), axis=(1, 2)))

    def counts(self, module=0):
        return self.medians(self.record("--processing", "photons"), module=module)
