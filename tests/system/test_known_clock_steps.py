"""Open bugs of clocks that step while a UDP detector records. See the README's known issues."""

import pytest
from tagged_detector import TaggedDetector

from trainline_check.rig.preloads import WrongClock


@pytest.mark.xfail(reason="the step is taken for an outage, or a jump of the IDs", strict=False)
@pytest.mark.parametrize("is_everywhere", [True, False])
def test_a_clock_that_steps_ahead_does_not_end_the_run(rig, monkeypatch, is_everywhere):
    clock, start = WrongClock(rig.folder, 0), rig.start

    def start_with_clock(spec, **options):
        nodes = spec.nodes() if is_everywhere else ["frontend-0"]
        return start(spec, wrappers=dict.fromkeys(nodes, clock.wrapper), **options)

    monkeypatch.setattr(rig, "start", start_with_clock)
    detector = TaggedDetector(rig)
    run = detector.start_run()
    detector.await_saved(run)
    clock.step_to(100)
    detector.await_triggers(50)
    detector.hall.cli("run", "stop").ok()
    assert detector.hall.cli("run", "show", run["run"]).one()["end_cause"] == "stopped"
