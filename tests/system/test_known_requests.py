"""Open bugs of the control nodes and of requests."""

import pytest
from test_console_api import ask

from trainline_check.rig import faults, viewers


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
