"""Nodes that restart while all control nodes are down rejoin the running run."""

import time
from dataclasses import replace

import expect
import pytest

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until


def record_without_control(hall, seconds):
    """Returns the run, and the time at which the control nodes died, a second into it."""
    run = hall.record(seconds=seconds)
    run.await_trigger(run.first + 10)
    return run, faults.kill(hall, *hall.spec.nodes("control"))


def restart(hall, *nodes):
    """Returns the times at which the nodes died and were started again."""
    died = faults.kill(hall, *nodes)
    sleep_until(died + 0.25)
    hall.launch(*nodes)
    return died, time.time()


def complete_apart_from(run, began, ended):
    spared = run.triggered_between(began, ended)
    expect.complete(run, {row.train_id for row in run.history.ledger} - set(spared))


@pytest.mark.parametrize("source", ["udp", "replay"])
def test_a_frontend_restarts(rig, source):
    spec = rig.spec(modules=2, frames=4, rows=64, cols=256)
    hall = rig.start(rig.with_udp(spec) if source == "udp" else spec, dark=False)
    if source == "udp":
        rig.emulate(hall)
    hall.take_dark()
    run, began = record_without_control(hall, 14)
    sleep_until(began + 2)
    died, started = restart(hall, "frontend-1")
    hall.await_up(["frontend-1"], timeout_s=8)
    sleep_until(began + 12)
    hall.revive(*hall.spec.nodes("control"))
    expect.sound(hall, run)
    complete_apart_from(run, died - 0.5, started + 1.5)


def test_every_node_restarts_in_turn(rig):
    """In the end no process is left that had the catalog from a control node."""
    hall = rig.start(replace(rig.spec(modules=2), builders=2, storage=3))
    run, _ = record_without_control(hall, 16)
    for node in hall.spec.nodes("storage"):
        sleep_until(restart(hall, node)[1] + 1.5)
    sleep_until(restart(hall, *hall.spec.nodes("builder"))[1] + 3)
    died, started = restart(hall, *hall.spec.nodes("frontend"))
    run.await_trigger(run.last)
    hall.revive(*hall.spec.nodes("control"))
    expect.reads_back(hall, run)
    complete_apart_from(run, died - 0.5, started + 1.5)
    expect.repaired(hall, run)
