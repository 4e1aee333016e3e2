"""A cut that hides a builder and its storage nodes looks like the death of their machine."""

import itertools
from contextlib import ExitStack

from catalog.small_halls import HIGH, LOW, tiny
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def store_beyond_a_cut(rig, cut):
    """Returns the hall, the run, and a train that the builder held when the cut came."""
    spec = tiny(rig, storage=4, trains_per_file=256)
    hall = rig.start(spec, dark=False, apart=spec.nodes())
    beyond = ["builder-0", *HIGH]
    pairs = itertools.permutations(spec.nodes(), 2)
    across = {it for it in pairs if (it[0] in beyond) != (it[1] in beyond)}
    first = {("builder-0", node) for node in LOW}
    run = hall.record(seconds=6)
    run.await_trigger(run.first + 5)
    cut.enter_context(rig.network.cuts(first))
    with faults.paused(hall, *HIGH) as since:  # So that the builder holds some trains.
        held = max(run.triggered_between(0, since)) + 7
        run.await_trigger(held + 3)
        cut.enter_context(rig.network.cuts(across - first))
    return hall, run, held


def await_verdict(hall, run, train):
    def verdict():
        rows = hall.cli("ledger", run.run).lines()
        return next((it for it in rows if it["train_id"] == train), None)

    return wait_for("a verdict", verdict, 90)


def test_a_train_that_is_stored_beyond_a_cut_stays_lost_and_its_pieces_are_named_and_kept(rig):
    with ExitStack() as cut:
        hall, run, held = store_beyond_a_cut(rig, cut)
        lost = await_verdict(hall, run, held)
    assert lost["outcome"] == "lost" and set(HIGH) <= set(lost["maybe_more_on"])
    run.wait()
    assert lost in hall.cli("ledger", run.run).lines()
    wait_for("its pieces", lambda: any(hall.cli.status()[it].get("unlisted") for it in HIGH))
