"""A node that is silent for long enough is taken for dead. That must cost no stored byte."""

import time

import expect
from membership.test_maintenance import await_trains

from storage.test_known_salvage import impatient
from storage.test_salvage import crash_before_parity
from trainline_check.rig.waiting import wait_for


def test_a_very_late_nodes_pieces_are_named_and_kept(rig):
    run = crash_before_parity(hall := rig.start(impatient(rig), dark=False))
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-1"))
    run.finishes_by(time.time() + 30)
    hall.revive("storage-1")
    run.wait()
    lacking = [it for it in hall.cli("ledger", run.run).lines() if it["outcome"] != "complete"]
    assert lacking and all("storage-1" in it["maybe_more_on"] for it in lacking)
    expect.warning(hall, "storage-1", f"run {run.run} does not list as saved")


def test_a_node_behind_a_queue_of_seconds_costs_no_train_and_is_dialled_again(rig):
    hall = rig.start(rig.spec(rows=128), apart=["storage-1"])
    await_trains(run := hall.record())
    with rig.network.capped("storage-1", 30_000):
        time.sleep(10)
    hall.await_up()
    hall.cli("run", "stop").ok()
    expect.survives(hall, run)


def test_a_node_has_lag_only_while_its_link_has_a_queue(rig):
    hall = rig.start(rig.spec(rows=128), dark=False, apart=["storage-1"])
    await_trains(hall.record())
    assert hall.cli.status()["storage-1"]["lag_s"] == 0
    with rig.network.capped("storage-1", 400_000):
        wait_for("its lag", lambda: hall.cli.status()["storage-1"]["lag_s"] > 0.1)
