"""A hall on one machine admits only its owner, root and `hall.users`."""

import os
import re
import shutil
import socket
import stat
import subprocess
import sys
from contextlib import contextmanager, suppress

import karabo_bridge
import pytest
from device_halls import CAMERA, MOTOR
from halls import need_privileges
from live.test_bridge import STRANGER as STRANGER_AT_THE_BRIDGE

from security.test_security import CONSOLE, DEVICES, ETCD, ETCD_PEER, METRICS, NATS, NODE
from trainline_check.rig import viewers
from trainline_check.rig.client import Client
from trainline_check.rig.waiting import wait_for

OWNER, FRIEND, STRANGER = 61001, 61002, 61003
BROKER_KEY, IMAGES = 6, 2


class ClientOf(Client):
    """Another user's commands. File modes do not bind them, since the checkout may be private."""

    def __init__(self, user, hall):
        super().__init__(hall.cli.config)
        self.env = hall.cli.env
        self.prefix = ["setpriv", f"--reuid={user}", "--securebits=+no_setuid_fixup"]
        self.prefix += ["--inh-caps=-all,+dac_override", "--ambient-caps=+dac_override"]

    def argv(self, *words, as_json=True):
        return self.prefix + super().argv(*words, as_json=as_json)


@contextmanager
def as_user(user):
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)


def configure(rig, **keys):
    need_privileges()
    keys["device_servers"] = 1
    return rig.configure(rig.spec(synthetic=True, extra_toml=DEVICES, hall_keys=keys))


def answer(user, port, question, wanted):
    """What the port says to this user, until it has said what is wanted or hangs up."""
    with as_user(user):
        connection = socket.socket()
    said = b""
    with connection, suppress(ConnectionError):
        connection.settimeout(30)
        connection.connect(("127.0.0.1", port))
        connection.sendall(question)
        while not re.search(wanted, said) and (more := connection.recv(65536)):
            said += more
    return said


def http(line, body=""):
    head = f"{line} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()


def test_no_port_serves_another_user(rig):
    (hall := configure(rig)).start()
    hall.cli("call", CAMERA, "start").ok()
    ports = {name: node["ports"] for name, node in hall.cli.status().items()}
    control = ports["control-0"]
    questions = {
        control[ETCD]: (http("POST /v3/kv/range", '{"key": "AA=="}'), b"revision"),
        control[ETCD_PEER]: (http("GET /members"), b"peerURLs"),
        control[CONSOLE]: (http("GET /"), b"200 OK"),
        control[BROKER_KEY]: (b"", b"\n"),
        ports["device-server-0"][IMAGES]: (f"{CAMERA}\n".encode(), b"(?s).{1000}"),
    }
    nodes = ["control-0", "frontend-0", "builder-0", "storage-0", "device-server-0"]
    for node in nodes:
        questions[ports[node][NODE]] = (b"TRAINLN\n" + bytes(20), b"TRAINLN")
        questions[ports[node][METRICS]] = (http("GET /metrics"), b"trainline_")
    assert {*questions, control[NATS]} == {port for node in nodes for port in ports[node]}

    def try_port(port, question, wanted):
        wait_for(f"port {port}", lambda: re.search(wanted, answer(0, port, question, wanted)))
        assert answer(STRANGER, port, question, wanted) == b""

    for port, (question, wanted) in questions.items():
        try_port(port, question, wanted)
    said = answer(STRANGER, control[NATS], b"CONNECT {}\r\nSUB > 1\r\nPING\r\n", b"PONG")
    assert b"PONG" not in said


def test_another_user_can_neither_change_nor_read_anything(rig):
    (hall := configure(rig, users=[str(FRIEND)])).start()
    hall.cli("run", "start", "--trains", 2, "--wait").ok()
    stranger, friend = ClientOf(STRANGER, hall), ClientOf(FRIEND, hall)
    for words in (
        "run delete 1 --yes",
        "run start",
        "run list",
        f"set {MOTOR} targetPosition 5",
        f"get {MOTOR} state",
    ):
        reply = stranger(*words.split())
        assert reply.code != 0, reply
    assert "hall.users" in stranger("run", "list").err
    assert stranger("fetch", 1, rig.folder / "fetched").code == 2

    assert [run["run"] for run in friend("run", "list").lines()] == [1]
    assert friend("get", MOTOR, "targetPosition").one()["value"] == 0
    friend("set", MOTOR, "targetPosition", 1).ok()
    friend("run", "delete", 1, "--yes").ok()


def test_a_user_who_is_added_while_the_hall_runs_is_admitted_by_a_reload(rig):
    (hall := configure(rig, users=[str(FRIEND)])).start()
    console, text = hall.cli.status()["control-0"]["ports"][CONSOLE], hall.cli.config.read_text()
    hall.cli.config.write_text(text.replace(f'"{FRIEND}"', f'"{FRIEND}", "{STRANGER}"'))
    added = ClientOf(STRANGER, hall)
    said = added("run", "list").err
    assert "trainline reload" in said and "is the hall up" not in said

    hall.cli("reload").ok()
    added("run", "start", "--trains", 2, "--wait").ok()
    added("fetch", 1, rig.folder / "fetched").ok()
    added("set", MOTOR, "targetPosition", 1).ok()
    wait_for("the console", lambda: b"200 OK" in answer(STRANGER, console, http("GET /"), b"OK"))

    hall.cli.config.write_text(text)
    reply = hall.cli("reload")
    assert reply.code != 0 and "only while the hall is down" in reply.text


def test_a_plain_user_owns_a_hall_that_root_can_use_and_stop(rig):
    hall = configure(rig)
    (owner := ClientOf(OWNER, hall))("up", "--detach").ok()
    for cli in (owner, hall.cli):
        cli("run", "start", "--trains", 2, "--wait").ok()
        cli("set", MOTOR, "targetPosition", 1).ok()
    assert ClientOf(STRANGER, hall)("run", "list").code == 2
    hall.cli("down").ok()
    assert {node["state"] for node in owner.status().values()} == {"down"}


def test_the_nodes_folders_are_closed_to_others(rig):
    hall = configure(rig, disks=["disk"])
    (hall.folder / "disk").mkdir()
    hall.start()
    folders = [hall.folder / "data" / node for node in hall.cli.status()]
    folders += [hall.folder / "disk" / node for node in hall.spec.nodes("storage")]

    def is_closed(folder):
        return folder.exists() and stat.S_IMODE(folder.stat().st_mode) == 0o700

    wait_for("closed folders", lambda: all(map(is_closed, folders)))


def test_the_bridge_serves_no_other_user(rig):
    (hall := configure(rig)).start()
    with (
        viewers.bridge(hall) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=30) as reader,
    ):
        assert reader.next()[0]
        script = [sys.executable, "-c", STRANGER_AT_THE_BRIDGE, bridge.endpoint, "REQ", "2"]
        assert subprocess.check_output(script, text=True).strip() == "nothing"


@pytest.mark.parametrize("listens", [True, False])
def test_another_user_cannot_take_a_nodes_lock(rig, listens):
    (hall := configure(rig)).start()
    pid = hall.cli.status()["builder-1"]["pid"]
    rows = subprocess.check_output(["ss", "-Hxlp"], text=True).splitlines()
    names = [re.search(r"@(\S+)", row)[1] for row in rows if f"pid={pid}," in row]
    assert names
    hall.cli("down", "builder-1").ok()
    squatters = [rig.stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in names]
    with as_user(STRANGER):
        for squatter, name in zip(squatters, names, strict=True):
            squatter.bind("\0" + name)
            if listens:
                squatter.listen(4096)

    hall.cli("up", "--detach", "builder-1").ok()
    assert hall.cli.status()["builder-1"]["state"] == "up"
    for squatter in squatters:
        squatter.close()
    assert "already running" in hall.cli("node", "builder-1", timeout_s=30).text
    hall.cli("down", "builder-1").ok()
    assert hall.cli.status()["builder-1"]["state"] == "down"


def test_no_node_talks_to_another_user_who_has_taken_a_free_port(rig):
    (hall := configure(rig)).start()
    port = hall.cli.status()["storage-1"]["ports"][NODE]
    hall.cli("down", "storage-1").ok()
    with as_user(STRANGER):
        server = rig.stack.enter_context(socket.create_server(("127.0.0.1", port)))
    server.settimeout(30)
    for _ in range(10):
        with server.accept()[0] as caller, suppress(ConnectionError):
            assert caller.recv(100) == b""


def test_etcd_is_reached_again_after_its_sockets_are_cleaned_away(rig):
    hall = configure(rig)
    (temporary := rig.folder / "tmp").mkdir()
    hall.cli.env["TMPDIR"] = str(temporary)
    hall.start()
    folders = list(temporary.iterdir())
    assert len(folders) == 3
    for folder in folders:
        shutil.rmtree(folder)
    wait_for("new sockets", lambda: len(os.listdir(temporary)) == 3)
    wait_for("a run", lambda: hall.cli("run", "start", "--trains", 2, "--wait").code == 0, 120)


def test_a_listed_users_disown_is_refused_and_not_unknown(rig):
    (hall := configure(rig, users=[str(FRIEND)])).start()
    assert ClientOf(FRIEND, hall)("disown", "gone", "--yes").code == 1
