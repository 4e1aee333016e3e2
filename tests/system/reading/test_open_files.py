"""A program that keeps all master files of a long run open."""

import re
import subprocess
import sys

import numpy as np
import science
from live.test_lasting_clients import SMALL

MASKED = -32768
READ_ALL = """
import glob, resource, sys, h5py, numpy
folder, limit = sys.argv[1], int(sys.argv[2])
out = open(folder + ".npy", "wb")
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
views = [h5py.File(it)["entry/data/data"] for it in sorted(glob.glob(folder + "/*.nxs"))]
frames = [frame for view in views for frame in view]
del views
numpy.save(out, frames)
"""


def test_fetch_names_the_limit_that_all_masters_need_and_less_gives_no_wrong_value(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    sizes = SMALL | {"modules": 8, "frames": 1}
    hall = science.start(rig, geometry, dark=True, trains_per_file=1, **sizes)
    run = science.record(hall, 135)
    reply = hall.cli("fetch", run["run"], tmp_path / "out", as_json=False).ok()

    def read(limit):
        subprocess.check_call([sys.executable, "-c", READ_ALL, tmp_path / "out", limit])
        return np.load(tmp_path / "out.npy")

    whole, cut = read(re.search(r"ulimit -n (\d+)", reply.text)[1]), read("1024")
    assert len(whole) == 135 and (whole != MASKED).all()
    assert ((cut == whole) | (cut == MASKED)).all()
