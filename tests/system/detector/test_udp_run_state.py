"""A run begins and ends by train IDs, whatever the clock says."""

import os
import signal
import threading
import time
from pathlib import Path

from tagged_detector import FIRST, TaggedDetector

from trainline_check.rig.waiting import wait_for

ORDER = ["recording", "draining", "finished"]


def test_a_pause_before_the_last_trigger_does_not_turn_the_state_back(rig):
    detector = TaggedDetector(rig)
    run, states = detector.start_run("--trains", 20), []
    detector.pauses[run["last_train"] - FIRST] = 3

    def has_finished():
        states.append(detector.hall.cli("run", "show", run["run"]).one()["state"])
        return states[-1] == "finished"

    wait_for("the run to finish", has_finished)
    assert states == sorted(states, key=ORDER.index)


def test_a_stop_during_a_pause_before_the_last_trigger_ends_the_run(rig):
    detector = TaggedDetector(rig)
    hall, run = detector.hall, detector.start_run("--trains", 20)
    detector.pauses[run["last_train"] - FIRST - 1] = 8
    wait_for("the pause", lambda: len(detector.sent_at) == run["last_train"] - FIRST - 1)
    time.sleep(0.3)  # By the clock, the run is now over.
    reply = hall.cli("run", "stop", as_json=False).ok()
    assert "No run is recording" not in reply.text
    assert hall.cli("run", "wait", run["run"]).ok()
    assert detector.ledger(run)[-1]["train_id"] == run["last_train"] - 2


def test_a_start_that_is_held_up_for_longer_than_the_buffer_costs_no_train(rig):
    detector = TaggedDetector(rig, 2, buffer_s=0.5)
    logs = [it.pid for it in detector.hall.processes() if is_etcd(it.pid)]
    assert logs

    def tell_all(number):
        for pid in logs:
            os.kill(pid, number)

    tell_all(signal.SIGSTOP)
    wake = threading.Timer(1.5, tell_all, [signal.SIGCONT])
    wake.start()
    rig.stack.callback(wake.join)
    assert len(detector.stored(detector.start_run("--trains", 20))) == 40


def is_etcd(pid):
    return Path(f"/proc/{pid}/comm").read_text().strip() == "etcd"
