"""Open faults of settings whose write does not finish."""

import pytest
from test_unreached_values import lab  # noqa: F401


@pytest.mark.xfail(
    reason="a ramp that publishes no step looks like a setting that is settling",
    raises=AssertionError,
    strict=True,
)
def test_a_restart_does_not_complete_a_silent_ramp_that_its_server_cut_short(lab):  # noqa: F811
    server, devices = lab
    with server():
        devices.set("S", "volts", 1000)
    with server():
        assert devices["S"].output <= 9
