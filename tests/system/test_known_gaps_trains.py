"""Open bugs that cost trains or results, or give untrue reasons. See the README's known issues."""

import itertools

from test_known_requests import known, start_apart

from trainline_check.rig.preloads import WrongClock


def summary_of(hall, run):
    hall.cli("run", "wait", run["run"], timeout_s=60)
    return hall.cli("run", "show", run["run"]).one()


@known("a run's first train is fixed before any front-end has heard of the run")
def test_a_start_that_is_slow_to_arrive_costs_no_train(rig):
    hall = start_apart(rig, dark=False)
    others = hall.spec.nodes("frontend", "builder", "storage")
    with rig.network.cuts(itertools.product(hall.spec.nodes("control"), others)):
        run = hall.record(seconds=5)
        run.await_trigger(run.first, plus_s=4)
    summary = run.wait(60)
    assert summary["lost"] == 0, summary["reasons"]


def with_little_to_spare(rig, **options):
    """The builders' links carry little more than the beam."""
    spec = rig.spec(noise=True, modules=2, builders=3, storage=3)
    hall = rig.start(spec, dark=False, apart=[*spec.nodes("builder"), "frontend-0"], **options)
    for node in spec.nodes("builder"):
        rig.stack.enter_context(rig.network.capped(node, spec.shape.train_bytes / 0.22))
    return hall


@known("builders spend their links on trains that only one front-end has yet")
def test_one_front_ends_fast_clock_costs_no_whole_train(rig):
    clock = WrongClock(rig.folder, 0)
    hall = with_little_to_spare(rig, wrappers={"frontend-0": clock.wrapper})
    run = hall.record(seconds=12)
    run.await_trigger(run.first + 10)
    clock.step_to(3)
    summary = run.wait(60)
    assert summary["lost"] == 0, summary["reasons"]


@known("builders wait for the slow module, and have no time to catch up")
def test_one_front_ends_slow_link_costs_no_whole_train(rig):
    hall = with_little_to_spare(rig)
    run = hall.record(seconds=12)
    with rig.network.capped("frontend-0", hall.spec.shape.train_bytes * 2):
        summary = run.wait(60)
    assert summary["lost"] == 0, summary["reasons"]
