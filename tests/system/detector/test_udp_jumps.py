"""A jump of the train IDs ends the run or costs only the IDs in between, whoever is away."""

import science
from tagged_detector import FIRST, TaggedDetector, misplaced, whole

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def jump(detector, by, lead=3):
    """Returns the first trigger that has the new IDs."""
    since = len(detector.sent_at) + lead
    detector.id_of = lambda trigger, module: FIRST + trigger + by * (trigger >= since)
    return since


def await_trigger(detector, trigger):
    wait_for("triggers", lambda: len(detector.sent_at) > trigger)


def expect_end_before(detector, run, since):
    def cause():
        return detector.hall.cli("run", "show", run["run"]).one()["end_cause"]

    wait_for("the run to end by its IDs", lambda: cause() == "train_ids_jumped")
    stored = detector.stored(run)
    assert not misplaced(stored)
    assert max(train for train, _ in stored) < FIRST + since


def test_a_jump_back_ends_the_run_though_the_next_trigger_is_late(rig):
    detector = TaggedDetector(rig, 2)
    run = detector.start_run()
    detector.await_saved(run)
    since = jump(detector, -50, lead=10)
    detector.pauses[since + 1] = detector.period_s
    expect_end_before(detector, run, since)


def test_a_jump_back_ends_the_run_though_the_only_front_end_was_down(rig):
    detector = TaggedDetector(rig, buffer_s=30)
    hall, run = detector.hall, detector.start_run()
    wait_for("trains", lambda: len(detector.ledger(run)) > 20)
    hall.cli("down", "frontend-0").ok()
    detector.is_on = False
    hall.revive("frontend-0")
    since = len(detector.sent_at)
    jump(detector, run["first_train"] - FIRST - since, lead=0)
    detector.is_on = True
    expect_end_before(detector, run, since)


def test_a_jump_back_ends_the_run_though_the_front_end_reads_it_before_it_knows_the_run(rig):
    detector = TaggedDetector(rig, buffer_s=30)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    others = [node for node in hall.spec.nodes() if node != "frontend-0"]
    with faults.paused(hall, *others):
        faults.kill(hall, "frontend-0")
        since = jump(detector, -5)
        await_trigger(detector, since + 10)
        hall.launch("frontend-0")
        detector.await_triggers(20)
    expect_end_before(detector, run, since)


def test_a_module_that_has_not_seen_a_jump_back_does_not_keep_the_run_going(rig):
    detector = TaggedDetector(rig, 2, is_lost=lambda _, module: module == 1, is_understood=False)
    hall, run = detector.hall, detector.start_run()
    wait_for("trains", lambda: len(detector.ledger(run)) > 20)
    with faults.paused(hall, *hall.spec.nodes("control")):
        since = jump(detector, -12)
        detector.is_lost = lambda trigger, module: module == 1 and trigger < since + 3
        await_trigger(detector, since + 30)
    expect_end_before(detector, run, since)


def test_trains_after_a_jump_ahead_have_their_times_though_the_coordinator_pauses(rig):
    detector = TaggedDetector(rig, 2)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, hall.leader()):
        since = jump(detector, 18)
        await_trigger(detector, since + 30)
    hall.leader()
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", run["run"]).ok()
    times = {row["train_id"] - FIRST - 18: row["triggered_at"] for row in detector.ledger(run)}
    # The sender itself may be late.
    assert max(times[it] - detector.sent_at[it] for it in range(since, since + 5)) < 0.9


def test_a_jump_ahead_costs_no_train_that_came_though_the_buffer_lasts_for_only_one(rig):
    detector = TaggedDetector(rig, rate_hz=0.4, buffer_s=4)
    run = detector.start_run()
    detector.await_saved(run)
    since = jump(detector, 5, lead=1)
    await_trigger(detector, since + 2)
    detector.hall.cli("run", "stop").ok()
    assert {(FIRST + since + 5, 0), (FIRST + since + 6, 0)} <= detector.stored(run).keys()


def test_a_tuning_after_a_jump_back_leaves_the_earlier_trains_alone(rig):
    detector = TaggedDetector(rig, buffer_s=60)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)

    def shown():
        return hall.cli("run", "show", run["run"]).one()

    with faults.paused(hall, *hall.spec.nodes("builder")):
        jump(detector, -1000, lead=20)
        wait_for("the run to end", lambda: shown()["end_cause"] == "train_ids_jumped")
        hall.cli("tune", "--hit", 50)
    hall.cli("run", "wait", run["run"]).ok()
    hall.cli("fetch", run["run"], folder := rig.folder / "fetched").ok()
    assert 50 not in science.result(science.RunDirectory(folder), "hitPercent")
    assert hall.cli("tune").one()["hit_percent"] == 50


def test_skipped_ids_cost_no_later_train_while_the_control_nodes_are_away(rig):
    detector = TaggedDetector(rig, 2, buffer_s=8)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, *hall.spec.nodes("control")):
        since = jump(detector, 300, lead=10)
        await_trigger(detector, since + 110)
    last = FIRST + 320 + since
    wait_for("the new IDs", lambda: any(it["train_id"] >= last for it in detector.ledger(run)))
    hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    for trigger in range(since, since + 20):
        assert stored[FIRST + 300 + trigger, 0] == whole(trigger)


def test_a_jump_back_ends_the_run_though_the_coordinator_pauses(rig):
    detector = TaggedDetector(rig, 2)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, hall.leader()):
        since = jump(detector, -8)
        await_trigger(detector, since + 30)
    hall.leader()
    expect_end_before(detector, run, since)
