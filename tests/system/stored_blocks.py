"""A hall of release 0.7.0 whose trains lie in blocks, on more nodes than keep a range's ledger.

One run keeps spots and has I(q), free keys and steps. It also has a source with compressed arrays,
a required detector that lost packets, and a photon counter's `bslz4` images. Another was queued
behind it. See stored_halls.py for the command, and for which etcd to use.
"""

import subprocess
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import stored_accounts
import stored_halls
from dectris_sender import Detector, counts, matrix
from device_halls import trainline

from trainline_check.history import Shape
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.spec import HallSpec
from trainline_check.rig.waiting import wait_for

RUN, QUEUED = 2, 3
TRAINS, RATE_HZ = 36, 250  # Four and a half blocks.
SOURCE, SECOND, COUNTER = "HLS_EXP_CAM/1:output", "HLS_XTL_JF1M", "EIGER"
FURTHER_NODES = ["frontend-1000", "frontend-1001", "builder-1000", "frontend-2000", "builder-2000"]
IMAGES = counts((TRAINS, 1, 18, 22), "uint32")
TOML = f"""
[geometry]
distance_mm = 30
pixel_mm = 0.2
wavelength_angstrom = 1.3
polarisation = 0.9
orientation = "psi"

[[sources]]
name = "{SOURCE}"
late_s = 30
[sources.arrays]
"data.image" = {{{{ type = "uint16", shape = [60, 70], unit = "µV" }}}}
"data.trace" = {{{{ type = "float64", shape = [8], compress = false }}}}
"hits.time" = {{{{ type = "int64", shape = [-1], unit = "ns" }}}}

[[sources]]
name = "{SECOND}"
source = "udp"
udp_port = {{udp_port}}
gain_stages = "none"
modules = 2
frames_per_train = 1
rows = 16
cols = 16
builders = 1
required = true

[[sources]]
name = "{COUNTER}"
source = "dectris"
dectris_address = "tcp://127.0.0.1:{{dectris_port}}"
pixel = "uint32"
rows = 18
cols = 22
builders = 1
"""


def spec_at(base_port):
    return HallSpec(
        Shape(2, 2, 32, 32),
        builders=2,
        storage=7,
        rate_hz=RATE_HZ,
        buffer_s=8,
        trains_per_file=24,
        detector_keys={"scene": "crystals"},
        extra_toml=TOML.format(udp_port=base_port, dectris_port=base_port + 1990),
    )


def measured(train):
    return {
        "data.image": (train % 1000 + np.indices((60, 70))[0]).astype("u2"),
        "data.trace": np.full(8, train / 3),
        "hits.time": train + np.arange(train % 5),
    }


def account(hall, scratch):
    def of_each_detector(*words):
        return [hall.cli(*words, *it).one() for it in ([], ["--detector", SECOND])]

    return {
        "runs": stored_accounts.account(hall, scratch),
        "tunings": of_each_detector("tune"),
        "constants": of_each_detector("constants", "show"),
    }


def newest_train(hall):
    return hall.cli.status()["frontend-1001"].get("newest_train_id")


def emulate(hall, stack, *options):
    argv = hall.cli.argv("emulate", "--detector", SECOND, *options)
    process = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.DEVNULL))
    stack.callback(process.kill)
    before = newest_train(hall) or 0
    wait_for("its trains", lambda: (newest_train(hall) or 0) > before + RATE_HZ)


def record(hall, counter):
    client = trainline.connect(hall.cli.config, timeout=60)
    with client.source(SOURCE) as source:
        run = client.start_run(
            TRAINS,
            first_train=newest_train(hall) + 4 * RATE_HZ,
            processing="photons",
            keep="spots",
            also_keep=20,
            integrate=True,
            q_bins=12,
            metadata={"fluence": 1.5, "buffer": "Tris Ø", "delays": [1, 2]},
        )
        queued = client.start_run(12, queue=True, keep="none", integrate=True, sources=[])
        mask = {"threshold_1": matrix(np.eye(*IMAGES.shape[2:], dtype="uint32"))}
        counter.series("A", IMAGES, pixel_mask=mask, incident_wavelength=1.25)
        trains = range(run.first_train, run.last_train + 1)
        wait_for("its triggers", lambda: newest_train(hall) > run.last_train)
        for train in trains:
            source.send(train, measured(train))
    run.add_step(trains[1], trains[9], {"x": 0.5})
    run.add_step(trains[20], trains[30], {"x": 1.5, "delay": 12})
    assert (run.wait().number, queued.wait().number) == (RUN, QUEUED)
    assert run.complete and run.partial and not run.lost and run.hits, "by chance, so try again"


def store(folder, base_port, stack):
    counter = Detector(SimpleNamespace(base_port=base_port, stack=stack))
    with closing(OwnHall(spec_at(base_port), folder, base_port)) as hall, ExitStack() as beam:
        hall.start()
        hall.await_up(FURTHER_NODES)
        with ExitStack() as shutter:
            emulate(hall, shutter, "--dark")
            hall.cli("run", "start", "--dark", "--trains", 20, "--wait").ok()
        hall.cli("tune", "--spots", 3, "--ice-rings", "--spot-d-max", 200).ok()
        hall.cli("tune", "--detector", SECOND, "--lit", 0.7, "--hit", 50).ok()
        emulate(hall, beam, "--lose", 0.1)
        record(hall, counter)
        stored_accounts.write(folder, account(hall, folder / "fetched"))
        hall.cli("down").ok()
    stored_halls.pack_hall("0.7.0-blocks", folder, ["account.json"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port, ExitStack() as sockets:
        store(Path(scratch, "hall"), port, sockets)
