"""How nodes are started, found and stopped, and the commands that set a hall up."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import expect
import pytest

from trainline_check.rig.client import Client, default_program
from trainline_check.rig.waiting import wait_for


def configure(rig, **changes):
    return rig.configure(rig.spec(synthetic=True, **changes))


def start(rig, *options):
    hall = configure(rig)
    hall.cli("up", "--detach", *options).ok()
    assert {node["state"] for node in hall.cli.status().values()} == {"up"}
    hall.await_up()
    return hall


def group_of(hall, node):
    return {p.name: p.pid for p in hall.processes() if p.group == hall.pids[node]}


def test_down_finds_paused_nodes_whose_supervisor_and_data_are_gone(rig):
    hall = start(rig)
    (supervisor,) = [p.pid for p in hall.processes() if p.group not in hall.pids.values()]
    os.kill(supervisor, signal.SIGKILL)
    for pid in hall.pids.values():
        os.killpg(pid, signal.SIGSTOP)
    shutil.rmtree(hall.folder / "data")
    assert hall.cli("down").one() == {"stopped": len(hall.pids)}
    assert hall.processes() == []


def test_down_stops_a_paused_supervisor_and_nodes_that_the_file_no_longer_has(rig):
    hall = start(rig)
    for process in hall.processes():
        os.kill(process.pid, signal.SIGSTOP)
    configure(rig, builders=1)
    hall.cli("down").ok()
    assert hall.processes() == []


@pytest.mark.parametrize(
    ("right", "typo"),
    [("builders", "biulders"), ("[hall]", "[hall"), ('"data"', '"dtaa"')],
    ids=["in a key", "in the syntax", "in data_dir"],
)
def test_down_stops_a_hall_whose_file_has_a_typo(rig, right, typo):
    hall = start(rig)
    hall.cli.config.write_text(hall.cli.config.read_text().replace(right, typo))
    assert hall.cli("down", "builder-1").one() == {"stopped": 1}
    assert hall.cli("down").one() == {"stopped": len(hall.pids) - 1}
    assert hall.processes() == []


def test_status_gives_each_nodes_version(rig):
    hall = start(rig, "--no-restart")
    hall.cli("down", "builder-1").ok()
    version = subprocess.check_output([default_program(), "--version"], text=True).split()[1]
    versions = {name: node["version"] for name, node in hall.cli.status().items()}
    assert versions == dict.fromkeys(hall.pids, version) | {"builder-1": None}


def test_fetch_works_when_hdf5_is_told_to_lock_its_files(rig):
    hall = rig.start(dark=False)
    run = hall.record(seconds=1)
    hall.cli.env["HDF5_USE_FILE_LOCKING"] = "TRUE"
    expect.reads_back(hall, run)


def test_down_leaves_another_hall_alone(rig):
    hall = start(rig)
    other = rig.configure(hall.spec, folder="other")
    assert other.cli("down").one() == {"stopped": 0}
    assert {name: node["pid"] for name, node in hall.await_up().items()} == hall.pids


def test_status_and_down_say_when_the_ports_are_another_halls(rig):
    hall = start(rig)
    other = rig.configure(hall.spec, folder="other")
    for command in ("status", "down"):
        assert "another hall" in other.cli(command).ok().err, command
    assert [hall.cli(command).ok().err for command in ("status", "down", "down")] == [""] * 3


def test_another_halls_runs_are_not_started_stopped_or_deleted(rig):
    other = rig.start(rig.spec(hall_keys={"id": "a"}), dark=False, folder="other")
    other.cli("down").ok()
    hall = rig.start(other.spec, dark=False)
    run = hall.record(seconds=1)
    run.wait()
    for words in ("run start --trains 1", "run stop", f"run delete {run.run} --yes"):
        reply = other.cli(*words.split())
        assert reply.code == 2 and "another hall" in reply.err, words
    assert [listed["run"] for listed in hall.cli("run", "list").lines()] == [run.run]
    rig.configure(hall.spec, folder="copy").cli("run", "stop").ok()


def test_a_control_nodes_servers_are_restarted_and_die_with_it(rig):
    hall = start(rig, "--no-restart")
    for server in ("etcd", "nats-server"):
        old = group_of(hall, "control-1")[server]
        os.kill(old, signal.SIGKILL)
        wait_for(server, lambda s=server, o=old: group_of(hall, "control-1").get(s, o) != o)
    hall.await_up()
    os.kill(hall.pids["control-1"], signal.SIGKILL)
    wait_for("the servers to die", lambda: not group_of(hall, "control-1"))


@pytest.mark.parametrize("node", ["storage-1", "control-1", "frontend-1"])
def test_up_straight_after_a_kill_starts_the_node(rig, node):
    hall = start(rig, "--no-restart")
    os.killpg(hall.pids[node], signal.SIGKILL)
    assert hall.cli("up", node, "--detach").one()["started"] == [node]
    assert hall.cli.status()[node]["state"] == "up"


def test_up_does_not_wait_for_nodes_that_are_down_or_paused(rig):
    hall = configure(rig)
    for node in ("builder-0", "control-0"):
        assert hall.cli("up", node, "--detach").one()["started"] == [node]
    paused = hall.cli.status()["builder-0"]["pid"]
    os.killpg(paused, signal.SIGSTOP)
    assert "builder-0" not in hall.cli("up", "--detach").one()["started"]
    assert hall.cli.status()["builder-0"]["pid"] == paused


def test_up_first_names_the_nodes_that_know_why_they_wait(rig):
    hall = start(rig)
    hall.cli("down").ok()
    hall.spec.write(hall.cli.config, rig.base_port + 20)

    def first_complaint():
        return hall.cli("up", "frontend-0", "control-0", "--detach").one()["waiting"][0]

    wait_for("`up` to name the cause", lambda: "sole-survivor" in first_complaint())


def test_simultaneous_ups_run_each_node_once(rig):
    hall = configure(rig)
    with ThreadPoolExecutor() as pool:
        for reply in pool.map(lambda _: hall.cli("up", "--detach"), range(3)):
            reply.ok()
    hall.await_up()
    assert hall.cli("node", "storage-0").code == 3
    assert hall.cli("down").one() == {"stopped": len(hall.pids)}
    assert hall.processes() == []


def test_a_busy_port_is_named_and_nothing_starts(rig):
    hall = configure(rig)
    port = hall.cli.status()["control-2"]["ports"][-2]
    with socket.create_server(("127.0.0.1", port)):
        for command in (["up", "--detach"], ["node", "control-2"], ["doctor"]):
            reply = hall.cli(*command)
            assert reply.code == 1
            assert f"control-2 cannot listen on port {port}" in reply.text
    assert hall.processes() == []


def test_a_node_that_dies_at_the_start_is_quoted(rig):
    hall = configure(rig)
    (hall.folder / "data/storage-1/node.log").mkdir(parents=True)
    reply = hall.cli("up", "--detach", as_json=False)
    assert reply.code == 1
    assert "storage-1 exited with 1" in reply.err
    assert "node.log" in reply.err


def test_a_node_tells_systemd_only_when_it_is_ready(rig):
    hall = rig.configure()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("")  # An abstract name.
        hall.cli.env["NOTIFY_SOCKET"] = "@" + systemd.getsockname()[1:].decode()
        hall.launch("builder-0")
        del hall.cli.env["NOTIFY_SOCKET"]
        wait_for("an answer", lambda: "uptime_s" in hall.cli.status()["builder-0"])
        assert not select.select([systemd], [], [], 0)[0]
        hall.revive(*hall.spec.nodes("control"))
        systemd.settimeout(20)
        assert systemd.recv(100) == b"READY=1"


def test_down_with_a_name_stops_that_node_alone_and_for_good(rig):
    hall = rig.configure()
    hall.cli("up", "--detach").ok()
    before = hall.await_up()
    assert hall.cli("down", "storage-1").one() == {"stopped": 1}
    assert hall.cli("down", "storage-9").code == 2
    hall.record(seconds=1).wait()
    after = hall.cli.status()
    assert [name for name in before if after[name]["pid"] != before[name]["pid"]] == ["storage-1"]
    assert after["storage-1"]["state"] == "down"


def test_further_sigterms_do_not_cut_a_shutdown_short(rig):
    hall = start(rig, "--no-restart")
    hall.cli("down", "control-1").ok()
    with subprocess.Popen(hall.cli.argv("node", "control-1"), env=hall.cli.env) as node:
        try:
            hall.await_up()
        finally:
            wait_for("it to end", lambda: node.terminate() or node.poll() is not None, 60, 0.001)
    assert node.returncode == 0


def test_up_refuses_a_machine_that_has_no_nodes(rig):
    # The address is reserved for documentation, and nothing dials it here.
    spec = rig.spec(synthetic=True)
    hosts = dict.fromkeys(spec.nodes(), "192.0.2.1")
    reply = configure(rig, hosts=hosts).cli("up", "--detach")
    assert reply.code == 2
    assert "no node's host is this machine" in reply.err


def test_init_writes_a_hall_that_doctor_accepts_and_that_records(rig):
    hall = configure(rig)
    assert hall.cli("init").code == 2
    hall.cli("init", "--force", "--data-dir", 'mes "données"').ok()
    text = hall.cli.config.read_text().replace("7400", str(rig.base_port))
    hall.cli.config.write_text(text)
    assert hall.cli("doctor").one()["healthy"]
    hall.cli("up", "--detach").ok()
    assert hall.cli("run", "start", "--trains", 5, "--wait").lines()[1]["complete"] == 5
    assert hall.cli("doctor").one()["healthy"]
    assert (hall.folder / 'mes "données"/storage-0/runs').is_dir()


def test_init_gives_storage_and_control_nodes_different_hosts(tmp_path):
    cli = Client(tmp_path / "hall.toml")
    assert cli("init", "--hosts", "a b").code == 2
    cli("init", "--hosts", "a,b", "c").ok()
    entries = [line.split(" = ") for line in cli.config.read_text().splitlines()]
    for role in ("storage-", "control-"):
        assert sorted(json.loads(e[1]) for e in entries if e[0].startswith(role)) == list("abc")


def test_doctor_says_how_to_fix_too_little_memory(rig):
    reply = configure(rig, buffer_s=3600, frames=2700, rows=512, cols=128).cli("doctor")
    assert reply.code == 1
    (memory,) = [check for check in json.loads(reply.out)["checks"] if check["check"] == "memory"]
    assert memory["level"] == "problem"
    assert "buffer_s" in memory["fix"]


@pytest.mark.parametrize(
    ("words", "offered"),
    [
        (["doc"], "doctor"),
        (["run", "sta"], "start"),
        (["up", "--no"], "--no-restart"),
        (["node", "con"], "control-0 control-1 control-2"),
    ],
)
def test_bash_completes_commands_options_and_nodes(tmp_path, words, offered):
    Path(tmp_path, "trainline.toml").touch()
    script = """source <("$0" completion); COMP_WORDS=("$0" "$@"); COMP_CWORD=$#
                _trainline "$0"; echo "${COMPREPLY[@]}" """
    argv = ["bash", "-c", script, default_program(), *words]
    assert subprocess.check_output(argv, cwd=tmp_path, text=True).strip() == offered
