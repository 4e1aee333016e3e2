"""Open bugs of writing nodes off. See docs/known-issues.md."""

import pytest
from storage.test_survival import recorded

from disks.test_shared_disks import start_on
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="its disks put the written-off copy back", raises=AssertionError)
def test_a_written_off_node_with_disks_serves_again_with_an_empty_folder(rig):
    hall = start_on(rig, "abc")
    recorded(hall)
    wait_for("the copies", lambda: len(list(hall.folder.glob("?/storage-1/catalog-*"))) >= 3)
    faults.kill(hall, "storage-1")
    write_off = ("recover", "--without", "storage-1", "--yes")
    wait_for("the write-off", lambda: hall.cli(*write_off).code == 0)
    hall.wipe("storage-1")
    hall.launch("storage-1")

    def settled():
        node = hall.cli.status()["storage-1"]
        return node if node["state"] == "up" or node.get("written_off") else None

    assert not wait_for("the node to start", settled)["written_off"]
