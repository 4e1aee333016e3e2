"""A client at the far end of a long link."""

from device_halls import MOTOR
from slow_link import slow_link

from security.test_security import NATS, port, start
from trainline_check.rig import faults
from trainline_check.rig.client import Client
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for


def far_client(rig, hall, ports, **delays):
    for near in ports:
        slow_link(rig, (HOME, near), near + 2000, **delays)
    text = hall.cli.config.read_text()
    (config := hall.folder / "far.toml").write_text(
        text.replace(f"= {rig.base_port}\n", f"= {rig.base_port + 2000}\n")
    )
    return Client(config)


def test_a_broker_is_reached_although_logging_in_takes_over_two_seconds(rig):
    hall = start(rig, devices=True)
    far = far_client(rig, hall, [port(hall, "control-0", NATS)], connect_s=0.9)
    wait_for("a value", lambda: far("get", MOTOR, "state", "--timeout", 20).code == 0)


def test_a_command_over_a_round_trip_of_half_a_second_needs_no_longer_timeout(rig):
    hall = start(rig, devices=True)
    far = far_client(rig, hall, [port(hall, "control-0", NATS)], connect_s=0.5)
    wait_for("a command", lambda: far("call", MOTOR, "stop").code == 0)


def test_status_hears_a_far_node_unless_it_is_paused(rig):
    hall = start(rig)
    far = far_client(rig, hall, hall.cli.status()["builder-1"]["ports"][:1])
    wait_for("an answer", lambda: far.status()["builder-1"]["state"] == "up")
    with faults.paused(hall, "builder-1"):
        assert far.status()["builder-1"]["state"] == "unresponsive"
