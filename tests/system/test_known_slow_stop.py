"""An open bug of EPICS motors. See the README's known issues."""

import pytest
from test_epics_truth import start_motor

from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="the move waits within its driver's call, which then counts as blocked")
def test_a_motor_keeps_its_state_while_a_move_waits_for_a_slow_stop(rig, monkeypatch):
    ioc, motor = start_motor(rig, monkeypatch, VELO=0.5, DLY=7)
    motor.set("targetPosition", 7, timeout=60)
    wait_for("motion", lambda: float(ioc.get("M.RBV")) > 0)
    motor.set("targetPosition", -7, timeout=60)  # A stop takes a while if it is turning round.
    motor.stop(timeout=60)
    motor.set("targetPosition", 0, timeout=60).wait(60)
    assert "UNKNOWN" not in [state.value for state in motor.history("state")]
