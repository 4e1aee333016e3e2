"""Callers with no credentials keep nobody from stopping a motor."""

import resource
import socket
from contextlib import closing
from http.client import HTTPSConnection

from device_halls import CAMERA, MOTOR

from security.test_security import CONSOLE, METRICS, NATS, ask, port, start, tls
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for

IMAGES = 2


def strangers(rig, number, count):
    usual, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    rig.stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, (usual, most))
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return [
        rig.stack.enter_context(socket.create_connection((HOME, number), 30)) for _ in range(count)
    ]


def test_a_broker_that_strangers_crowd_turns_no_caller_away(rig):
    hall = start(rig, devices=True)
    crowd = strangers(rig, port(hall, "control-0", NATS), 4500)
    assert {stranger.recv(4) for stranger in crowd} == {b"INFO"}
    wait_for("a stop", lambda: hall.cli("call", MOTOR, "stop").code == 0 or None)
    assert "maximum connections" not in (hall.folder / "data/control-0/nats.log").read_text()


def test_strangers_give_way_to_a_new_caller_and_displace_none_that_has_logged_in(rig):
    hall = start(rig, devices=True)
    console, metrics = (port(hall, "control-0", it) for it in (CONSOLE, METRICS))
    ticket = hall.cli("console").lines()[0]["login_url"].partition("?ticket=")[2]
    login = {"Authorization": f"Bearer {ticket}"}
    images = [it["ports"][IMAGES] for it in hall.cli.status().values() if len(it["ports"]) == 3]
    hall.cli("call", CAMERA, "start").ok()
    wait_for("an image", lambda: hall.cli("image", CAMERA, rig.folder / "a.pgm").code == 0 or None)
    wait_for("the console", lambda: ask(console, "/", tls(hall)))

    with closing(HTTPSConnection(HOME, console, context=tls(hall), timeout=30)) as earlier:
        earlier.request("GET", "/api/session", headers=login)
        earlier.getresponse().read()
        strangers(rig, console, 600)
        response = ask(console, "/api/session", tls(hall), headers=login)
        assert response and response.status == 200
        earlier.request("GET", "/api/session", headers=login)
        assert earlier.getresponse().status == 200

    strangers(rig, metrics, 600)
    assert ask(metrics, "/metrics", tls(hall, "observer"))
    for number in images:
        strangers(rig, number, 100)
    hall.cli("image", CAMERA, rig.folder / "b.pgm").ok()
