"""The command line keeps the contract that outside scripts rely on."""

import json
import os
import signal
import subprocess
import time
from dataclasses import replace

import expect
import h5py
import numpy as np
import pytest

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def refused(hall, *words):
    """`up` exits 2 with these words, and starts nothing."""
    reply = hall.cli("up", "--detach", as_json=False)
    assert reply.code == 2, reply.text
    assert [word for word in words if word not in reply.err] == [], reply.err
    assert hall.processes() == []


BAD_CONFIGURATIONS = {
    "misspelt key": ("[hall]\nbuilder = 4", "builder"),
    "misspelt table": ("[detektor]\nrows = 4", "detektor"),
    "wrong type": ('[hall]\nbuilders = "four"', "builders"),
    "no builders": ("[hall]\nbuilders = 0", "builders"),
    "negative": ("[detector]\nrows = -1", "rows"),
    "no rate": ("[detector]\ntrain_rate_hz = 0", "train_rate_hz"),
    "unknown source": ('[detector]\nsource = "camera"', "source"),
    "replay of nothing": ('[detector]\nsource = "replay"', "replay_file"),
    "ports past 65535": ("[hall]\nbase_port = 65530", "base_port"),
    "host of no node": ('[hosts]\nbuilder-40 = "localhost"', "builder-40"),
    "one storage node": ("[hall]\nstorage = 1", "redundancy"),
    "two control nodes": ("[hall]\ncontrol = 2", "redundancy"),
    "home folder": ('[hall]\ndata_dir = "~/data"', "not expanded"),
    "not TOML": ("[hall\n", "1"),
}


@pytest.mark.parametrize(("text", "key"), BAD_CONFIGURATIONS.values(), ids=BAD_CONFIGURATIONS)
def test_a_bad_configuration_is_refused_by_file_and_key(rig, text, key):
    hall = rig.configure()
    hall.cli.config.write_text(text)
    refused(hall, "hall.toml", key)


def dataset(name="data", images=1, rows=0, dtype="u2"):
    def write(path, shape):
        with h5py.File(path, "w") as file:
            size = (round(images * shape.frames), shape.rows + rows, shape.cols)
            file[name] = np.zeros(size, dtype)

    return write


BAD_REPLAYS = {
    "absent": lambda path, shape: None,
    "not HDF5": lambda path, shape: path.write_text("pixels"),
    "no such dataset": dataset(name="images"),
    "wrong type": dataset(dtype="f4"),
    "wrong image size": dataset(rows=1),
    "no images": dataset(images=0),
}


@pytest.mark.parametrize("write_bad", BAD_REPLAYS.values(), ids=BAD_REPLAYS)
def test_a_bad_replay_file_is_refused_by_name(rig, write_bad):
    spec = rig.spec(modules=2, replay_file=str(rig.folder / "module{module}.h5"))
    dataset()(rig.folder / "module0.h5", spec.shape)
    write_bad(rig.folder / "module1.h5", spec.shape)
    refused(rig.configure(spec), "module1.h5", "replay_")


def test_bad_usage_exits_2(rig):
    cli = rig.configure().cli
    for words in (
        "frobnicate",
        "run start --trains 0",
        "run start --trains -1",
        "run start --processing cooked",
        "run wait",
        "ledger first",
        "fetch 1",
        "up builder-99",
        "node nobody",
    ):
        assert cli(*words.split()).code == 2, words
    cli.config.unlink()
    assert cli("status").code == 2


def test_bad_usage_names_the_first_wrong_word(rig):
    cli = rig.configure().cli
    for words, cause in {
        "run strat": "no command is named strat; did you mean start?",
        "start": "no command is named start; did you mean run start?",
        "run start --train 5": "no option is named --train; did you mean --trains?",
        "run start --train=5": "no option is named --train; did you mean --trains?",
        "--json status": "options go after the command's name",
        "run start --trains 0": "--trains",
    }.items():
        reply = cli(*words.split())
        assert reply.code == 2 and cause in reply.err, words


def test_a_file_as_people_save_it_works(rig):
    hall = rig.configure(folder="mesures d'été 1")
    text = hall.cli.config.read_text().replace("buffer_s = 2.0", "buffer_s = 2")
    hall.cli.config.write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    hall.start()
    hall.take_dark()
    expect.flawless(hall, hall.record(seconds=1))


def test_status_describes_each_node_and_its_process_group(rig):
    hall = rig.start(dark=False)
    status = hall.cli.status()
    assert sorted(status) == sorted(hall.spec.nodes())
    for name, node in status.items():
        assert (node["state"], node["role"]) == ("up", name.rpartition("-")[0])
        assert node["data_dir"] == str(hall.folder / "data" / name)
        assert os.getpgid(node["pid"]) == node["pid"]
        members = sorted(p.name for p in hall.processes() if p.group == node["pid"])
        # The other `trainline` of a control node serves the console.
        servers = ["etcd", "nats-server", "trainline"] if node["role"] == "control" else []
        assert members == [*servers, "trainline"]
    ports = [port for node in status.values() for port in node["ports"]]
    assert len(set(ports)) == len(ports)
    assert rig.base_port <= min(ports) <= max(ports) < rig.base_port + 2000
    assert sum(status[node]["leader"] for node in hall.spec.nodes("control")) == 1


def test_status_works_with_nodes_dead_or_frozen(rig):
    hall = rig.start(dark=False)
    dead = ["control-0", "control-1", "storage-0"]
    faults.kill(hall, *dead)
    with faults.paused(hall, "builder-0"):
        status = hall.cli.status()
    assert [status[node]["state"] == "up" for node in [*dead, "builder-0"]] == [False] * 4
    assert status["builder-0"]["pid"] == hall.pids["builder-0"]


def test_commands_fail_clearly_with_the_hall_down(rig):
    cli = rig.configure().cli
    assert {node["state"] == "up" for node in cli.status().values()} == {False}
    cli("down").ok()
    assert cli("run", "start").code == 3
    for words in ("run list", "ledger 1", "verify 1"):
        reply = cli(*words.split(), timeout_s=60)
        assert reply.code != 0 and reply.err, words


def test_console_says_when_the_hall_is_down(rig):
    hall = rig.configure()
    reply = hall.cli("console")
    assert reply.lines() and "is the hall up?" in reply.err
    hall.start()
    assert hall.cli("console").err == ""


def test_devices_says_why_it_lists_none(rig):
    cli = rig.configure().cli
    reply = cli("devices")
    assert reply.lines() == [] and "has no [[devices]]" in reply.err
    cli.config.write_text(cli.config.read_text() + '\n[[devices]]\nname = "EXP/MOTOR/X"\n')
    reply = cli("devices", "MOTOR")
    assert reply.lines() == [] and "no device matches" in reply.err


def test_an_unknown_run_fails(rig):
    hall = rig.start(dark=False)
    for words in ("run wait 7", "ledger 7", "ledger 7 --follow", "verify 7"):
        assert hall.cli(*words.split(), timeout_s=20).code in (1, 2), words
    assert hall.cli("fetch", 7, hall.folder / "out").code in (1, 2)


def test_up_twice_changes_nothing_and_down_leaves_nothing(rig):
    hall = rig.start(dark=False)
    before = dict(hall.pids)
    hall.start()
    assert hall.pids == before
    with faults.paused(hall, "builder-0"):
        hall.cli("down").ok()
        groups = set(before.values())
        assert [process for process in hall.processes() if process.group in groups] == []
    wait_for("the supervisor to end", lambda: not hall.processes(), 10)


def test_up_restarts_crashed_nodes(rig):
    hall = rig.configure()
    hall.cli("up", "--detach").ok()
    assert {node["state"] for node in hall.cli.status().values()} == {"up"}
    hall.await_up()
    before, victims = dict(hall.pids), ["frontend-0", "builder-0", "storage-0", "control-0"]
    faults.kill(hall, *victims)
    hall.await_up()
    assert sorted(node for node in before if hall.pids[node] != before[node]) == sorted(victims)
    expect.flawless(hall, hall.record(seconds=1))


def test_no_restart_leaves_a_node_down_until_it_is_named(rig):
    hall = rig.start()
    faults.kill(hall, "builder-0", "builder-1")
    expect.flawless(hall, hall.record(seconds=3))
    hall.revive("builder-0")
    assert hall.cli.status()["builder-1"]["state"] != "up"


def test_up_in_the_foreground_stops_its_nodes_on_ctrl_c(rig):
    hall = rig.configure()
    with subprocess.Popen(hall.cli.argv("up", as_json=False), env=hall.cli.env) as up:
        try:
            hall.await_up()
        finally:
            up.send_signal(signal.SIGINT)
    assert hall.processes() == []


def test_runs_and_constants_outlast_a_restart(rig):
    hall = rig.start()
    before = hall.record(seconds=2)
    before.wait()
    hall.cli("down").ok()
    hall.start()
    after = hall.record(seconds=1)
    assert after.history.started["processing"] == "offset"
    expect.flawless(hall, after)
    expect.flawless(hall, before)


def test_a_dark_run_of_another_shape_is_not_used(rig):
    hall = rig.start(rig.spec(synthetic=True))
    hall.cli("down").ok()
    shape = replace(hall.spec.shape, rows=8)
    changed = rig.start(replace(hall.spec, shape=shape), dark=False)
    run = changed.record(seconds=1)
    assert run.history.started["processing"] == "raw"
    expect.flawless(changed, run)
    assert changed.cli("run", "start", "--processing", "offset").code in (1, 2, 3)


def test_an_open_ended_run_blocks_others_until_it_is_stopped(rig):
    hall = rig.start()
    run = hall.record()
    assert run.history.started["last_train"] is None
    assert hall.cli("run", "list").lines()[-1]["last_train"] is None
    assert hall.cli("run", "start").code == 3
    run.await_trigger(run.first + 20)
    assert len(run.read_ledger()) <= 21 + (time.time() - run.trigger_of(run.first + 20)) * 10
    hall.cli("run", "stop").ok()
    expect.flawless(hall, run)
    assert run.last >= run.first + 20


def test_a_run_cut_short_lowers_its_last_train(rig):
    hall = rig.start()
    run = hall.record(seconds=600)
    run.await_trigger(run.first + 5)
    hall.cli("run", "stop").ok()
    expect.flawless(hall, run)
    assert run.first + 5 <= run.last < run.first + 60


def test_a_run_stopped_at_once_closes(rig):
    hall = rig.start(rig.spec(rate_hz=0.5, buffer_s=4), dark=False)
    run = hall.record()
    hall.cli("run", "stop").ok()
    expect.sound(hall, run)


def test_of_simultaneous_starts_one_wins(rig):
    hall = rig.start(dark=False)
    starts = [subprocess.Popen(hall.cli.argv("run", "start")) for _ in range(6)]
    assert sorted(start.wait() for start in starts) == [0, 3, 3, 3, 3, 3]
    assert len(hall.cli("run", "list").lines()) == 1


def test_start_with_wait_prints_two_lines_and_times_follow_the_clock(rig):
    hall = rig.start(dark=False)
    asked_at = time.time()
    started, totals = hall.cli("run", "start", "--trains", 12, "--wait").lines()
    assert started.keys() >= {"run", "first_train", "last_train", "first_trigger_at", "processing"}
    assert totals.items() >= {"run": 1, "complete": 12, "partial": 0, "lost": 0}.items()
    assert started["last_train"] - started["first_train"] == 11
    for position, row in enumerate(hall.cli("ledger", 1).lines()):
        trigger = started["first_trigger_at"] + position / 10
        assert row["triggered_at"] == pytest.approx(trigger, abs=1e-3)
        assert asked_at < row["triggered_at"] <= row["decided_at"] < time.time()
    assert len(hall.cli("ledger", 1, "--follow").lines()) == 12


def test_follow_exits_non_zero_when_it_is_cut_off(rig):
    hall = rig.start(dark=False)
    run = hall.record()
    argv = hall.cli.argv("ledger", run.run, "--follow")
    follower = subprocess.Popen(argv, stdout=subprocess.PIPE)
    rig.stack.callback(follower.kill)
    assert json.loads(follower.stdout.readline())["outcome"] == "complete"
    hall.kill_everything()
    follower.communicate(timeout=120)
    assert follower.returncode != 0


def test_output_for_people_is_not_json(rig):
    hall = rig.start()
    run = hall.record(seconds=1)
    for words in (["status"], ["run", "wait", run.run], ["run", "list"], ["ledger", run.run]):
        text = hall.cli(*words, as_json=False).ok().out
        assert text and not text.startswith("{"), words
