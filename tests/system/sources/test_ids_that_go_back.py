"""An ID that names two triggers never gets the arrays of the wrong one."""

import time
from contextlib import suppress

from device_halls import trainline
from tagged_detector import FIRST, TaggedDetector

from trainline_check.rig.waiting import repeating

NAME = "HLS_TAG:output"
TOML = f'\n[[sources]]\nname = "{NAME}"\nlate_s = 6\narrays."data.trigger".type = "uint32"\n'


def start(rig, delay_s, every=1):
    """A detector, and a program that keeps handing in the numbers of its triggers."""
    detector = TaggedDetector(rig)
    with detector.hall.cli.config.open("a") as config:
        config.write(TOML)
    connection = trainline.connect(detector.hall.cli.config, timeout=30)
    source, trigger = connection.source(NAME), len(detector.sent_at)

    def hand_in():
        nonlocal trigger
        while trigger < len(detector.sent_at) and detector.sent_at[trigger] + delay_s < time.time():
            with suppress(trainline.Refused):
                source.send(detector.id_of(trigger, 0), {"data.trigger": trigger})
            trigger += every

    def close():
        with suppress(trainline.Failed):
            source.close()

    rig.stack.callback(close)
    rig.stack.enter_context(repeating(hand_in, 0.01))
    return detector, connection


def step_back(detector, trains):
    when = len(detector.sent_at) + 3
    detector.id_of = lambda trigger, module: FIRST + trigger - trains * (trigger >= when)


def matching_trains(run, folder):
    fetched = trainline.open_run(run.wait().fetch(folder))
    trains = set(fetched.sources[NAME]) & set(fetched.trains)
    for train in trains:
        assert fetched.arrays(NAME, train)["data.trigger"] == fetched.frames(train)[0, 0, 0, 0]
    return len(trains)


def test_between_runs(rig):
    detector, connection = start(rig, delay_s=1.2)
    detector.await_triggers(25)
    step_back(detector, 120)
    detector.await_triggers(38)
    run = connection.run(detector.start_run("--trains", 100)["run"])
    assert matching_trains(run, rig.folder / "out") == run.complete > 0


def test_during_a_run(rig):
    detector, connection = start(rig, delay_s=0, every=3)
    run = connection.run(detector.start_run()["run"])
    detector.await_triggers(45)
    step_back(detector, 20)
    assert matching_trains(run, rig.folder / "out") >= 10
