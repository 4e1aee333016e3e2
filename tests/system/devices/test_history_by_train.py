"""A train's device history is found by the timing of its own run."""

import device_halls
from live.test_lasting_clients import MOTOR, with_another_rate
from udp_scenes import Scenes, level

from trainline_check.rig.waiting import wait_for


def test_history_by_train_outlasts_a_change_of_rate(rig):
    hall, connection = device_halls.start(rig, MOTOR, synthetic=True)
    connection["X"].speed = 6
    run = connection.start_run(2).wait()
    connection["X"].speed = 7
    history = with_another_rate(hall)["X"].history("speed", trains=(run.first_train,) * 2)
    assert [it.value for it in history] == [6]


def test_history_by_train_outlasts_a_jump_of_train_ids(rig):
    detector = Scenes(rig, level(3000), toml=MOTOR)
    cli = detector.hall.cli
    cli("set", "X", "speed", 6).ok()
    train = detector.record()["last_train"]
    cli("set", "X", "speed", 7).ok()
    detector.id_offset = 100_000

    def has_jumped():
        started = cli("run", "start", "--trains", 1)
        return started.code == 0 and started.one()["first_train"] > 100_000

    wait_for("a run with the new IDs", has_jumped)
    rows = cli("history", "X", "speed", "--trains", train - 1, train - 1).lines()
    assert [row["value"] for row in rows] == [6]


def test_a_change_keeps_its_train_id_in_the_history_after_a_jump(rig):
    detector = Scenes(rig, level(3000), toml=MOTOR)
    cli = detector.hall.cli
    cli("run", "start").ok()
    wait_for("a train", lambda: cli("run", "show", 1).one()["complete"])
    cli("set", "X", "speed", 6).ok()
    detector.show(level(3000))
    cli("run", "stop").ok()
    run = cli("run", "wait", 1).one()
    detector.id_offset = 100_000
    detector.show(level(3000))
    wait_for("a run with the new IDs", lambda: detector.record(trains=1)["first_train"] > 100_000)
    train = cli("history", "X", "speed").lines()[-1]["train_id"]
    assert run["first_train"] <= train <= run["last_train"]
