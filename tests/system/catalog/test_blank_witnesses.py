"""An empty or absent storage folder proves nothing about what the hall had."""

import time
from dataclasses import replace

import expect
import pytest
from membership.test_membership import edit

from catalog.small_halls import happens
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def start(rig, **changes):
    hall = rig.start(rig.spec(modules=2, builders=2, **changes), dark=False)
    hall.cli("run", "start", "--trains", 1, "--wait").ok()
    return hall


def test_a_node_that_lost_its_disk_is_no_witness_after_a_restart_either(rig):
    hall = start(rig, storage=3)
    run = hall.record()
    run.await_trigger(run.first, plus_s=1)
    hall.kill_everything()
    hall.wipe("storage-1")
    present = [node for node in hall.spec.nodes() if node != "storage-0"]
    hall.launch(*present)
    expect.warning(hall, "Start storage-0, storage-1 with their own folders", timeout_s=60)
    faults.kill(hall, "storage-1")
    hall.launch("storage-1")
    time.sleep(5)  # For the epoch that must not begin.
    expect.warning(hall, "Start storage-0, storage-1 with their own folders", timeout_s=60)
    assert hall.cli("run", "start").code == 3


def test_half_of_the_storage_nodes_do_not_begin_a_new_hall(rig):
    hall = start(rig, storage=4)
    hall.kill_everything()
    replaced = [*hall.spec.nodes("control"), "storage-0", "storage-1"]
    for node in replaced:
        hall.wipe(node)
    hall.launch(*replaced)
    expect.warning(hall, "not served until 3 of the 4 storage nodes", timeout_s=60)
    hall.launch("storage-2", "storage-3")
    expect.warning(hall, "recover --without storage-0,storage-1`", timeout_s=60)
    hall.cli("recover", "--without", "storage-0,storage-1", "--yes").ok()
    assert [line["run"] for line in hall.cli("run", "list").lines()] == [1]


def test_a_run_without_redundancy_waits_for_every_node_though_the_hall_now_has_it(rig):
    hall = start(rig, storage=3, hall_keys={"redundancy": False})
    run = hall.record()
    run.await_trigger(run.first, plus_s=1)
    hall.kill_everything()
    replace(hall.spec, hall_keys={}).write(hall.cli.config, rig.base_port)
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-0"))
    expect.warning(hall, "not served until 3 of the 3", "Start storage-0 with", timeout_s=60)


@pytest.mark.parametrize("has_run", [False, True])
def test_an_added_node_has_lost_its_folder_only_if_it_has_ever_run(rig, has_run):
    hall = start(rig, storage=3)
    edit(rig, hall, storage=4)
    hall.cli("reload").ok()
    if has_run:
        hall.revive("storage-3")
    hall.cli("run", "start", "--trains", 5, "--wait").ok()
    hall.kill_everything()
    if has_run:
        hall.wipe("storage-3")
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-0"))
    if has_run:
        expect.warning(hall, "Start storage-0, storage-3 with their own folders", timeout_s=60)
        assert not happens(lambda: hall.cli("run", "list").code == 0, 5)
    else:
        wait_for("the catalog", lambda: hall.cli("run", "list").code == 0, 60)
        assert [line["run"] for line in hall.cli("run", "list").lines()] == [1, 2]
