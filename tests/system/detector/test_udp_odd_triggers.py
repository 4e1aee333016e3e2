"""A train that has come whole is stored, whatever the triggers before it did."""

from device_halls import trainline
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced, whole

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_at_a_low_rate_a_trigger_that_is_left_out_does_not_cost_the_next(rig):
    detector = TaggedDetector(rig, modules=2, rate_hz=0.4, buffer_s=5)
    run = detector.start_run()
    shot = max(run["first_train"] - FIRST, len(detector.sent_at)) + 2
    detector.frames = lambda trigger: FRAMES if trigger < shot - 1 or trigger == shot else 0

    def verdict():
        return [row for row in detector.ledger(run) if row["train_id"] == FIRST + shot]

    wait_for("a verdict", verdict, 45)
    detector.hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    assert not misplaced(stored)
    assert (FIRST + shot, 0) in stored


def stop_after_a_single_shot(detector):
    run = detector.start_run()
    detector.await_saved(run)
    shot = len(detector.sent_at) + 100
    detector.frames = lambda trigger: FRAMES if trigger == shot else 0
    wait_for("the shot", lambda: len(detector.sent_at) > shot + 8)
    detector.hall.cli("run", "stop").ok()
    return run, shot


def test_a_stop_just_after_a_single_shot_keeps_the_shot(rig):
    detector = TaggedDetector(rig, modules=2, buffer_s=8)
    run, shot = stop_after_a_single_shot(detector)
    stored = detector.stored(run)
    assert not misplaced(stored)
    assert {(FIRST + shot, 0), (FIRST + shot, 1)} <= stored.keys()


def test_a_single_shot_that_nothing_confirms_is_kept_apart(rig):
    detector = TaggedDetector(rig, buffer_s=8)
    run, shot = stop_after_a_single_shot(detector)
    assert (FIRST + shot, 0) not in detector.stored(run)
    fetched = trainline.open_run(detector.hall.folder / f"fetched-{run['run']}")
    pixels = fetched.frames(FIRST + shot, out_of_step=True)[:, 0, 0, :2]
    assert [tuple(it) for it in pixels.tolist()] == whole(shot)


def test_late_triggers_cost_no_train_while_the_control_nodes_are_down(rig):
    """Saved trains then fill the front-end's buffer, and leave none for trains that wait."""
    detector = TaggedDetector(rig, buffer_s=5)
    run = detector.start_run()
    wait_for("a verdict", lambda: detector.ledger(run))
    with faults.paused(detector.hall, *detector.hall.spec.nodes("control")):
        now = len(detector.sent_at)
        detector.pauses |= dict.fromkeys(range(now + 10, now + 100, 10), 0.03)
        wait_for("later trains", lambda: len(detector.sent_at) > now + 100)
    detector.hall.leader()
    detector.hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))
    assert not [row for row in detector.ledger(run) if "not read out" in (row["reason"] or "")]
