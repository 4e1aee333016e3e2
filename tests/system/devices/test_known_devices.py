"""Known issues of devices."""

import device_halls
import pytest
from device_halls import SERVERS, trainline

from devices.test_device_disk_loss import lock_and_await_copy
from devices.test_moved_devices import PLACED
from trainline_check.rig import faults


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
