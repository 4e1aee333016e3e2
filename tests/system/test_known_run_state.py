"""An open bug of a run's state. See the README's known issues."""

import pytest
from tagged_detector import FIRST, TaggedDetector

from trainline_check.rig.waiting import wait_for

ORDER = ["recording", "draining", "finished"]


@pytest.mark.xfail(reason="the state goes by the clock until a pause is announced", strict=False)
def test_a_pause_before_the_last_trigger_does_not_turn_the_state_back(rig):
    detector = TaggedDetector(rig)
    run, states = detector.start_run("--trains", 20), []
    detector.pauses[run["last_train"] - FIRST] = 3

    def has_finished():
        states.append(detector.hall.cli("run", "show", run["run"]).one()["state"])
        return states[-1] == "finished"

    wait_for("the run to finish", has_finished)
    assert states == sorted(states, key=ORDER.index)


@pytest.mark.xfail(reason="a run that is draining by the clock counts as stopped", strict=False)
def test_a_stop_during_a_pause_before_the_last_trigger_ends_the_run(rig):
    detector = TaggedDetector(rig)
    hall, run = detector.hall, detector.start_run("--trains", 20)
    detector.pauses[run["last_train"] - FIRST - 1] = 4
    wait_for("its end", lambda: hall.cli("run", "show", run["run"]).one()["state"] != "recording")
    reply = hall.cli("run", "stop", as_json=False).ok()
    assert "No run is recording" not in reply.text
