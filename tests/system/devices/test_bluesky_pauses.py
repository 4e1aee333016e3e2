"""A move that a pause cut short does not count as arrived."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import device_halls
import pytest
from bluesky import RunEngine
from bluesky import plan_stubs as stubs
from bluesky.utils import NoReplayAllowed, RunEngineInterrupted
from device_halls import MOTOR, SERVERS, await_value

from trainline_check.rig import faults


@pytest.fixture
def motor(rig):
    from trainline.bluesky import Motor

    _, devices = device_halls.start(rig)
    devices[MOTOR].set("speed", 0.001)
    return Motor(devices[MOTOR], "x")


def forbid_replay(motor):
    """As a device does that the RunEngine pauses after the motor."""
    pause = motor.pause

    def and_then_the_other_devices():
        pause()
        raise NoReplayAllowed

    motor.pause = and_then_the_other_devices


def pause_and_resume(engine, motor, plan):
    with pytest.raises(RunEngineInterrupted):
        engine(plan)
    motor.device.set("speed", 10)
    engine.resume()


@pytest.mark.parametrize("checkpoint", [True, False])
def test_a_paused_move_arrives_before_the_plan_goes_on(motor, checkpoint):
    positions = []

    def plan():
        yield from stubs.abs_set(motor, 4, group="move")
        if checkpoint:
            yield from stubs.checkpoint()
        yield from stubs.pause()
        yield from stubs.wait("move")
        positions.append(motor.device.actualPosition)

    pause_and_resume(RunEngine(), motor, plan())
    assert positions == [4]


@pytest.mark.parametrize(("checkpoint", "replay"), [(True, True), (False, True), (False, False)])
def test_a_resumed_move_can_be_paused_again(motor, checkpoint, replay):
    if not replay:
        forbid_replay(motor)

    def plan():
        yield from stubs.abs_set(motor, 4, group="move")
        if checkpoint:
            yield from stubs.checkpoint()
        yield from stubs.pause()
        yield from stubs.wait("move")

    def pause_again():
        try:
            await_value(motor.device, "state", "MOVING")
            engine.request_pause()
            await_value(motor.device, "state", "ON")
        finally:
            motor.device.set("speed", 10)

    engine = RunEngine()
    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    with ThreadPoolExecutor() as pool, pytest.raises(RunEngineInterrupted):
        pool.submit(pause_again)
        engine.resume()
    assert motor.device.actualPosition < 1
    engine.resume()
    assert motor.device.actualPosition == 4


def test_a_paused_move_arrives_although_another_device_forbids_a_replay(motor):
    def plan():
        yield from stubs.abs_set(motor, 4, group="move")
        yield from stubs.pause()
        yield from stubs.wait("move")

    forbid_replay(motor)
    engine = RunEngine()
    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    motor.device.set("speed", 10)
    engine.resume()
    assert motor.device.actualPosition == 4


@pytest.mark.parametrize("replay", [True, False])
def test_a_suspended_move_arrives_before_the_plan_goes_on(motor, replay):
    if not replay:
        forbid_replay(motor)
    engine, released, positions = RunEngine(), asyncio.Event(), []

    async def hasten():
        motor.device.set("speed", 10)
        released.set()

    def plan():
        yield from stubs.abs_set(motor, 4, group="move")
        yield from stubs.checkpoint()
        engine.request_suspend(hasten)
        while not released.is_set():
            yield from stubs.sleep(0.05)
        yield from stubs.wait("move")
        positions.append(motor.device.actualPosition)

    engine(plan())
    assert positions == [4]


@pytest.mark.parametrize("by_an_earlier_plan", [True, False])
def test_resuming_revives_no_move_that_was_stopped_before_the_pause(motor, by_an_earlier_plan):
    def plan():
        if not by_an_earlier_plan:
            yield from stubs.abs_set(motor, 4)
            yield from stubs.stop(motor)
        yield from stubs.read(motor)
        yield from stubs.checkpoint()
        yield from stubs.pause()

    engine = RunEngine()
    if by_an_earlier_plan:
        engine(stubs.abs_set(motor, 4))
    pause_and_resume(engine, motor, plan())
    assert motor.device.actualPosition < 1


def test_a_server_that_does_not_answer_holds_up_no_other_motors_stop(rig):
    from trainline.bluesky import Motor

    tables = "".join(
        f'[[devices]]\nname = "{name}"\nclass = "motor"\nserver = "{server}"\n'
        for name, server in zip("AB", SERVERS, strict=False)
    )
    hall, devices = device_halls.start(rig, tables, modules=1)
    devices.timeout = 120
    motors = [Motor(devices[name]) for name in "AB"]
    engine = RunEngine()

    def plan():
        for motor in motors:
            motor.device.speed = 0.001
            yield from stubs.abs_set(motor, 4)
        first, second = engine._movable_objs_touched  # The order in which it stops them.
        pause = stack.enter_context(ExitStack())
        pause.enter_context(faults.paused(hall, SERVERS[motors.index(first)]))
        stopped = pool.submit(await_value, second.device, "state", "ON")
        stopped.add_done_callback(lambda _: pause.close())
        stops.append(stopped)
        yield from stubs.pause()

    stops = []
    with ExitStack() as stack, ThreadPoolExecutor() as pool, pytest.raises(RunEngineInterrupted):
        engine(plan())
    stops[0].result()
    engine.abort()
