"""What becomes of connections that make no sense, in a hall of several hosts."""

import os
import selectors
import socket
import struct
import time
from contextlib import ExitStack
from pathlib import Path

import expect

from security.test_security import ETCD, NODE, start
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for


def resident_bytes(hall):
    pages = (int(Path(f"/proc/{p.pid}/statm").read_text().split()[1]) for p in hall.processes())
    return sum(pages) * os.sysconf("SC_PAGE_SIZE")


def await_dropped(connections, timeout_s):
    """The ports whose connections are still open after this long."""
    deadline = time.monotonic() + timeout_s
    with selectors.DefaultSelector() as selector:
        for connection, number in connections:
            selector.register(connection, selectors.EVENT_READ, number)
        while selector.get_map() and time.monotonic() < deadline:
            for key, _ in selector.select(0.1):
                try:
                    if key.fileobj.recv(1 << 16):
                        continue
                except ConnectionError:
                    pass
                selector.unregister(key.fileobj)
        return {key.data for key in selector.get_map().values()}


def half_a_handshake(host, node):
    """A client's hello that the node takes, and after which it waits for more."""
    role = ["frontend", "builder", "storage", "control", "device-server"].index(node["role"])
    layout = struct.Struct("<8s5I")

    def greet(version):
        hello = layout.pack(b"TRAINLS\n", version, 5, 77, role, 0)
        with socket.create_connection((host, node["ports"][NODE]), 20) as connection:
            connection.sendall(hello)
            return hello, layout.unpack(connection.recv(layout.size, socket.MSG_WAITALL))

    # A refusal tells the node's version, and is not addressed to the caller.
    _, (_, version, *_, addressee) = greet(0)
    assert addressee != 77
    hello, (*_, addressee) = greet(version)
    assert addressee == 77
    return hello


def test_stray_connections_to_every_port_are_dropped_and_cost_no_train(rig):
    hall = start(rig, devices=True)
    hall.take_dark()
    status = hall.cli.status()
    nodes = ["frontend-0", "builder-0", "storage-0", "control-0", "device-server-0"]
    run = hall.record(seconds=20)
    wait_for("the run to be under way", lambda: len(run.history.heard()) > 20 or None)
    before = resident_bytes(hall)

    with ExitStack() as stack:
        connections = []
        for node in nodes:
            host = rig.network.addresses.get(node, HOME)
            hello = half_a_handshake(host, status[node])
            strays = [b"", b"\x16\x03\x01", hello, b"GET / HTTP/1.1\r\n\r\n", b"\xff" * (4 << 20)]
            for number in set(status[node]["ports"]) - {status["control-0"]["ports"][ETCD]}:
                for stray in strays * 10:
                    connection = stack.enter_context(socket.create_connection((host, number), 20))
                    connection.setblocking(False)
                    connection.send(stray)
                    connections.append((connection, number))
        grown = resident_bytes(hall) - before
        assert await_dropped(connections, 10) == set()
    assert grown < 100e6
    expect.flawless(hall, run)
    after = hall.cli.status()
    assert all((after[n]["state"], after[n]["pid"]) == ("up", status[n]["pid"]) for n in status)
