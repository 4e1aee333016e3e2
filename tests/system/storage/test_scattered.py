"""Parked pieces are sealed where they lie, and gathered after the run has finished."""

import time
from dataclasses import replace
from itertools import permutations

import expect
import pytest
from membership.test_maintenance import await_trains

from storage.test_survival import light
from trainline_check.judge.files import judge_files
from trainline_check.judge.run import judge_run
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for


def stuck_node(hall):
    stuck = [it for it in expect.warnings(hall) if "cannot complete its share" in it]
    return next((it.partition(":")[0] for it in stuck if it.startswith("storage")), None)


@pytest.mark.parametrize("down", [0, 1])
def test_fetch_does_not_wait_for_parked_pieces_to_be_gathered_but_run_wait_does(rig, down):
    spec = light(rig, noise=True)
    if down:  # The dead node must have no range that is gathered already, and so keeps its files.
        spec = replace(spec, trains_per_file=1024)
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
        wait_for("its end", lambda: hall.cli("run", "show", run.run).one()["state"] == "finished")
        assert paths_in(hall.folder, f"data/*/runs/r{run.run:04}/module*.sealed")
        early = run.fetch(rig.folder / "early")
        hall.cli("verify", run.run).ok()
        down = [wait_for("a node that cannot gather", lambda: stuck_node(hall), 90)] if down else []
        faults.kill(hall, *down)
    run.wait()
    assert not judge_files(run.history, hall.stored_files(run.run, down))[1]
    expect.stored_pixels_right(hall, run, down)
    assert not judge_run(run.history, hall.truth, early).violations
    expect.repaired(hall, run, down)
    expect.at_rest(hall)
    expect.reads_back(hall, run)
