"""Open bugs of device servers and their history. See docs/known-issues.md."""

from live.test_lasting_clients import MOTOR
from recording.test_known_requests import known
from udp_scenes import Scenes, level

from trainline_check.rig.waiting import wait_for

TINY = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}


@known("changes are labelled by the present train IDs, and not by those of their own run")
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
