"""A kill or pause of either end of a link costs the same through shared memory as over TCP.

`--profile small-tcp` runs all other tests over TCP.
"""

import expect
import pytest
from halls import need_privileges

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until

# Fragments of several messages each, so that a fault finds some of them lent.
SIZES = {"modules": 2, "frames": 20, "rows": 256, "cols": 256, "builders": 3, "storage": 3}


on_both_transports = pytest.mark.parametrize("shares", [True, False], ids=["shared", "tcp"])


def shared_hall(rig, shares=True, **options):
    need_privileges()  # Some systems let only root read another process's memory.
    return rig.start(rig.spec(noise=True, hall_keys={"shared_memory": shares}, **SIZES), **options)


def shared_bytes(hall, role):
    status = hall.cli.status()
    return {node: status[node]["shared_memory_bytes"] for node in hall.spec.nodes(role)}


def test_frames_go_through_shared_memory_only_within_a_host(rig):
    hall = shared_hall(rig, apart=["storage-2"])
    expect.flawless(hall, hall.record("--trains", 20))
    recorded = 20 * hall.spec.shape.train_bytes
    assert sum(shared_bytes(hall, "builder").values()) > 0.8 * recorded
    storage = shared_bytes(hall, "storage")
    assert storage.pop("storage-2") == 0
    assert min(storage.values()) > 0.4 * recorded


@on_both_transports
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_builder_and_then_a_storage_node_fail_and_no_train_is_lost(rig, fault, shares):
    hall = shared_hall(rig, shares)
    run = hall.record(seconds=8)
    for train, choose in ((5, faults.working_builder), (40, lambda _: "storage-1")):
        run.await_trigger(run.first + train, plus_s=0.01)
        victim = choose(hall)
        if fault == "pause":
            faults.pause(hall, 3, victim)
        else:
            sleep_until(faults.kill(hall, victim) + 1)
            hall.revive(victim)
    expect.survives(hall, run)


@on_both_transports
def test_a_front_end_pauses_and_dies_while_it_sends_and_that_costs_only_its_module(rig, shares):
    hall = shared_hall(rig, shares)
    run = hall.record(seconds=5)
    run.await_trigger(run.first + 5, plus_s=0.005)
    faults.pause(hall, 1, "frontend-1")
    run.await_trigger(run.first + 35, plus_s=0.005)
    died_at = faults.kill(hall, "frontend-1")
    expect.sound(hall, run)
    expect.complete(run, run.triggered_between(0, died_at - 1))
    spoiled = run.history.with_outcome("partial", "lost")
    assert {(row.outcome, row.missing_modules) for row in spoiled} == {("partial", (1,))}
