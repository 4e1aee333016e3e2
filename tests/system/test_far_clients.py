"""A client at the far end of a long link."""

from device_halls import MOTOR
from slow_link import slow_link
from test_security import NATS, port, start

from trainline_check.rig.client import Client
from trainline_check.rig.network import HOME
from trainline_check.rig.waiting import wait_for


def test_a_broker_is_reached_although_logging_in_takes_over_two_seconds(rig):
    hall = start(rig, devices=True)
    broker = port(hall, "control-0", NATS)
    slow_link(rig, (HOME, broker), broker + 2000, connect_s=0.9)
    text = hall.cli.config.read_text()
    (config := hall.folder / "far.toml").write_text(
        text.replace(f"= {rig.base_port}\n", f"= {rig.base_port + 2000}\n")
    )
    wait_for("a value", lambda: Client(config)("get", MOTOR, "state", "--timeout", 20).code == 0)
