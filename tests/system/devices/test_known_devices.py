"""Known issues of devices."""

import pytest
from device_halls import frozen

from devices.test_device_claims import SERVER, Twin, start
from devices.test_lost_claims import lose_control_disks
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


class DrivenTwice(Exception):
    pass


@pytest.mark.xfail(raises=DrivenTwice, strict=True, reason="a stand-in claim knows no host")
def test_a_server_that_was_replaced_stays_out_though_the_control_disks_are_lost(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    faults.kill(hall, SERVER)
    hall.cli("disown", SERVER, "--yes").ok()
    with twin.running() as process:
        twin.await_up()
        with frozen(process):
            lose_control_disks(hall)
            hall.launch(SERVER)
            pid = hall.pids[SERVER]

            def serves():
                return hall.cli("get", "MOTOR", "state").code == 0

            def has_exited():
                return all(it.pid != pid for it in hall.processes())

            wait_for("it to serve or exit", lambda: has_exited() or serves(), 90)
            if not has_exited():
                raise DrivenTwice
