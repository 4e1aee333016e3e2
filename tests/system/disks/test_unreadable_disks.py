"""A protected file is no dead disk, and a dead disk is no working node."""

from contextlib import closing

import expect
import pytest
from halls import need_privileges

from trainline_check.rig import faults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import wait_for

OBEYS_FILE_MODES = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search,-fowner"]


@pytest.mark.parametrize("keys", [{}, {"disks": list("abcd")}], ids=["one disk", "several"])
def test_a_write_protected_run_is_read_and_verified(rig, keys):
    need_privileges()
    nodes = rig.base.nodes("storage")
    hall = rig.start(rig.spec(hall_keys=keys), wrappers=dict.fromkeys(nodes, OBEYS_FILE_MODES))
    run = hall.record("--trains", 20)
    run.wait()
    expect.repaired(hall, run)
    folders = f"**/storage-*/runs/r{run.run:04}"
    for path in [*hall.folder.glob(f"{folders}/*"), *hall.folder.glob(folders)]:
        path.chmod(path.stat().st_mode & ~0o222)

    expect.reads_back(hall, run)
    expect.repaired(hall, run)


def test_the_share_of_a_node_whose_only_disk_has_died_is_rebuilt(rig):
    need_privileges()
    disk = VolatileDisk(rig.folder / "hall/data/storage-1", rig.folder / "disk.img", 4_000_000_000)
    rig.stack.enter_context(closing(disk))
    hall = rig.start(rig.spec(extra_toml="[recovery]\nrepair_after_s = 5"))
    run = hall.record("--trains", 20)
    run.wait()
    expect.repaired(hall, run)

    disk.cut_power()  # Every use of it fails from now on, while the node's process lives.
    wait_for("its share to be rebuilt", run.verified, 90, every_s=1)
    faults.kill(hall, "storage-1", "storage-2")
    expect.reads_back(hall, run)
