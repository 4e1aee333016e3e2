"""Open bugs of front-ends that pause. See docs/known-issues.md."""

from storage.test_known_survival import known, require

from trainline_check.rig import faults


@known("a fragment leaves the buffer before it has had the time to enter its builder")
def test_a_pause_of_less_than_the_buffer_costs_no_frames_that_do_not_pack(rig):
    """The builders' links carry over twice the data rate, and a train needs 2 s to enter one."""
    spec = rig.spec(noise=True, modules=2, frames=128, builders=8, rate_hz=1, buffer_s=10)
    hall = rig.start(spec, dark=False, apart=spec.nodes("builder"))
    for node in spec.nodes("builder"):
        rig.stack.enter_context(rig.network.capped(node, spec.shape.train_bytes / 2))
    run = hall.record_when_ready("--trains", 14)
    run.await_trigger(run.first + 2, plus_s=-0.1)
    faults.pause(hall, 9.8, "frontend-0")
    summary = run.wait()
    require(summary["complete"] == 14, summary["reasons"])
