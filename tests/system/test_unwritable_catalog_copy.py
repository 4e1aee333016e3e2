"""Storage nodes that can store frames, but not their copy of the catalog."""

import archives
import pytest
import test_merged_runs as merges
from test_merged_runs import saved
from test_one_catalog import CONTROL

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("changes", [{}, {"trains_per_file": 1024}], ids=["short", "growing"])
def test_freeing_loses_no_train_if_the_control_nodes_then_lose_their_disks(rig, changes):
    hall, _ = archives.start(rig, **changes)
    hall.cli("run", "start").ok()
    blocks = []
    for node in hall.spec.nodes("storage"):
        (copy,) = hall.folders[node].glob("catalog-" + "?" * 16)
        blocks.append(copy.with_suffix(".part"))
        blocks[-1].mkdir()
        with copy.open("ab") as file:
            file.write(b"\0")
    before = len(saved(hall))
    wait_for("more trains", lambda: len(saved(hall)) > before + 20)
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", 1).ok()
    told = saved(hall)
    merges.free(hall)
    hall.kill_everything()
    for block in blocks:
        block.rmdir()
    for node in CONTROL:
        hall.wipe(node)
    hall.revive(*hall.spec.nodes())
    wait_for("the run", lambda: hall.cli("run", "show", 1).code == 0, 90)
    hall.cli("run", "stop")  # Unless the outage has ended it.
    hall.cli("run", "wait", 1, timeout_s=120).ok()
    assert told <= saved(hall)
    wait_for("the archive", lambda: listed(hall, 1)["archived"], 90)
    merges.is_whole(hall)
    report = hall.cli("verify", 1).one()
    assert report["trains"] == len(saved(hall))
    assert report["freed_trains"] >= len(told)
