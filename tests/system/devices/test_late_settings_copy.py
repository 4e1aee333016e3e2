"""Copies of settings on their way to etcd, in a hall of several hosts."""

from device_halls import await_value, trainline

from devices.test_device_claims import MOTOR, SERVER, start
from devices.test_lost_claims import keys_in_etcd
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_paused_control_node_brings_back_no_earlier_setting(rig):
    hall, _ = start(rig, apart=[SERVER])
    motor = trainline.connect(hall.cli.config, timeout=60)[MOTOR]

    motor.speed = 1
    with faults.paused(hall, "control-0"):
        motor.speed = 50
        motor.speed = 2
    hall.await_up(["control-0"])
    hall.record_when_ready("--trains", 10).wait()  # The control nodes have caught up.
    motor.lock("after", 3600)  # It waits for the copy of the earlier settings too.
    faults.kill(hall, SERVER)
    hall.wipe(SERVER)
    hall.revive(SERVER)
    assert motor.speed == 2


def test_settings_with_long_names_are_copied_through_the_relay(rig):
    device, server = "D" * 200, "s" * 64
    texts = {f"a{n:030}": "x" * 560 for n in range(90)} | {"b": "x" * 65_000}

    def fill(self):
        for name, text in texts.items():
            setattr(self, name, text)

    members = {name: trainline.Setting("") for name in texts}
    book = type("Book", (trainline.Driver,), members | {"fill": trainline.command(fill)})
    table = f'[[devices]]\nname = "{device}"\nclass = "Book"\nserver = "{server}"\n'
    hall = rig.configure(rig.spec(extra_toml=table), apart=["builder-0"])
    hall.start()
    with trainline.Server(hall.cli.config, server, book):
        devices = trainline.connect(hall.cli.config, timeout=60)
        await_value(devices[device], "state", "ON")
        devices[device].fill().wait()
        last = f"device-settings/{server}/{device}/b"
        wait_for("the copy", lambda: keys_in_etcd(hall, last), 30)
