"""Open bugs of control nodes that hear only part of the hall."""

import itertools

import pytest


@pytest.mark.xfail(reason="control nodes that hear half of storage and a front-end have no doubt")
def test_a_cut_through_the_middle_of_storage_costs_no_stored_train(rig):
    spec = rig.spec(modules=2, builders=2, storage=4)
    hall = rig.start(spec, apart=spec.nodes(), dark=False)
    inside = {*spec.nodes("control"), "frontend-0", "storage-0", "storage-1"}
    run = hall.record(seconds=13)
    with rig.network.cuts(itertools.product(inside, set(spec.nodes()) - inside)):
        run.await_trigger(run.last)
    assert run.wait()["lost"] == 0
