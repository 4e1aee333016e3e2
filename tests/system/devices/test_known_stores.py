"""Open bugs of what device servers store. See docs/known-issues.md."""

import struct

from device_halls import trainline

from devices.test_device_claims import SERVER
from devices.test_device_disk_loss import start_with_valve
from devices.test_known_devices import StillOpen, known
from devices.test_settings_rot import SPEED, flip_a_bit
from trainline_check.rig.waiting import wait_for


@known
def test_a_flipped_bit_puts_no_value_in_the_history_that_a_device_never_had(rig):
    hall, devices = start_with_valve(rig)
    first = devices["MOTOR"].speed
    devices["MOTOR"].speed = SPEED

    def speeds():
        motor = trainline.connect(hall.cli.config, timeout=60)["MOTOR"]
        return {it.value for it in motor.history("speed")}

    wait_for("the history", lambda: SPEED in speeds())
    hall.cli("down", SERVER).ok()
    flip_a_bit(hall.folders[SERVER] / "history.sqlite", struct.pack("<d", SPEED), 6)
    hall.revive(SERVER)
    if made_up := speeds() - {None, first, SPEED}:
        raise StillOpen(made_up)
