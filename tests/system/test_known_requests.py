"""Open bugs of the control nodes and of requests."""

import pytest
from test_console_api import ask

from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


def start_apart(rig, **options):
    spec = rig.spec(modules=1, builders=2)
    return rig.start(spec, apart=spec.nodes(), **options)


@known("the deadline of a POST is checked only before the wait for constants")
def test_a_start_over_http_is_answered_within_its_deadline(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    dark = hall.record("--dark", seconds=2)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        dark.await_trigger(dark.last, plus_s=0.5)
        assert ask(viewers.console_url(hall) + "api/run/start", {"trains": 5})[0] == 503


@known("`down` does not tell the supervisor of a node whose restart is pending")
def test_down_stops_a_node_that_is_about_to_be_restarted(rig):
    hall = rig.configure(rig.spec(modules=1))
    hall.cli("up", "--detach").ok()
    for _ in range(4):
        hall.await_up(["builder-0"])
        faults.kill(hall, "builder-0")
    hall.cli("down", "builder-0").ok()
    with pytest.raises(TimeoutError):
        wait_for("it to return", lambda: hall.cli.status()["builder-0"]["state"] == "up", 7)
