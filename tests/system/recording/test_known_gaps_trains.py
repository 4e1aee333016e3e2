"""Open bugs that cost trains or results, or give untrue reasons. See docs/known-issues.md."""

from trainline_check.rig.preloads import WrongClock

WITH_PARITY = 3 / 2  # Two modules leave a builder as three pieces.


def summary_of(hall, run):
    hall.cli("run", "wait", run["run"], timeout_s=60)
    return hall.cli("run", "show", run["run"]).one()


def with_little_to_spare(rig, outward=1, **options):
    """The builders can take in little more than the beam, and send `outward` times as much."""
    spec = rig.spec(noise=True, modules=2, builders=3, storage=3)
    hall = rig.start(spec, dark=False, apart=[*spec.nodes("builder"), "frontend-0"], **options)
    for node in spec.nodes("builder"):
        rig.stack.enter_context(rig.network.capped(node, spec.shape.train_bytes / 0.22, outward))
    return hall


def test_one_front_ends_fast_clock_costs_no_whole_train(rig):
    clock = WrongClock(rig.folder, 0)
    hall = with_little_to_spare(rig, WITH_PARITY, wrappers={"frontend-0": clock.wrapper})
    run = hall.record(seconds=12)
    run.await_trigger(run.first + 10)
    clock.step_to(3)
    summary = run.wait(60)
    assert summary["lost"] == summary["partial"] == 0, summary["reasons"]
