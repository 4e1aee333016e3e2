"""Open bugs of readers, streams, Python and the console. See the README's known issues."""

import subprocess
import sys

import pytest
import science
from device_halls import trainline
from test_lasting_clients import SMALL


def known(reason):
    """Load could make any of these fail, or pass, in another way."""
    return pytest.mark.xfail(reason=reason, strict=False)


@known("a client asks only the storage nodes that its file had")
def test_a_connection_from_before_nodes_were_added_calls_no_train_lost(rig):
    hall = science.start(rig, storage=6, **SMALL | {"modules": 5})
    old = hall.cli.config.with_name("old.toml")
    old.write_text(hall.cli.config.read_text().replace("storage = 6", "storage = 3"))
    assert trainline.connect(old).start_run(2).wait().verify() == []


MASTERS = """
import glob, resource, sys, h5py
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
views = [h5py.File(it)["entry/data/data"] for it in sorted(glob.glob(sys.argv[1] + "/*.nxs"))]
print(sum(bool((frame == -32768).all()) for view in views for frame in view))
"""


@known("the limit of open files is a process's, not a master file's")
def test_a_program_can_read_all_master_files_of_a_run(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    sizes = SMALL | {"modules": 8, "frames": 1}
    hall = science.start(rig, geometry, dark=True, trains_per_file=1, **sizes)
    folder = trainline.connect(hall.cli.config).start_run(135).wait().fetch(tmp_path / "out")
    assert int(subprocess.check_output([sys.executable, "-c", MASTERS, folder])) == 0
