"""A wrong clock may cost trains, but gives no wrong data, and status names its node."""

import expect
import pytest

from trainline_check.rig.preloads import WrongClock

NODES = ["frontend-1", "builder-1", "storage-1", "control-0", "control-2"]


@pytest.mark.parametrize("offset_s", [4, -4])
@pytest.mark.parametrize("node", NODES)
def test_a_clock_is_off_and_then_steps_back_and_forth(rig, node, offset_s):
    clock = WrongClock(rig.folder, offset_s)
    hall = rig.start(wrappers={node: clock.wrapper}, dark=False)
    expect.warning(hall, node, "clock")
    skewed = hall.record(seconds=3)
    expect.reads_back(hall, skewed)
    expect.repaired(hall, skewed)

    clock.step_to(0)
    stepping = hall.record(seconds=8)
    for position, offset in ((20, offset_s), (40, -offset_s), (60, 0)):
        stepping.await_trigger(stepping.first + position)
        clock.step_to(offset)
    expect.reads_back(hall, stepping)
    expect.repaired(hall, stepping)
    assert stepping.history.with_outcome("complete")

    stepping.await_trigger(stepping.last, plus_s=abs(offset_s))
    expect.flawless(hall, hall.record(seconds=1))


def test_a_start_names_the_clocks_when_all_have_stepped_back_an_hour(rig):
    clock = WrongClock(rig.folder, 0)
    hall = rig.start(wrappers=dict.fromkeys(rig.base.nodes(), clock.wrapper), dark=False)
    expect.flawless(hall, hall.record(seconds=1))

    clock.step_to(-3600)
    expect.warning(hall, "clocks have stepped back", "60 min")
    reply = hall.cli("run", "start", "--trains", 5)
    assert reply.code == 3 and "clocks have stepped back" in reply.err, reply

    clock.step_to(0)
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize("offset_s", [4, 20])
def test_a_fast_clock_on_the_first_front_end_costs_nothing(rig, offset_s):
    clock = WrongClock(rig.folder, offset_s)
    hall = rig.start(wrappers={"frontend-0": clock.wrapper}, dark=False)
    expect.warning(hall, "frontend-0", "clock")
    run = hall.record(seconds=3)
    expect.reads_back(hall, run)
    assert not run.history.with_outcome("partial") and not run.history.with_outcome("lost")
