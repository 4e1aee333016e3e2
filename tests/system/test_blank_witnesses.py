"""An empty or absent storage folder proves nothing about what the hall had."""

import time
from dataclasses import replace

import expect

from trainline_check.rig import faults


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
    hall.revive(*present)
    expect.warning(hall, f"run {run.run} stays open", timeout_s=60)
    faults.kill(hall, "storage-1")
    hall.revive("storage-1")
    time.sleep(5)  # For the verdicts that must not come.
    expect.warning(hall, f"run {run.run} stays open", "storage-1", timeout_s=60)


def test_half_of_the_storage_nodes_do_not_begin_a_new_hall(rig):
    hall = start(rig, storage=4)
    hall.kill_everything()
    replaced = [*hall.spec.nodes("control"), "storage-0", "storage-1"]
    for node in replaced:
        hall.wipe(node)
    hall.launch(*replaced)
    expect.warning(hall, "not served until 3 of the 4 storage nodes", timeout_s=60)
    hall.launch("storage-2", "storage-3")
    expect.warning(hall, "too few storage nodes agree", timeout_s=60)
    hall.cli("recover").ok()
    assert [line["run"] for line in hall.cli("run", "list").lines()] == [1]


def test_a_run_without_redundancy_waits_for_every_node_though_the_hall_now_has_it(rig):
    hall = start(rig, storage=3, hall_keys={"redundancy": False})
    run = hall.record()
    run.await_trigger(run.first, plus_s=1)
    hall.kill_everything()
    replace(hall.spec, hall_keys={}).write(hall.cli.config, rig.base_port)
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-0"))
    expect.warning(hall, f"run {run.run} stays open", "storage-0", timeout_s=60)
