"""A run holds the frames of its own triggers, each under the right train ID."""

import time

import expect
import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced, whole

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

NO_FEED = {"udp_train_id": "frame_number"}


def off_by(trains):
    return lambda trigger, module: FIRST + trigger + (trains if module == 0 else 0)


@pytest.mark.parametrize(("rate_hz", "trains"), [(10, 3), (10, -23), (100, 1)])
def test_no_run_starts_while_a_modules_ids_are_steadily_off(rig, rate_hz, trains):
    detector = TaggedDetector(rig, 3, rate_hz, buffer_s=4, id_of=off_by(trains))
    expect.warning(detector.hall, "frontend-0 gets its train IDs", timeout_s=30)
    detector.expect_refusal("frontend-0 gets its train IDs")


@pytest.mark.parametrize("trains", [45, -45])
def test_a_module_whose_ids_are_further_off_is_never_joined_to_the_others(rig, trains):
    detector = TaggedDetector(rig, 3, buffer_s=4, id_of=off_by(trains))
    expect.warning(detector.hall, "frontend-0 gets train ID", timeout_s=30)
    run = detector.start_run("--trains", 70)
    faults.pause(detector.hall, 1.5, "frontend-0")
    assert not misplaced(detector.stored(run))
    assert [row["missing_modules"] for row in detector.ledger(run)] == [[0]] * 70


def test_no_run_starts_on_an_offset_that_only_the_arrivals_show(rig):
    def id_of(trigger, module):
        return FIRST + trigger + (9 if module == 0 else 0)

    hall = TaggedDetector(rig, 3, id_of=id_of, counters=[4001, 1, 1], has_stamps=False).hall

    def is_named():
        result = hall.cli("run", "start", "--trains", 1)
        return result.code != 0 and "frontend-0 gets its train IDs" in result.text

    wait_for("a refusal that names the module", is_named)


def test_the_train_after_a_short_pause_has_its_own_time(rig):
    detector = TaggedDetector(rig)
    run = detector.start_run()
    late = [len(detector.sent_at) + 20 * count for count in (1, 2, 3)]
    detector.pauses |= dict.fromkeys(late, 0.3)
    wait_for("later trains", lambda: len(detector.sent_at) > late[-1] + 10)
    detector.hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))
    times = {row["train_id"] - FIRST: row["triggered_at"] for row in detector.ledger(run)}
    # A stall of the sender moves the times too, so not each pause need be the only one.
    assert max(times[it] - times[it - 1] for it in late) > 0.3


def test_a_wrong_id_just_after_a_pause_is_not_believed(rig):
    detector = TaggedDetector(rig, 2)
    run = detector.start_run()
    odd = len(detector.sent_at) + 20
    detector.pauses[odd] = 2
    detector.id_of = lambda trigger, module: FIRST + trigger + 5 * ((trigger, module) == (odd, 0))
    wait_for("later trains", lambda: len(detector.sent_at) > odd + 20)
    detector.hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))


def test_with_no_timing_feed_a_short_burst_shifts_no_later_train(rig):
    detector = TaggedDetector(rig, keys=NO_FEED, counters=[3])
    run = detector.start_run()
    short = len(detector.sent_at) + 20
    detector.frames = lambda trigger: 3 if trigger == short else FRAMES
    wait_for("later trains", lambda: len(detector.sent_at) > short + 30)
    detector.hall.cli("run", "stop").ok()
    stored = detector.stored(run).values()
    assert not [tags for tags in stored if tags != whole(tags[0][0])]
    assert max(tags[0][0] for tags in stored) > short


def test_trains_between_two_pauses_are_stored(rig):
    detector = TaggedDetector(rig, buffer_s=5)
    run = detector.start_run()
    shot = len(detector.sent_at) + 20
    detector.pauses |= {shot: 6, shot + 2: 1000}

    def verdict():
        return [row for row in detector.ledger(run) if row["train_id"] == FIRST + shot + 1]

    wait_for("a verdict", verdict)
    detector.hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    assert not misplaced(stored)
    assert (FIRST + shot, 0) in stored


def test_a_run_that_is_started_with_the_detector_begins_at_once(rig):
    detector = TaggedDetector(rig, keys=NO_FEED)
    detector.hall.cli("run", "wait", detector.start_run("--trains", 1)["run"]).ok()
    detector.is_on = False
    time.sleep(8)
    detector.is_on = True
    run = detector.start_run("--trains", 1)
    assert run["first_train"] < len(detector.sent_at) + 40


def test_a_run_that_is_stopped_with_the_detector_waits_for_no_further_train(rig):
    detector = TaggedDetector(rig, keys=NO_FEED)
    run = detector.start_run()
    wait_for("some trains", lambda: len(detector.sent_at) > run["first_train"] + 10)
    detector.is_on = False
    time.sleep(0.3)
    detector.hall.cli("run", "stop").ok()
    assert detector.hall.cli("run", "list").one()["last_train"] <= len(detector.sent_at)
    assert detector.stored(run)
