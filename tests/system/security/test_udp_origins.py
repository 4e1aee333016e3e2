"""A hall takes a detector's packets only from where its detector can be."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from detector.test_udp import command_line, udp_hall
from halls import need_privileges

from security.test_local_users import FRIEND, STRANGER
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.waiting import wait_for

SIZES = {"modules": 1, "builders": 1, "storage": 2, "frames": 1, "rows": 16, "cols": 256}
AFAR = "198.19.0.9"
SEND = """
import os, socket, struct, sys, time
user, source, host, port, pixel_bytes = sys.argv[1:]
os.seteuid(int(user))
out = socket.socket(type=socket.SOCK_DGRAM)
out.bind((source, 0))
for train in range(1, 2000):
    header = struct.pack("<QIIQQHHHHIHBB", train, 10, 0, train, 0, 0, 0, 0, 0, 0, 0, 3, 2)
    out.sendto(header + bytes(int(pixel_bytes)), (host, int(port)))
    time.sleep(0.1)
"""


def send(rig, user, source, host, prefix=(), pixel_bytes=8192):
    argv = [*prefix, sys.executable, "-c", SEND, str(user), source, host, str(rig.base_port)]
    argv.append(str(pixel_bytes))
    rig.stack.callback(rig.stack.enter_context(subprocess.Popen(argv)).kill)


def frontend(hall):
    return hall.cli.status()["frontend-0"]


def await_ignored(hall, words):
    def verdict():
        status = frontend(hall)
        assert not status.get("packets")
        return words in str(status.get("warnings")) or None

    wait_for("a warning", verdict)


def test_another_user_of_the_machine_is_no_detector(rig):
    need_privileges()
    spec = rig.with_udp(rig.spec(hall_keys={"users": [str(FRIEND)]}, **SIZES))
    hall = rig.start(spec, dark=False)
    send(rig, STRANGER, "127.0.0.1", "127.0.0.1")
    await_ignored(hall, f"user {STRANGER}")
    send(rig, FRIEND, "127.0.0.1", "127.0.0.1")
    wait_for("packets", lambda: frontend(hall).get("packets") or None)


def start_beside_two_machines(rig):
    """The hall, and the prefixes of commands on them. The second also has the address AFAR."""
    need_privileges()
    network = Network(["detector", "other"])
    rig.stack.callback(network.close)
    hall = udp_hall(rig, SIZES, udp_host="0.0.0.0")
    other = network.prefix("other")
    subprocess.check_call([*other, "ip", "address", "add", f"{AFAR}/32", "dev", "eth0"])
    subprocess.check_call(["ip", "route", "add", AFAR, "dev", "switch"])
    return hall, network.prefix("detector"), other


@pytest.mark.parametrize("place", ["another subnet", "its subnet", "this machine"])
def test_a_detector_is_another_machine_that_sends_jumbo_frames(rig, place):
    hall, detector, other = start_beside_two_machines(rig)
    subprocess.check_call([*other, "ip", "link", "set", "eth0", "mtu", "1500"])
    if place == "another subnet":
        send(rig, 0, AFAR, HOME, other)
        await_ignored(hall, f"{AFAR}, which is in another subnet")
    elif place == "its subnet":
        send(rig, 0, "0.0.0.0", HOME, other)
        await_ignored(hall, "no jumbo frames")
    else:
        send(rig, STRANGER, HOME, HOME)
        await_ignored(hall, f"user {STRANGER}")
    send(rig, 0, "0.0.0.0", HOME, detector)
    wait_for("packets", lambda: frontend(hall).get("packets") or None)


def test_a_detector_may_have_an_address_of_another_subnet(rig):
    hall, _, other = start_beside_two_machines(rig)
    send(rig, 0, AFAR, HOME, other)
    wait_for("packets", lambda: frontend(hall).get("packets") or None)


def test_small_datagrams_from_another_machine_are_not_blamed_on_the_detector(rig):
    hall, _, other = start_beside_two_machines(rig)
    send(rig, 0, "0.0.0.0", HOME, other, pixel_bytes=0)
    await_ignored(hall, "too small to be a detector's")
    assert "sends packets of" not in hall.cli("run", "start", "--trains", 1).text


def test_the_emulator_keeps_its_socket_until_its_packets_have_been_read(rig):
    hall = udp_hall(rig, SIZES)
    [intake] = {p.pid for p in hall.processes() if b"\0intake\0" in command_line(p.pid)}
    os.kill(intake, signal.SIGSTOP)
    try:
        # The second packet is read only once the first one's owner has been found.
        emulator = rig.emulate(hall, "--trains", 2, wait=False)
        wait_for("its packet", lambda: unread_bytes(intake, rig.base_port) or None)
        with suppress(subprocess.TimeoutExpired):
            emulator.wait(1)
    finally:
        os.kill(intake, signal.SIGCONT)
    wait_for("packets", lambda: frontend(hall).get("packets") or None)
    assert emulator.wait() == 0


def unread_bytes(pid, port):
    sockets = (line.split() for line in Path(f"/proc/{pid}/net/udp").read_text().splitlines())
    return sum(int(it[4].split(":")[1], 16) for it in sockets if it[1].endswith(f":{port:04X}"))
