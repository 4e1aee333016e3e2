"""Faults of the control nodes change no verdict and no run number."""

import shutil
import time

import expect
import pytest
from halls import MOMENTS, moment

from trainline_check.rig import faults
from trainline_check.rig.network_counters import payload_received
from trainline_check.rig.waiting import sleep_until


@pytest.mark.parametrize("when", MOMENTS)
def test_the_leader_is_killed(rig, when):
    hall = rig.start()
    leader = hall.leader()
    run = hall.record(seconds=8)
    run.await_trigger(moment(hall, run, when), plus_s=0.03)
    faults.kill(hall, leader)
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


def test_a_start_that_is_sent_as_the_leader_pauses_loses_no_train(rig):
    """The first train is chosen before the start commits, so a slow commit uses up the buffers."""
    hall = rig.start()
    for _ in range(2):
        with faults.paused(hall, hall.leader()):
            run = hall.record(seconds=1)
            run.await_trigger(run.last)
        hall.await_up()
        expect.flawless(hall, run)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_each_control_node_fails_in_turn(rig, fault):
    hall = rig.start()
    run = hall.record(seconds=60)
    run.await_trigger(run.first + 10)
    for node in hall.spec.nodes("control"):
        if fault == "kill":
            sleep_until(faults.kill(hall, node) + 3)
            hall.revive(node)
        else:
            faults.pause(hall, 3, node)
            hall.await_up([node])
    hall.cli("run", "stop").ok()
    expect.flawless(hall, run)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("victim", ["control-0", "control-2"])
def test_a_control_node_rejoins_with_a_wrong_disk_and_then_another_can_fail(rig, victim, disk):
    hall = rig.start()
    with faults.paused(hall, victim):
        shutil.copytree(hall.folders[victim], rig.folder / "old-disk")
    hall.await_up()
    before = hall.record(seconds=2)
    before.wait()

    during = hall.record(seconds=10)
    during.await_trigger(during.first + 10)
    faults.kill(hall, victim)
    hall.wipe(victim)
    if disk == "old":
        (rig.folder / "old-disk").rename(hall.folders[victim])
    hall.revive(victim)
    expect.flawless(hall, during)

    faults.kill(hall, "control-1")
    hall.leader()
    for run in (before, during, hall.record(seconds=1)):
        expect.flawless(hall, run)


def test_an_empty_control_node_does_not_outvote_the_one_that_knows(rig):
    """Plain etcd loses an acknowledged write here: the empty and the lagging member elect."""
    hall = rig.start()
    knowing, emptied, lagging = hall.spec.nodes("control")
    faults.kill(hall, lagging)
    hall.leader()
    acknowledged = hall.record(seconds=1)
    expect.flawless(hall, acknowledged)

    faults.kill(hall, knowing, emptied)
    hall.wipe(emptied)
    hall.launch(emptied, lagging)
    deadline = time.time() + 10
    while time.time() < deadline:
        assert hall.cli("run", "start", "--trains", 1).code == 3
    hall.revive(knowing)
    hall.await_up()
    expect.flawless(hall, acknowledged)
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_run_outlives_all_control_nodes_for_20_s(rig, fault):
    hall = rig.start()
    control = hall.spec.nodes("control")
    run = hall.record(seconds=28)
    run.await_trigger(run.first + 10)

    def refuses_until(end):
        reply = hall.cli("run", "start")
        assert reply.code == 3 and "control" in reply.text, reply
        sleep_until(end)

    if fault == "kill":
        refuses_until(faults.kill(hall, *control) + 20)
        hall.revive(*control)
    else:
        with faults.paused(hall, *control) as began:
            refuses_until(began + 20)
        hall.await_up(control)
    expect.flawless(hall, run)
    assert [line["run"] for line in hall.cli("run", "list").lines()] == [1, run.run]


def test_the_cost_of_an_outage_does_not_grow_with_its_length(rig):
    """Every train stays open meanwhile. What a front-end is told must not grow with them."""
    spec = rig.spec(modules=2, frames=1, builders=2, rate_hz=100, trains_per_file=256)
    hall = rig.start(spec, apart=["frontend-0"])
    run = hall.record(seconds=12)
    run.await_trigger(run.first + 10)
    began = faults.kill(hall, *spec.nodes("control"))

    def bytes_per_s(start_s, end_s):
        sleep_until(began + start_s)
        before, since = payload_received(hall.pids["frontend-0"]), time.time()
        sleep_until(began + end_s)
        return (payload_received(hall.pids["frontend-0"]) - before) / (time.time() - since)

    early, late = bytes_per_s(1, 4), bytes_per_s(8, 11)
    assert 0 < late < 2 * early  # By then almost four times as many trains are open.
    hall.revive(*spec.nodes("control"))
    expect.flawless(hall, run)


def test_a_run_that_ends_while_control_is_down_loses_nothing(rig):
    hall = rig.start()
    run = hall.record(seconds=4)
    run.await_trigger(run.first + 10)
    sleep_until(faults.kill(hall, *hall.spec.nodes("control")) + 20)
    hall.revive(*hall.spec.nodes("control"))
    expect.flawless(hall, run)
