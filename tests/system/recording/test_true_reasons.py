"""The ledger, `trace` and `status` give the cause that there really was.

Every test's ledgers are also judged against its faults: see conftest.py.
"""

from dataclasses import replace

import expect
import pytest

from trainline_check.rig import faults
from trainline_check.rig.status_watch import watching
from trainline_check.rig.waiting import wait_for

NO_BUILDER = "the front-end could reach no builder"
SILENT = "the front-end did not answer"


def reasons(run):
    return {row.reason for row in run.history.with_outcome("partial", "lost")}


@pytest.mark.parametrize("ways", ["both", "out", "in"])
def test_a_front_end_that_is_cut_off_blames_no_builder(rig, ways):
    hall = rig.start(rig.spec(noise=True), apart=["frontend-1"])
    cuts = {"out": [("frontend-1", None)], "in": [(None, "frontend-1")]}
    run = hall.record(seconds=7)
    run.await_trigger(run.first, plus_s=1)
    with rig.network.cuts(cuts.get(ways, cuts["out"] + cuts["in"])):
        run.await_trigger(run.first, plus_s=5)
    expect.sound(hall, run)
    assert set() < reasons(run) <= {NO_BUILDER, SILENT}
    for row in run.history.with_outcome("partial")[::4]:
        told = hall.cli("trace", run.run, row.train_id, as_json=False).ok().text
        assert "its builder" not in told and "overload" not in told, told


def test_the_judge_objects_to_a_reason_that_fits_no_fault(rig):
    hall = rig.start()
    run = hall.record(seconds=1)
    run.await_trigger(run.first + 2)
    faults.kill(hall, "frontend-2")
    run.wait()
    assert reasons(run) == {SILENT}
    assert not hall.untrue_reasons()
    last = run.history.ledger[-1]
    for lie in [
        replace(last, reason="its builder did not answer, and no other copy was left"),
        replace(last, reason="too few storage nodes were reachable"),
        replace(last, reason="the hall was down"),
        replace(last, missing_modules=(1,)),
    ]:
        assert hall.untrue_reasons(replace(run.history, ledgers=[[lie]])), lie


def test_trains_that_overflow_while_all_builders_pause_are_not_called_overload(rig):
    hall = rig.start(rig.spec(noise=True))
    run = hall.record(seconds=6)
    run.await_trigger(run.first, plus_s=1)
    faults.pause(hall, 3.2, *hall.spec.nodes("builder"))
    expect.sound(hall, run)
    assert NO_BUILDER in reasons(run)


@pytest.mark.parametrize("role", ["storage", "control"])
def test_builders_that_wait_for_others_are_not_called_stalled(rig, role):
    hall = rig.start()
    run = hall.record(seconds=6)
    run.await_trigger(run.first, plus_s=0.5)
    with watching(hall.cli) as watch, faults.paused(hall, *hall.spec.nodes(role)):
        wait_for(
            f"a builder to say that it waits for {role}",
            lambda: any(node.get("waits_for") == role for node in hall.cli.status().values()),
        )
        watch.note(hall.cli.status())
    assert not watch.blamed(besides=hall.spec.nodes(role))
    expect.flawless(hall, run)
