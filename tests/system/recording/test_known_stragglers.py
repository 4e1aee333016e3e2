"""Open bugs of one front-end that is out of step. See docs/known-issues.md."""

from dataclasses import replace

from trainline_check.rig.preloads import WrongClock


def with_one_builder(rig, trains, **changes):
    """Its memory has room for so many raw trains."""
    spec = rig.spec(noise=True, modules=4, frames=32, builders=1, **changes)
    return replace(spec, hall_keys={"builder_memory_gb": trains * spec.shape.train_bytes / 1e9})


def lost_of(hall, trains):
    run = hall.record_when_ready("--trains", trains)
    run.wait()
    return len(run.history.with_outcome("lost"))


def test_a_fast_clock_costs_no_whole_train(rig):
    clock = WrongClock(rig.folder, 3.4)
    hall = rig.start(with_one_builder(rig, 15), wrappers={"frontend-0": clock.wrapper}, dark=False)
    assert lost_of(hall, 100) == 0
