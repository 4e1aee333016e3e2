"""Open bugs of one front-end that is out of step. See the README's known issues."""

from dataclasses import replace

from test_known_requests import known

from trainline_check.rig.preloads import WrongClock


def with_one_builder(rig, trains, **changes):
    """Its memory has room for so many raw trains."""
    spec = rig.spec(noise=True, modules=4, frames=32, builders=1, **changes)
    return replace(spec, hall_keys={"builder_memory_gb": trains * spec.shape.train_bytes / 1e9})


def lost_of(hall, trains):
    run = hall.record_when_ready("--trains", trains)
    run.wait()
    return len(run.history.with_outcome("lost"))


@known("trains that are offered early fill the builder's memory")
def test_a_fast_clock_costs_no_whole_train(rig):
    clock = WrongClock(rig.folder, 3.4)
    hall = rig.start(with_one_builder(rig, 15), wrappers={"frontend-0": clock.wrapper}, dark=False)
    assert lost_of(hall, 100) == 0


@known("a builder with room for one train does not see that a single module holds it up")
def test_a_slow_link_costs_no_whole_train_where_builders_hold_one(rig):
    hall = rig.start(with_one_builder(rig, 2.5, rate_hz=3), apart=["frontend-1"], dark=False)
    with rig.network.capped("frontend-1", hall.spec.shape.fragment_bytes):
        assert lost_of(hall, 20) == 0
