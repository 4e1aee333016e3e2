"""Further sources whose every array says which train it is of. As a program, it feeds one."""

import random
import sys
import time

import numpy as np
from device_halls import trainline
from extra_data import RunDirectory
from extra_data.validation import RunValidator

XGM, CAMERA, EVENTS = "HLS_XGM/DOOCS/MAIN:output", "HLS_CAM/SIDE:daqOutput", "HLS_TDC/1:out.put"
TOML = f"""
[[sources]]
name = "{XGM}"
source = "program"
arrays = {{ "data.intensityTD" = {{ type = "float32", shape = [1000] }} }}
required = false
late_s = 6

[[sources]]
name = "{CAMERA}"
train_id_step = 2
train_id_offset = 1
late_s = 6
[sources.arrays]
"data.image.pixels" = {{ type = "uint16", shape = [60, 70] }}
"data.image.exposure" = {{ type = "float64" }}

[[sources]]
name = "{EVENTS}"
late_s = 6
[sources.arrays]
"hits.time" = {{ type = "int64", shape = [-1] }}
"hits.place" = {{ type = "uint8", shape = [-1, 3] }}
"header.count" = {{ type = "uint32" }}
"""
NAMES = (XGM, CAMERA, EVENTS)


def measured(name, train):
    dice = np.random.default_rng(train)
    if name == XGM:
        return {"data.intensityTD": dice.random(1000, np.float32)}
    if name == CAMERA:
        pixels = dice.integers(0, 65536, (60, 70), np.uint16)
        return {"data.image.pixels": pixels, "data.image.exposure": np.float64(train)}
    count = (0, 1, 7, 30_000)[train % 4]
    return {
        "hits.time": train + np.arange(count),
        "hits.place": dice.integers(0, 256, (count, 3), np.uint8),
        "header.count": np.uint32(count),
    }


def due(name, trains):
    return [train for train in trains if name != CAMERA or train % 2]


def trains_of(run):
    return list(range(run.first_train, run.last_train + 1, run.train_id_step))


def record(connection, count, names=NAMES, **options):
    """A run to which these sources hand in every train, early and in any order."""
    sources = [connection.source(name) for name in names]
    run = connection.start_run(count, **options)
    for source in sources:
        for train in random.Random(1).sample(trains_of(run), count):
            source.send(train, measured(source.name, train))
    for source in sources:
        source.flush()
    return run.wait()


def expect_in(folder, delivered):
    """Both readers find just these trains of each source, with what was measured in them."""

    RunValidator(str(folder)).validate()
    theirs, ours = RunDirectory(str(folder)), trainline.open_run(folder)
    assert ours.sources == {name: tuple(trains) for name, trains in delivered.items()}
    for name, trains in delivered.items():
        truth = [measured(name, train) for train in trains]
        for train, arrays in zip(trains, truth, strict=True):
            np.testing.assert_equal(ours.arrays(name, train), arrays)
        for key in truth[0] if trains else ():
            rows = [it[key] if key.startswith("hits") else it[key][None] for it in truth]
            found = theirs[name, key]
            np.testing.assert_array_equal(found.ndarray(), np.concatenate(rows), strict=True)
            ids = np.repeat(trains, [len(it) for it in rows]).tolist()
            assert found.train_id_coordinates().tolist() == ids
            assert theirs[name, key.split(".")[0] + ".trainId"].ndarray().tolist() == ids


def expect_all_in(folder, run):
    expect_in(folder, {name: due(name, trains_of(run)) for name in NAMES})


def feed(config, name):
    """Hands in each train up to 1.2 s late, and prints those that were accepted."""

    hall = trainline.connect(config, timeout=60)
    source, train, waiting = hall.source(name), hall.train_id(), {}
    print("ready", flush=True)
    while True:
        while train <= hall.train_id():
            waiting[train] = time.monotonic() + random.uniform(0, 1.2)
            train += 1
        for ripe in [it for it, when in waiting.items() if when < time.monotonic()]:
            del waiting[ripe]
            try:
                source.send(ripe, measured(name, ripe))
            except trainline.Refused:
                continue
            print(ripe, flush=True)
        time.sleep(0.02)


if __name__ == "__main__":
    feed(*sys.argv[1:])
