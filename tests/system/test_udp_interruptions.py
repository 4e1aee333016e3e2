"""Trains of a UDP detector are kept when packets or nodes are held up around them."""

import threading

from tagged_detector import FIRST, FRAMES, TaggedDetector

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
