"""Known issues of devices."""

import pytest

from devices.test_device_claims import SERVER, Twin, start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


class DrivenTwice(Exception):
    pass


@pytest.mark.xfail(raises=DrivenTwice, reason="claims are lost with all the control nodes' disks")
def test_a_server_that_is_cut_off_keeps_its_devices_though_the_control_disks_are_lost(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin, controls = Twin(rig, hall), hall.spec.nodes("control")
    with rig.network.cut(SERVER, None), rig.network.cut(None, SERVER):
        faults.kill(hall, *controls)
        for node in controls:
            hall.wipe(node)
        hall.revive(*controls)
        with twin.running() as process:

            def is_up():
                return twin.cli.status()[SERVER]["state"] == "up"

            wait_for("the twin to serve or exit", lambda: process.poll() is not None or is_up(), 90)
            if process.poll() is None:
                raise DrivenTwice
