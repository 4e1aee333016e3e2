"""No client uses a second hall that merely has the same ports, and a hall's own clients all can."""

import shutil
import subprocess
import sys

import pytest
from device_halls import BUILD
from halls import need_privileges

from trainline_check.rig.client import Client
from trainline_check.rig.namespaces import own_mounts

MOTOR = '[[devices]]\nname = "MOTOR"\nclass = "motor"\n'


def spec_of(rig, **keys):
    return rig.spec(synthetic=True, extra_toml=MOTOR, hall_keys={"device_servers": 1, **keys})


def from_python(hall, statement):
    script = f"import sys, trainline; hall = trainline.connect(sys.argv[1]); {statement}"
    env = hall.cli.env | {"PYTHONPATH": str(BUILD / "python")}
    argv = [sys.executable, "-c", script, hall.cli.config]
    return subprocess.run(argv, env=env, capture_output=True, text=True)


@pytest.mark.parametrize("known_by", ["its data", "a failed start", "its id", "having no id"])
def test_no_command_reaches_another_hall(rig, known_by):
    other = rig.configure(
        spec_of(rig, id="b") if known_by == "its id" else spec_of(rig), folder="b"
    )
    if known_by == "its data":
        other.start()
        other.cli("down").ok()
    hall = rig.start(spec_of(rig), dark=False)
    if known_by == "a failed start":
        assert "cannot listen" in other.cli("up", "--detach").err
    run = hall.record()

    for words in (
        "run stop",
        "run list",
        "drain builder-1",
        "reload",
        "set MOTOR targetPosition 5",
        "call MOTOR stop",
        "get MOTOR state",
        "live --trains 1",
        "disown device-server-0 --yes",
    ):
        reply = other.cli(*words.split())
        assert reply.code == 2 and "another hall" in reply.err, reply
    for statement in ("hall.stop_run()", "hall['MOTOR'].set('targetPosition', 5)"):
        assert "another hall" in from_python(other, statement).stderr
    assert not [name for name, node in other.cli.status().items() if node["state"] != "down"]

    assert not hall.cli.status()["builder-1"]["draining"]
    assert hall.cli("get", "MOTOR", "targetPosition").one()["value"] == 0
    assert hall.cli("run", "stop").one()["run"] == run.run


def test_a_copy_of_the_file_and_a_container_reach_the_hall(rig):
    need_privileges()
    hall = rig.start(spec_of(rig, id="a"), dark=False)
    (copy := rig.folder / "copy").mkdir()
    shutil.copy(hall.cli.config, copy)
    own_mounts()
    (mounted := rig.folder / "container").mkdir()
    subprocess.run(["mount", "--bind", hall.folder, mounted], check=True)
    rig.stack.callback(subprocess.run, ["umount", "--lazy", mounted], check=True)

    for position, folder in enumerate([copy, mounted]):
        cli = Client(folder / "hall.toml")
        assert cli("run", "start", "--trains", 2, "--wait").lines()[1]["complete"] == 2
        cli("set", "MOTOR", "targetPosition", position + 1).ok()
        assert hall.cli("get", "MOTOR", "targetPosition").one()["value"] == position + 1


def test_init_gives_each_hall_an_id_of_its_own(tmp_path):
    ids = set()
    for name in "ab":
        (cli := Client(tmp_path / f"{name}.toml"))("init").ok()
        ids |= {line for line in cli.config.read_text().splitlines() if line.startswith("id = ")}
    assert len(ids) == 2
