"""Slow disks and little memory cost no more than they must."""

import subprocess
from dataclasses import replace

import expect
from catalog.small_halls import happens
from membership.test_maintenance import await_trains

from storage.test_known_storage import TRIALS
from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import wait_for


def test_overloaded_disks_spend_their_time_on_trains_that_are_saved(rig):
    spec = rig.spec(noise=True, modules=2, builders=2, storage=3, trains_per_file=256)
    disks, nodes = SlowDisks(rig.folder), spec.nodes("storage")
    hall = rig.start(spec, dark=False, wrappers={node: disks.wrapper(node) for node in nodes})
    trains_per_s = spec.rate_hz / 1.5
    for node in nodes:
        rig.stack.enter_context(disks.capped(node, trains_per_s * spec.shape.fragment_bytes))
    run = hall.record_when_ready("--trains", 80)
    run.await_trigger(run.first)
    assert happens(lambda: len(run.history.heard()) == 80, 80 / trains_per_s / 0.65)
    run.wait()
    expect.complete(run)


def test_a_dead_front_end_costs_no_whole_train_if_the_builders_have_little_memory(rig):
    spec = rig.spec(noise=True, modules=2, builders=2, storage=3, buffer_s=3)
    keys = {"builder_memory_gb": 4 * spec.shape.train_bytes / 1e9}
    hall = rig.start(replace(spec, hall_keys=keys), dark=False)
    faults.kill(hall, "frontend-1")
    summary = hall.record_when_ready("--trains", 100).wait()
    assert summary["lost"] == 0, summary["reasons"]


def test_a_paused_builder_does_not_hold_all_of_a_storage_nodes_memory(rig):
    spec = rig.spec(noise=True, modules=2, builders=3, storage=3, rate_hz=5)
    keys = {"storage_memory_gb": 1.2 * spec.shape.fragment_bytes / 1e9}
    hall = rig.start(replace(spec, hall_keys=keys), dark=False, apart=["builder-1"])
    run = hall.record_when_ready()

    def is_sending():
        argv = [*rig.network.prefix("builder-1"), "ss", "-Htn"]
        rows = subprocess.check_output(argv, text=True).splitlines()
        return any(int(row.split()[2]) > 20_000 for row in rows)

    for _ in range(TRIALS):
        with rig.network.capped("builder-1", 5 * spec.shape.train_bytes):
            await_trains(run, 5)
            wait_for("pieces on their way", is_sending, every_s=0.005)
            with faults.paused(hall, "builder-1"):
                await_trains(run, 15)
        assert max(row.latency_s for row in run.history.heard().values()) < 4
