"""Open bugs of what device servers store. See docs/known-issues.md."""

import struct
from contextlib import suppress

import device_halls
from device_halls import trainline

from devices.test_device_claims import SERVER, TABLE
from devices.test_device_disk_loss import lock_and_await_copy, start_with_valve
from devices.test_known_devices import StillOpen, known
from devices.test_settings_rot import SPEED, flip_a_bit, speed_after_restart
from trainline_check.rig import faults, injected
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import wait_for


@known
def test_a_server_that_loses_its_disk_gets_no_older_setting_while_a_control_node_is_away(rig):
    hall, devices = start_with_valve(rig)
    devices["MOTOR"].speed = 2
    lock_and_await_copy(hall, devices["MOTOR"], "my-scan")
    devices["MOTOR"].unlock()
    faults.kill(hall, "control-1", "control-2")
    devices["MOTOR"].speed = 3
    faults.kill(hall, SERVER, "control-0")
    hall.wipe(SERVER)
    hall.revive("control-1", "control-2")
    if speed_after_restart(hall) == 2:
        raise StillOpen


@known
def test_a_trip_outlives_a_server_that_dies_while_its_disk_is_slow(rig):
    disks = SlowDisks(rig.folder)
    tables = f"{TABLE}\n{device_halls.plugged('S', 'supply')}"
    spec = rig.spec(extra_toml=tables, hall_keys={"device_servers": 1})
    hall = rig.configure(spec, wrappers={SERVER: disks.wrapper(SERVER)})
    hall.revive(*spec.nodes("control"), SERVER)
    devices = trainline.connect(hall.cli.config, timeout=60)
    devices["S"].volts = 500
    pid = hall.pids[SERVER]
    with disks.capped(SERVER, 1):
        with suppress(trainline.Unknown):
            devices["MOTOR"].move(1)  # Its write holds up all later ones.
        injected.ended(SERVER)
        with suppress(trainline.Unknown):
            devices["S"].call("tripAndDie", timeout=10)
        wait_for("its death", lambda: all(it.group != pid for it in processes()))
    hall.revive(SERVER)
    volts = trainline.connect(hall.cli.config, timeout=60)["S"].volts
    if volts == 500:
        raise StillOpen
    assert volts == 0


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
