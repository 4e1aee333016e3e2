"""Trains of a UDP detector are kept when packets or nodes are held up around them."""

import threading
import time

import pytest
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_run_that_is_stopped_while_packets_are_held_up_has_their_trains(rig):
    detector = TaggedDetector(rig)
    detector.await_saved(detector.start_run())
    is_held, released = threading.Event(), threading.Event()
    rig.stack.callback(released.set)

    def frames(_trigger):
        is_held.set()
        released.wait()
        return FRAMES

    detector.frames = frames
    wait_for("the hold-up", is_held.is_set)
    held = len(detector.sent_at) - 1
    wait_for("the pause", lambda: "no train has come" in detector.hall.cli("status").text)
    threading.Timer(0.5, released.set).start()
    detector.hall.cli("run", "stop").ok()
    assert detector.hall.cli("run", "list").one()["last_train"] >= FIRST + held


@pytest.mark.parametrize("before", ["raw", "offset"])
def test_a_front_ends_pause_between_two_runs_costs_no_train(rig, before):
    detector = TaggedDetector(rig, 3, buffer_s=30, keys={"gain_stages": "none"})
    hall = detector.hall
    if before == "offset":
        hall.cli("run", "wait", detector.start_run("--dark", "--trains", 8)["run"])
        wait_for("the offsets", lambda: hall.cli.status()["frontend-0"].get("dark_run"))
    detector.await_saved(detector.start_run(processing=before))
    with faults.paused(hall, "frontend-0"):
        hall.cli("run", "stop").ok()
        run = detector.start_run("--trains", 12)
        detector.await_triggers(4)
    assert not misplaced(detector.stored(run))
    assert "too late" not in str(detector.ledger(run))


def test_pauses_of_train_ids_while_the_control_nodes_are_down_cost_no_train(rig):
    detector = TaggedDetector(rig, buffer_s=3)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    with faults.paused(hall, *hall.spec.nodes("control")):
        first = len(detector.sent_at) + 10
        detector.pauses |= {first: 4, first + 10: 3}
        wait_for("later trains", lambda: len(detector.sent_at) > first + 30)
    wait_for("verdicts", lambda: detector.ledger(run)[-1]["train_id"] > FIRST + first + 30)
    hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    assert not misplaced(stored)
    times = {row["train_id"] - FIRST: row["triggered_at"] for row in detector.ledger(run)}
    for trigger in (first + 5, first + 20):
        assert (FIRST + trigger, 0) in stored
        assert abs(times[trigger] - detector.sent_at[trigger]) < 2.5


def test_a_front_ends_restart_as_the_detector_pauses_costs_no_later_train(rig):
    detector = TaggedDetector(rig)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    faults.kill(hall, "frontend-0")
    detector.is_on = False
    hall.revive("frontend-0")
    wait_for("the pause", lambda: "no train has come" in hall.cli("status").text)
    later = FIRST + len(detector.sent_at) + 5
    detector.is_on = True

    def is_saved():
        return any(
            it["train_id"] > later and it["outcome"] != "lost" for it in detector.ledger(run)
        )

    wait_for("a later train", is_saved)
    hall.cli("run", "stop").ok()
    assert not misplaced(detector.stored(run))


def test_no_run_starts_while_another_awaits_its_last_trains(rig):
    detector = TaggedDetector(rig)
    last = detector.start_run("--trains", 50)["last_train"] - FIRST
    detector.pauses[last] = 1000
    wait_for("the pause", lambda: len(detector.sent_at) == last)
    time.sleep(0.2)
    assert detector.hall.cli("run", "start").code == 3
    detector.hall.cli("run", "stop").ok()


def test_trains_that_come_unsteadily_after_a_long_pause_are_kept(rig):
    detector = TaggedDetector(rig, buffer_s=5, has_stamps=False)
    run = detector.start_run()
    detector.await_saved(run)
    first = len(detector.sent_at) + 10
    detector.pauses |= {first + it: 0.08 * (-1) ** it for it in range(1, 29)} | {first: 6}
    wait_for("later trains", lambda: len(detector.sent_at) > first + 40)
    detector.hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    assert (FIRST + first + 20, 0) in stored and not misplaced(stored)
