"""Parked pieces are sealed where they lie, and gathered after the run has finished."""

import time
from dataclasses import replace
from itertools import permutations

import expect
from membership.test_maintenance import await_trains

from storage.test_survival import light
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in


def test_a_run_finishes_and_is_fetched_before_its_parked_pieces_are_gathered(rig):
    spec = light(rig, noise=True)
    storage = spec.nodes("storage")
    keys = {"storage_memory_gb": 4 * spec.shape.fragment_bytes / 1e9}
    hall = rig.start(replace(spec, hall_keys=keys), dark=False, apart=storage)
    with rig.network.cuts(permutations(storage, 2)):
        await_trains(run := hall.record(), 15)
        for node in storage:
            with faults.paused(hall, node):
                time.sleep(0.6)
            await_trains(run, 10)
        hall.cli("run", "stop").ok()
        expect.reads_back(hall, run)
        assert paths_in(hall.folder, f"data/*/runs/r{run.run:04}/module*.sealed")
        hall.cli("verify", run.run).ok()
    expect.repaired(hall, run)
    expect.at_rest(hall)
    expect.stored_pixels_right(hall, run)
    expect.reads_back(hall, run)
