"""Open bugs of a sender with neither train IDs nor timestamps."""

import pytest
from tagged_detector import TaggedDetector, whole

TRUSTED = {"udp_train_id": "frame_number", "trust_frame_counter": True}


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a slip must be nearly a configured period"
)
def test_a_missed_trigger_is_seen_while_triggers_come_faster_than_configured(rig):
    detector = TaggedDetector(rig, 2, rate_hz=1, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    detector.period_s = 0.3
    missed = len(detector.sent_at) + 6
    detector.misses = lambda trigger, module: (trigger, module) == (missed, 1)
    detector.await_triggers(16)
    detector.hall.cli("run", "stop").ok()
    stored = detector.stored(run)
    if any(tags != stored.get((train, 0), tags) for (train, _), tags in stored.items()):
        pytest.fail("a train has two triggers")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="cells only shorten a train")
def test_a_long_burst_shifts_no_later_train(rig):
    detector = TaggedDetector(rig, keys=TRUSTED, has_stamps=False)
    run = detector.start_run()
    long = len(detector.sent_at) + 10
    detector.frames = lambda trigger: 5 if trigger == long else 4
    detector.await_triggers(25)
    detector.hall.cli("run", "stop").ok()
    if any(tags != whole(tags[0][0]) for tags in detector.stored(run).values()):
        pytest.fail("a train has two triggers")
