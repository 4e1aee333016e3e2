"""What `doctor` and `status` say of full or hung disks, and of another release."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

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


def test_status_names_a_node_of_another_release(rig):
    hall = configure(rig)
    port = hall.cli.status()["builder-0"]["ports"][0]

    def greet(server):
        with server.accept()[0] as call:
            hello = call.recv(28, socket.MSG_WAITALL)
            call.sendall(hello[:8] + (1).to_bytes(4, "little") + hello[12:])

    with socket.create_server(("127.0.0.1", port)) as server, ThreadPoolExecutor() as pool:
        server.settimeout(30)
        pool.submit(greet, server)
        node = hall.cli.status()["builder-0"]
    assert node["state"] == "unresponsive" and "another release" in node["warnings"][0]
