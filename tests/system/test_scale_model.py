"""Faults with every link as tight as the hall's.

On loopback a train is in its builder within milliseconds. Here each front-end, builder and storage
node has a link of its own, on which a train takes 0.63 s, so a takeover has only its real margin.
"""

import expect
import pytest
from halls import moment, scale_link

from trainline_check.rig import faults

pytestmark = pytest.mark.hall_only


def test_one_fault_after_another_costs_no_train(rig):
    spec = rig.spec(cols=16)
    nodes = spec.nodes("frontend", "builder", "storage")
    hall = rig.start(spec, apart=nodes)
    for node in nodes:
        rig.stack.enter_context(rig.network.capped(node, scale_link(spec)))

    # The CPU time of one period does not single out a builder here, as seven are at work.
    def receiving_builder():
        status = hall.cli.status()
        return next(n for n in spec.nodes("builder") if status[n].get("assembling_trains"))

    strikes = [
        lambda: None,
        lambda: faults.pause(hall, 3, receiving_builder()),
        lambda: faults.kill(hall, receiving_builder()),
        lambda: faults.pause(hall, 3, "storage-1"),
        lambda: faults.kill(hall, "storage-2"),
    ]
    runs = []
    for strike in strikes:
        runs.append(run := hall.record(seconds=7))
        run.await_trigger(moment(hall, run, "hit-burst"))
        strike()
        run.wait()
    for run in runs:
        expect.reads_back(hall, run)
        expect.complete(run)
    expect.saved_within(runs[1], 2.5)
