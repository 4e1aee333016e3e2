"""A run whose end and freeing were forgotten is still archived whole."""

import subprocess

import archives
import pytest

from catalog.test_unwritable_catalog_copy import forgotten
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


def saved(hall):
    return {row["train_id"] for row in hall.cli("ledger", 1).lines() if row["outcome"] != "lost"}


@pytest.mark.parametrize("changes", [{}, {"trains_per_file": 1024}], ids=["short", "growing"])
def test_freeing_loses_no_train_if_the_control_nodes_then_lose_their_disks(rig, changes):
    hall, _ = archives.start(rig, **changes)
    hall.cli("run", "start").ok()
    with forgotten(hall):
        before = len(saved(hall))
        wait_for("more trains", lambda: len(saved(hall)) > before + 20)
        assert hall.cli("run", "stop").code == 4
        archives.await_archived(hall, 1)
        told = saved(hall)
        archives.shrink_disks(hall)
        wait_for("the order to free", lambda: listed(hall, 1)["freed_trains"])
        for node in hall.spec.nodes("storage"):
            subprocess.run(["mount", "-o", "remount,size=2G", hall.folders[node]], check=True)
    hall.cli("run", "stop")  # Unless the outage has ended it.
    hall.cli("run", "wait", 1, timeout_s=120).ok()
    assert told <= saved(hall)
    archives.free(hall, 1)
    wait_for("the run to be whole", lambda: hall.cli("verify", 1).code == 0, 60)
    report = hall.cli("verify", 1).one()
    assert report["trains"] == len(saved(hall))
    assert report["freed_trains"] >= len(told)
