"""Saved settings and a device server's folder come to no harm."""

import json
import resource
import shutil
import signal
import subprocess

import device_halls
import expect
import pytest
from device_halls import MOTOR, SERVERS, trainline

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

COUNT = 12_000


def write_setpoints(file, value, count=COUNT, **others):
    file.write_text(json.dumps({f"LOAD/{n}": {"setpoint": value} for n in range(count)} | others))
    return file


def having(devices, value):
    readings = devices.read("*", properties="setpoint").items()
    return {name for name, it in readings if it and it["setpoint"].value == value}


def test_restore_carries_on_past_a_dead_server_and_bad_values(rig, tmp_path):
    hall, devices = device_halls.start(rig, device_halls.counters(30, 0))
    bad = {"LOAD/0": {"setpoint": "x"}, "LOAD/3": {"count": 1}, "GONE": {"setpoint": 1}}
    faults.kill(hall, SERVERS[1])
    reply = hall.cli("settings", "restore", write_setpoints(tmp_path / "saved", 5, 30, **bad))
    outcomes = {row["device"]: row["outcome"] for row in map(json.loads, reply.out.splitlines())}
    expected = {f"LOAD/{n}": "refused" if n % 3 == 1 else "finished" for n in range(30)}
    assert (reply.code, outcomes) == (4, expected | dict.fromkeys(bad, "invalid"))
    assert having(devices, 5) == {name for name, it in outcomes.items() if it == "finished"}
    assert hall.cli("settings", "restore", tmp_path / "saved").code == 3  # It now changes nothing.


def test_an_interrupted_restore_lists_all_that_it_changed(rig, tmp_path):
    hall, devices = device_halls.start(rig, device_halls.counters(COUNT, 0))
    argv = hall.cli.argv("settings", "restore", write_setpoints(tmp_path / "saved", 5))
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as restore:
        lines = [restore.stdout.readline()]
        restore.send_signal(signal.SIGINT)
        lines += restore.stdout
    listed = {row["device"] for row in map(json.loads, lines)}
    assert restore.returncode == -signal.SIGINT and listed == having(devices, 5)

    rest = hall.cli("settings", "restore", tmp_path / "saved")
    assert len(rest.lines()) == COUNT - len(listed) and len(having(devices, 5)) == COUNT


def test_a_save_that_fails_leaves_the_old_file_and_one_that_works_keeps_its_link(rig, tmp_path):
    hall, _ = device_halls.start(rig, device_halls.counters(300, 0))
    folder = tmp_path / "settings"
    folder.mkdir()
    (file := folder / "aligned.json").write_text("precious")
    file.chmod(0o600)
    (link := folder / "latest.json").symlink_to(file.name)

    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

    argv = hall.cli.argv("settings", "save", link)
    failed = subprocess.run(argv, preexec_fn=limit_files, capture_output=True, text=True)
    assert failed.returncode == 1 and "too large" in failed.stderr
    assert file.read_text() == "precious" and set(folder.iterdir()) == {file, link}

    hall.cli("settings", "save", link).ok()
    assert link.is_symlink() and len(json.loads(file.read_text())) == 300
    assert file.stat().st_mode & 0o777 == 0o600


def swap(one, other):
    aside = one.rename(one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


def test_a_server_refuses_a_folder_that_is_not_its_own_and_leaves_one_that_is_replaced(rig):
    hall, devices = device_halls.start(rig, device_halls.counters(3, 0))
    for n in range(3):
        devices[f"LOAD/{n}"].setpoint = n + 1
    first, second, third = (hall.folders[server] for server in SERVERS)

    faults.kill(hall, *SERVERS[:2])
    swap(first, second)
    reply = hall.cli("node", SERVERS[0], as_json=False)
    assert reply.code == 1 and f"belongs to {SERVERS[1]}" in reply.err
    swap(first, second)

    foreign = shutil.copytree(first, first.with_name("foreign"))
    (foreign / "owner").write_text(f"{SERVERS[0]} 0123456789abcdef\n")
    swap(first, foreign)
    reply = hall.cli("node", SERVERS[0], as_json=False)
    assert reply.code == 1 and "another hall" in reply.err
    swap(first, foreign)

    # As if its disk were mounted only after it has started.
    faults.kill(hall, SERVERS[2])
    disk = third.rename(third.with_name("unmounted"))
    hall.revive(SERVERS[2])
    pid = hall.pids[SERVERS[2]]
    swap(third, disk)
    wait_for("it to leave", lambda: all(it.pid != pid for it in hall.processes()))

    hall.revive(*SERVERS)
    devices = trainline.connect(hall.cli.config)
    assert [devices[f"LOAD/{n}"].setpoint for n in range(3)] == [1, 2, 3]


@pytest.mark.parametrize("page", [0, 1])
def test_a_damaged_history_is_set_aside_and_keeps_no_device_down(rig, page):
    hall, devices = device_halls.start(rig, modules=1)
    devices.timeout = 60
    devices[MOTOR].speed = 3
    hall.cli("down", SERVERS[0]).ok()
    history = hall.folders[SERVERS[0]] / "history.sqlite"
    with open(history, "r+b") as file:
        file.seek(4096 * page)
        file.write(bytes(4096))
    damaged = history.read_bytes()
    hall.revive(SERVERS[0])
    motor = trainline.connect(hall.cli.config, timeout=60)[MOTOR]
    motor.stop().wait()
    motor.speed = 4
    assert [it.value for it in motor.history("speed")] == [3, 4]
    expect.warning(hall, SERVERS[0], "history.sqlite.damaged")
    assert history.with_suffix(".sqlite.damaged").read_bytes()[4096:] == damaged[4096:]


def test_a_damaged_owner_file_is_no_order_to_take_the_folder_over(rig):
    hall, devices = device_halls.start(rig, modules=1)
    devices.set(MOTOR, "speed", 3, timeout=60).wait()
    faults.kill(hall, SERVERS[0])
    (owner := hall.folders[SERVERS[0]] / "owner").write_text("")
    reply = hall.cli("up", SERVERS[0], "--detach")
    assert reply.code == 1 and "owner is damaged" in reply.err
    assert owner.read_text() == ""
