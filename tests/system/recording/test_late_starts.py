"""A start does not outlast its deadline."""

from console.test_console_api import ask

from trainline_check.rig import faults, viewers


def test_a_start_over_http_does_not_wait_for_constants_past_its_deadline(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    url = viewers.console_url(hall) + "api/run/start"
    dark = hall.record("--dark", seconds=4)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        dark.await_trigger(dark.last, plus_s=0.5)
        assert ask(url, {"trains": 5})[0] == 503
    dark.wait()
    assert [it["run"] for it in hall.cli("run", "list").lines()] == [dark.run]
