"""Steps of Live and Signal that meet one another."""

from concurrent.futures import ThreadPoolExecutor

import device_halls
import pytest
from bluesky import RunEngine, preprocessors
from bluesky import plan_stubs as stubs
from bluesky.plans import count
from bluesky.utils import NoReplayAllowed, RunEngineInterrupted
from device_halls import trainline

TABLES = '[[devices]]\nname = "X"\nclass = "motor"\n[[devices]]\nname = "D"\nclass = "detector"\n'


def start(rig, dark):
    sizes = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}
    hall, devices = device_halls.start(rig, TABLES, synthetic=True, **sizes)
    devices.timeout = 60
    if dark:
        hall.take_dark()
    return devices


def pause_within(step, device, busy, then=lambda: None):
    """The RunEngine repeats the step as it resumes, before it goes on with `then`."""

    def plan():
        yield from stubs.checkpoint()
        yield from step
        while busy not in [it.value for it in device.history("state")]:
            yield from stubs.sleep(0.02)
        yield from stubs.pause()
        then()
        yield from stubs.wait("step")

    engine = RunEngine()
    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    engine.resume()


def test_a_scan_reads_two_results_of_one_detector_device(rig):
    from trainline.bluesky import Live

    device, events = start(rig, dark=True)["D"], []
    plan = count([Live(device, name="rate"), Live(device, "meanIntensity", 3, "light")])
    RunEngine()(plan, {"event": lambda _, event: events.append(event["data"])})
    assert events[0]["rate"] in [it.value for it in device.history("meanHitRate")[1:]]
    assert events[0]["light"] in [it.value for it in device.history("meanIntensity")[1:]]


def test_a_measurement_is_made_again_after_a_quick_resume(rig):
    from trainline.bluesky import Live

    device = start(rig, dark=True)["D"]
    pause_within(stubs.trigger(Live(device, trains=30), group="step"), device, "ACQUIRING")
    assert [it.cause for it in device.commands()][1:] == ["finished"]


def test_a_write_is_completed_after_a_quick_resume(rig):
    from trainline.bluesky import Signal

    motor = start(rig, dark=False)["X"]
    motor.speed = 0.001
    step = stubs.abs_set(Signal(motor, "targetPosition"), 4, group="step")
    pause_within(step, motor, "MOVING", lambda: motor.set("speed", 10))
    assert motor.actualPosition == 4


class Camera:
    """Any such device keeps the RunEngine from repeating a step."""

    name, parent = "camera", None

    def stage(self):
        return []

    def unstage(self):
        return []

    def pause(self):
        raise NoReplayAllowed

    def resume(self):
        pass


def test_a_write_is_completed_before_a_plan_with_no_replay_goes_on(rig):
    from trainline.bluesky import Signal

    def plan():
        yield from stubs.stage(Camera())
        yield from stubs.checkpoint()
        yield from stubs.abs_set(Signal(motor, "targetPosition"), 4, wait=True)
        yield from stubs.null()

    def on_wait(statuses):
        """The first wait is paused, and the motor is hurried only in a second."""
        if statuses and (act := next(acts, None)):
            pool.submit(act)

    motor, engine = start(rig, dark=False)["X"], RunEngine()
    motor.speed = 0.001
    acts = iter([engine.request_pause, lambda: motor.set("speed", 10)])
    engine.waiting_hook = on_wait
    with ThreadPoolExecutor() as pool:
        with pytest.raises(RunEngineInterrupted):
            engine(plan())
        engine.resume()
    assert motor.actualPosition == 4


def test_a_step_that_nothing_waited_for_does_not_read_as_the_one_before(rig):
    from trainline.bluesky import Detector

    detector = Detector(trainline.connect(rig.start(dark=False).cli.config), trains=10)
    detector.stage()
    assert detector.trigger().exception(None) is None
    last = detector.read()["detector_last_train"]["value"]
    detector.trigger()
    assert detector.read()["detector_first_train"]["value"] > last
    detector.unstage()


class StillOpen(Exception):
    pass


@pytest.mark.xfail(raises=StillOpen, strict=True)
def test_a_plan_can_be_paused_while_it_reads_a_step_that_nothing_waited_for(rig):
    from trainline.bluesky import Live

    def plan():
        yield from stubs.checkpoint()
        yield from stubs.trigger(live)
        yield from stubs.read(live)
        yield from stubs.sleep(60)

    def on_message(message):
        if message.command == "read":
            # By the RunEngine's own loop, so that it comes neither before nor after the read.
            engine.loop.call_soon(engine.loop.create_task, engine._request_pause_coro())

    live, engine = Live(start(rig, dark=True)["D"], trains=30), RunEngine()
    engine.msg_hook = on_message
    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    has_waited = live._triggered.done
    engine.abort()
    if has_waited:
        raise StillOpen


def test_each_sample_of_one_staging_gets_a_run_of_its_own(rig):
    from trainline.bluesky import Detector

    def measure():
        for sample in "buffer", "buffer", "protein":
            step = stubs.trigger_and_read([detector])
            yield from preprocessors.run_wrapper(step, md={"sample": sample})

    hall = trainline.connect(rig.start(dark=False).cli.config)
    engine, detector, runs = RunEngine(), Detector(hall), []
    engine.subscribe(detector.take_labels)
    engine.subscribe(lambda _, event: runs.append(event["data"]["detector_run"]), "event")
    engine(preprocessors.stage_wrapper(measure(), [detector]))
    assert [hall.run(number).sample for number in runs] == ["buffer", "buffer", "protein"]
    assert [run.state for run in hall.runs()] == ["finished"] * 2
