"""A train that has come whole is stored, whatever the triggers before it did."""

from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_at_a_low_rate_a_trigger_that_is_left_out_does_not_cost_the_next(rig):
    detector = TaggedDetector(rig, rate_hz=0.4, buffer_s=5)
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
