"""Faults with every link as tight as the hall's.

On loopback a train is in its builder within milliseconds. Here each front-end, builder and storage
node has a link of its own, on which a train takes 0.63 s, so a takeover has only its real margin.
"""

from contextlib import ExitStack

import expect
import pytest
from halls import moment, scale_link

from trainline_check.rig import faults

pytestmark = pytest.mark.hall_only


@pytest.fixture
def hall(rig):
    spec = rig.spec(cols=16)
    nodes = spec.nodes("frontend", "builder", "storage")
    hall = rig.start(spec, apart=nodes)
    for node in nodes:
        rig.stack.enter_context(rig.network.capped(node, scale_link(spec)))
    return hall


def receiving_builder(hall):
    """The CPU time of one period does not single out a builder here, as seven are at work."""
    status = hall.cli.status()
    return next(n for n in hall.spec.nodes("builder") if status[n].get("assembling_trains"))


def test_one_fault_after_another_costs_no_train(hall):
    strikes = [
        lambda: None,
        lambda: faults.pause(hall, 3, receiving_builder(hall)),
        lambda: faults.kill(hall, receiving_builder(hall)),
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


def test_one_slow_or_cut_link_after_another_costs_no_train(rig, hall):
    network, tenth = rig.network, scale_link(hall.spec) / 10
    troubles = [
        lambda: network.capped(receiving_builder(hall), tenth),
        lambda: network.cut(None, receiving_builder(hall)),
        lambda: network.cut("frontend-2", receiving_builder(hall)),
        lambda: network.cut(receiving_builder(hall), "storage-2"),
        lambda: network.capped("storage-1", tenth),
        lambda: network.cut("storage-3", None),
    ]
    runs = []
    for trouble in troubles:
        runs.append(run := hall.record(seconds=7))
        run.await_trigger(moment(hall, run, "hit-burst"))
        with trouble():
            run.await_trigger(run.last, plus_s=1)
        run.wait()
        hall.await_up()
    for run in runs:
        expect.reads_back(hall, run)
        expect.complete(run)


def test_a_quarter_of_the_builders_at_a_tenth_of_their_speed_cost_no_train(rig, hall):
    run = hall.record(seconds=30)
    run.await_trigger(moment(hall, run, "hit-burst"))
    with ExitStack() as slowed:
        for builder in hall.spec.nodes("builder")[::4]:
            slowed.enter_context(rig.network.capped(builder, scale_link(hall.spec) / 10))
        run.await_trigger(run.last, plus_s=1)
    run.wait()
    expect.reads_back(hall, run)
    expect.complete(run)
