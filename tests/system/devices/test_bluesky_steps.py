"""Steps of Live and Signal that meet one another."""

import device_halls
import pytest
from bluesky import RunEngine, preprocessors
from bluesky import plan_stubs as stubs
from bluesky.plans import count
from bluesky.utils import RunEngineInterrupted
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
