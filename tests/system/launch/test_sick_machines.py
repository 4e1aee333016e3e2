"""What `doctor` and `status` say of full or hung disks, and of another release."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from halls import need_privileges

from launch.test_launch import configure
from trainline_check.rig.archive import hung
from trainline_check.rig.disks import VolatileDisk, small_disk


def disk_speed(hall):
    checks = json.loads(hall.cli("doctor", timeout_s=60).out)["checks"]
    (found,) = (it for it in checks if it["check"] == "disk speed")
    return found


def test_doctor_calls_a_nearly_full_disk_full(rig):
    need_privileges()
    hall = configure(rig)
    with small_disk(hall.folder / "data", 10_000_000):
        found = disk_speed(hall)
    assert found["level"] == "warning" and "too full" in found["found"]


def test_doctor_exits_while_a_disk_hangs(rig):
    need_privileges()
    hall = configure(rig)
    data = hall.folder / "data"
    with closing(VolatileDisk(data, rig.folder / "disk.img", 200_000_000)), hung(data):
        found = disk_speed(hall)
    assert found["level"] == "problem" and "hangs" in found["fix"]


def greet(server):
    """As a node of protocol version 1."""
    with server.accept()[0] as call:
        hello = call.recv(28, socket.MSG_WAITALL)
        call.sendall(hello[:8] + (1).to_bytes(4, "little") + hello[12:])


def test_status_names_a_node_of_another_release(rig):
    hall = configure(rig)
    port = hall.cli.status()["builder-0"]["ports"][0]

    with socket.create_server(("127.0.0.1", port)) as server, ThreadPoolExecutor() as pool:
        server.settimeout(30)
        pool.submit(greet, server)
        node = hall.cli.status()["builder-0"]
    assert node["state"] == "unresponsive" and "another release" in node["warnings"][0]


@contextmanager
def builder_of_another_release(hall):
    port = hall.cli.status()["builder-0"]["ports"][0]
    crc = 0  # A node is known to run by a socket that is named for its data_dir's CRC-64.
    for byte in f"{hall.folder / 'data'}/".encode():
        crc ^= byte << 56
        for _ in range(8):
            crc = crc << 1 ^ (0x142F0E1EBA9EA3693 if crc >> 63 else 0)

    def greet_all(server):
        while True:
            with suppress(ConnectionError):
                greet(server)

    with (
        socket.socket(socket.AF_UNIX) as lock,
        socket.create_server(("127.0.0.1", port)) as server,
        ThreadPoolExecutor() as pool,
    ):
        lock.bind(f"\0trainline/{crc:016x}/builder-0")
        lock.listen(1024)
        pool.submit(greet_all, server)
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)


def test_up_fails_while_a_node_of_another_release_runs(rig):
    hall = configure(rig)
    with builder_of_another_release(hall):
        reply = hall.cli("up", "--detach", "builder-0", as_json=False)
    assert reply.code == 1 and "another release" in reply.err, reply


def test_doctor_names_a_node_of_another_release(rig):
    hall = configure(rig)
    with builder_of_another_release(hall):
        reply = hall.cli("doctor", timeout_s=60)
    problems = [it["found"] for it in json.loads(reply.out)["checks"] if it["level"] == "problem"]
    assert reply.code == 1
    assert any("builder-0: it runs another release" in it for it in problems), reply
