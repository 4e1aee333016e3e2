"""Clocks that step while a UDP detector records."""

from tagged_detector import FIRST, TaggedDetector

from trainline_check.rig.preloads import WrongClock


def test_a_front_ends_clock_that_steps_to_and_fro_shifts_no_time(rig, monkeypatch):
    clock, start = WrongClock(rig.folder, 0), rig.start

    def start_with_clock(spec, **options):
        return start(spec, wrappers={"frontend-0": clock.wrapper}, **options)

    monkeypatch.setattr(rig, "start", start_with_clock)
    detector = TaggedDetector(rig)
    run = detector.start_run()
    detector.await_saved(run)
    for ahead in (0.4, 0, 0.4, 0):
        clock.step_to(ahead)
        detector.await_triggers(15)
    detector.hall.cli("run", "stop").ok()
    for row in detector.ledger(run):
        assert abs(row["triggered_at"] - detector.sent_at[row["train_id"] - FIRST]) < 0.2


def test_a_run_goes_on_after_all_clocks_step_ahead_by_more_than_the_uptime(rig, monkeypatch):
    clock, start = WrongClock(rig.folder, 0), rig.start

    def start_with_clock(spec, **options):
        return start(spec, wrappers=dict.fromkeys(spec.nodes(), clock.wrapper), **options)

    monkeypatch.setattr(rig, "start", start_with_clock)
    detector = TaggedDetector(rig, 2, buffer_s=2)
    run = detector.start_run("--trains", 100)
    detector.await_saved(run)
    detector.await_triggers(20)
    clock.step_to(100)
    assert len(detector.stored(run)) == 200
