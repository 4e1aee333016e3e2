"""A server knows an observer by its name, so no other observer may learn that."""

import socket

from device_halls import MOTOR

from security.test_security import NATS, machine, port, start, tls
from trainline_check.rig.network import HOME


def test_an_observer_does_not_learn_anothers_name(rig):
    hall = start(rig, devices=True)

    def heard_after(broker, lines):
        broker.sendall(lines + b"PING\r\n")
        heard = b""
        while b"PONG\r\n" not in heard:
            more = broker.recv(65536)
            assert more
            heard += more
        return heard

    brokers = []
    for node in hall.spec.nodes("control"):
        plain = socket.create_connection((HOME, port(hall, node, NATS)), 30)
        with plain.makefile() as greeting:
            greeting.readline()
        secure = tls(hall, "observer").wrap_socket(plain, server_hostname=HOME)
        brokers.append(rig.stack.enter_context(secure))
        heard_after(secure, b"CONNECT {}\r\nSUB trainline.view.* 1\r\n")

    machine(hall, "guest", "observer")("get", MOTOR, "state").ok()
    heard = b"".join(heard_after(broker, b"") for broker in brokers)
    assert b"MSG trainline.view." in heard
    assert b"observer-" not in heard
