"""Verdicts, results and tunings, while the control nodes hear only part of the hall."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_tuning_that_cannot_reach_the_builders_is_refused_and_costs_no_hit(rig):
    spec = rig.spec(modules=1, builders=2)
    hall = rig.start(spec, apart=spec.nodes())
    hall.state_thresholds()
    before = hall.cli("tune").one()
    run = hall.cli("run", "start", "--keep", "hits").one()["run"]
    others = spec.nodes("builder", "frontend", "storage")
    with rig.network.cuts(itertools.product(others, spec.nodes("control"))):
        time.sleep(4)
        reply = hall.cli("tune", "--hit", 0)
        assert reply.code == 3 and "builders of the run are out of reach" in reply.err, reply
    assert hall.cli("tune").one() == before
    wait_for("a change to be accepted", lambda: hall.cli("tune", "--hit", 0).code == 0)
    hall.cli("run", "stop").ok()
    assert hall.cli("run", "wait", run, timeout_s=120).one()["filtered_by_older_tuning"] == 0


def test_one_control_node_that_hears_no_builder_keeps_no_tuning_from_being_made(rig):
    spec = rig.spec(modules=1, builders=2)
    hall = rig.start(spec, apart=spec.nodes())
    hall.cli("run", "start").ok()
    with rig.network.cuts(itertools.product(spec.nodes("builder", "frontend"), ["control-2"])):
        time.sleep(2)
        for hit in range(12):  # A client follows any one of the three.
            hall.cli("tune", "--hit", hit).ok()


def test_a_node_that_keeps_crashing_holds_up_no_verdict(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    run = hall.record(seconds=3)
    faults.kill(hall, "frontend-0")

    def crash_again_and_look():
        hall.revive("frontend-0")
        faults.kill(hall, "frontend-0")
        return hall.cli("run", "show", run.run).one()["state"] == "finished"

    wait_for("the run to finish", crash_again_and_look, every_s=1)


def test_a_tuning_just_before_a_cut_costs_none_of_its_hits(rig):
    spec = rig.spec(modules=1, builders=2)
    hall = rig.start(spec, apart=spec.nodes())
    hall.state_thresholds()
    run = hall.record("--keep", "hits", seconds=8)
    run.await_trigger(run.first + 5)
    others = hall.spec.nodes("frontend", "builder", "storage")
    pairs = itertools.product(spec.nodes("control"), others)
    with ThreadPoolExecutor() as pool, rig.network.cuts(pairs):
        pool.submit(hall.cli, "tune", "--hit", 0)
        time.sleep(5)
    assert run.wait(60)["filtered_by_older_tuning"] == 0
    first = hall.cli("tune").one()["from_train"]
    in_the_cut = [row for row in run.history.ledger if first <= row.train_id < first + 20]
    assert {row.frames for row in in_the_cut} == {spec.shape.frames}
