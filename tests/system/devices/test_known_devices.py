"""Known issues of devices."""

import device_halls
import pytest
from device_halls import SERVERS, trainline

from devices.test_device_claims import SERVER, Twin, start
from devices.test_device_disk_loss import lock_and_await_copy
from devices.test_moved_devices import PLACED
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


@pytest.mark.xfail(raises=AssertionError, reason="settings and their copies are kept by server")
def test_a_finished_setting_follows_its_device_to_another_server(rig):
    hall, devices = device_halls.start(rig, PLACED(SERVERS[0]), modules=1)
    devices.timeout = 60
    devices["X"].speed = 20
    lock_and_await_copy(hall, devices["X"], "me")
    faults.kill(hall, *SERVERS[:2])
    config = hall.cli.config
    config.write_text(config.read_text().replace(PLACED(SERVERS[0]), PLACED(SERVERS[1])))
    hall.revive(*SERVERS[:2])
    assert trainline.connect(config, timeout=60)["X"].speed == 20
