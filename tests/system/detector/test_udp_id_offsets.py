"""Modules whose train IDs differ are not joined, whatever else goes wrong meanwhile."""

from tagged_detector import FIRST, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def shift_ids(detector, modules, by):
    """From a few triggers on."""
    since = len(detector.sent_at) + 3
    detector.id_of = lambda it, module: FIRST + it + by * (module in modules and it > since)


def test_an_offset_that_begins_while_no_control_node_answers_is_left_out(rig):
    detector = TaggedDetector(rig, 3, buffer_s=12)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, *hall.spec.nodes("control")):
        shift_ids(detector, {0}, 9)
        detector.await_triggers(45)
    detector.id_of = lambda trigger, module: FIRST + trigger
    hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))


def test_an_offset_is_left_out_after_a_restart_while_no_control_node_answers(rig):
    detector = TaggedDetector(rig, 3, buffer_s=12, counters=[4001, 1, 1], has_stamps=False)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    shift_ids(detector, {0}, 20)
    wait_for("a warning", lambda: "out of step with the others" in hall.cli("status").text)
    with faults.paused(hall, *hall.spec.nodes("control")):
        faults.kill(hall, "frontend-0")
        hall.revive("frontend-0")
        detector.await_triggers(40)
    hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))


def test_no_train_mixes_triggers_when_most_modules_ids_leap(rig):
    detector = TaggedDetector(rig, 3, rate_hz=50, buffer_s=12)
    run = detector.start_run()
    detector.await_saved(run)
    shift_ids(detector, {1, 2}, 3)
    detector.await_triggers(100)
    detector.hall.cli("run", "stop").ok()
    triggers = {(train, tags[0][0]) for (train, _), tags in detector.stored(run).items()}
    assert len(triggers) == len(dict(triggers))


def test_a_run_that_begins_after_a_jump_back_has_no_frames_from_before_it(rig):
    detector = TaggedDetector(rig, 2, buffer_s=12)
    detector.await_triggers(45)
    jump = len(detector.sent_at) + 3
    detector.id_of = lambda trigger, module: FIRST + trigger - 40 * (trigger >= jump)
    detector.await_triggers(12)
    stored = detector.stored(detector.start_run("--trains", 10))
    assert min(tags[0][0] for tags in stored.values()) >= jump


def test_frames_from_after_a_jump_back_fill_no_gap_from_before_it(rig):
    detector = TaggedDetector(rig, 3, buffer_s=8)
    run = detector.start_run()
    detector.await_saved(run)
    jump = len(detector.sent_at) + 15
    detector.is_lost = lambda trigger, module: module == 1 and jump - 8 <= trigger < jump
    detector.id_of = lambda trigger, module: FIRST + trigger - 5 * (trigger >= jump)
    wait_for("later trains", lambda: len(detector.sent_at) > jump + 20)
    detector.hall.cli("run", "stop")
    assert not misplaced(detector.stored(run))


def test_ids_that_are_off_by_one_from_the_start_are_left_out_at_a_high_rate(rig):
    def id_of(trigger, module):
        return FIRST + trigger + (module == 0)

    detector = TaggedDetector(rig, 3, 400, 2, id_of=id_of)
    detector.await_triggers(800)
    assert not misplaced(detector.stored(detector.start_run("--trains", 20)))
