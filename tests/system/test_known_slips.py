"""Open bugs of a detector with no timing feed. See the README's known issues."""

import numpy as np
import pytest
from jungfrau_sender import HEADER, PIXELS
from tagged_detector import FRAMES, TaggedDetector

NO_FEED = {"udp_train_id": "frame_number"}


class TickingDetector(TaggedDetector):
    """It has `ticks` ticks a period. At each, a module takes `taken(tick, module)` frames.
    Each module's clock is `clock_step_s` ahead of the one before."""

    def __init__(self, rig, taken, clock_step_s=0, ticks=FRAMES):
        self.ticks = ticks
        changes = {"taken": taken, "clock_step_s": clock_step_s, "period_s": 0.1 / ticks}
        super().__init__(rig, 3, keys=NO_FEED, **changes)

    def _send_burst(self, out, trigger, module, stamp):
        pixels = np.zeros(PIXELS, "<u2")
        for position in range(self.taken(trigger, module)):
            pixels[:2] = trigger, position
            time = stamp + 100 * position + round(module * self.clock_step_s * 1e7)
            fields = (self.counters[module], 10, 0, bytes(8), time, module)
            header = HEADER.pack(*fields, 0, 0, 0, 0, 0, 3, 2)
            out.sendto(header + pixels.tobytes(), ("127.0.0.1", self._port + module))
            self.counters[module] += 1

    def record(self, taken):
        """`taken` gets ticks that count from the beginning of a train in mid-run."""
        run = self.start_run()
        self.await_saved(run)
        zero = (len(self.sent_at) // self.ticks + 10) * self.ticks
        self.taken = lambda tick, module: taken(tick - zero, module)
        self.await_triggers(30 * self.ticks)
        self.hall.cli("run", "stop").ok()
        return zero, self.stored(run)


def mixed(stored):
    return {train for (train, _), tags in stored.items() if tags != stored.get((train, 0), tags)}


@pytest.mark.xfail(reason="until the others report, it looks like a trigger that jitters")
def test_one_modules_spurious_trigger_is_not_stored_in_the_next_train(rig):
    def usual(tick, module):
        return FRAMES * (tick % 3 == 0)

    def spurious(tick, module):
        return FRAMES if (tick, module) == (-1, 1) else usual(tick, module)

    assert not mixed(TickingDetector(rig, usual, ticks=3).record(spurious)[1])


@pytest.mark.xfail(reason="clocks that began at other moments cannot show a slip")
def test_a_missed_frame_mixes_no_triggers_though_the_modules_clocks_differ(rig):
    detector = TickingDetector(rig, lambda tick, module: 1, 0.007)
    assert not mixed(detector.record(lambda tick, module: (tick, module) != (0, 1))[1])


@pytest.mark.xfail(reason="the pause is taken for the rest between two bursts")
def test_a_pause_among_a_trains_even_frames_loses_no_train(rig):
    detector = TickingDetector(rig, lambda tick, module: 1)
    zero, stored = detector.record(lambda tick, module: not 0 < tick <= 5 * FRAMES)
    assert zero in {tags[0][0] for tags in stored.values()}
