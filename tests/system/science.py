"""What the tests of processing share: a hall's true frames, and its fetched runs."""

import json
import subprocess

import h5py
import numpy as np
from device_halls import BUILD
from extra_data import RunDirectory
from extra_data.validation import RunValidator

RESULTS = "HLS_DAQ/RESULTS/0:output"
ADU_PER_PHOTON = 66
RADIAL = f"""
[[processing.stages]]
name = "radial"
plugin = "{BUILD}/examples/stages/libradial_profile.so"
bins = 16
"""


def start(rig, toml="", dark=False, **changes):
    """A synthetic hall whose frames have whole and cut chips."""
    sizes = {"frames": 10, "rows": 96, "cols": 80}
    return rig.start(rig.spec(synthetic=True, extra_toml=toml, **sizes | changes), dark=dark)


def record(hall, trains, *options):
    """The run as `run start` gives it, once it has finished without a loss."""
    started, summary = hall.cli("run", "start", "--trains", trains, "--wait", *options).ok().lines()
    assert summary["complete"] == trains
    return started | summary


def begin(rig, hall, *words, prefix=()):
    """A command that runs while the test goes on."""
    argv = [*prefix, *hall.cli.argv(*words)]
    process = rig.stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
    rig.stack.callback(process.kill)
    return process


def answer_of(process):
    out, _ = process.communicate(timeout=120)
    assert process.returncode == 0
    return json.loads(out)


def true_frames(hall, run):
    """uint16 (trains, modules, frames, rows, cols), as the source made them."""
    shape, count = hall.spec.shape, run["last_train"] - run["first_train"] + 1
    modules = []
    for module in range(shape.modules):
        words = ["--module", module, "--first-train", run["first_train"], "--trains", count]
        argv = hall.cli.argv("frames", *words, *["--dark"] * run["dark"], as_json=False)
        pixels = np.frombuffer(subprocess.check_output(argv), "<u2")
        modules.append(pixels.reshape(count, shape.frames, shape.rows, shape.cols))
    return np.stack(modules, axis=1)


def fetch(hall, run, folder):
    hall.cli("verify", run["run"]).ok()
    hall.cli("fetch", run["run"], folder).ok()
    RunValidator(str(folder)).validate()
    return RunDirectory(folder)


def constants_in(folder, name):
    """The `gain`, `noise` or `mask` of a fetched run."""
    with h5py.File(folder / "calibration/pixels.h5") as file:
        return file[name][:]


def result(data, key):
    return data[RESULTS, f"results.{key}"].ndarray()


def stored(data, module, key):
    """One array for each train of the run."""
    values = data[f"HLS_DET_AGIPD1M-1/DET/{module}CH0:xtdf", f"image.{key}"]
    return np.split(
        values.ndarray(), np.cumsum(values.data_counts(labelled=False))[:-1].astype(int)
    )
