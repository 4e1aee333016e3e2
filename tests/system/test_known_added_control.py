"""An open bug of programs that serve devices. See the README's known issues."""

import device_halls
import pytest
from device_halls import trainline
from test_membership import add
from test_python_devices import table

from trainline_check.rig import faults

MOTOR = '[[devices]]\nname = "M"\nclass = "motor"\n'


class Gauge(trainline.Driver):
    pressure = trainline.Property(1.0)


@pytest.mark.xfail(reason="it keeps the brokers of the file that it started with")
def test_a_python_device_is_reached_through_an_added_control_node(rig):
    hall, _ = device_halls.start(rig, MOTOR + table("G", "Gauge"), modules=1)
    first = hall.spec.nodes("control")
    with trainline.Server(hall.cli.config, "lab", Gauge):
        add(rig, hall, "control")
        hall.cli("reload").ok()
        faults.kill(hall, *first)
        hall.cli("get", "M", "speed", "--timeout", 30).ok()
        assert hall.cli("get", "G", "pressure").code == 0
