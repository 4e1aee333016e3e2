"""What a driver is given as it starts is what its hardware last had, or it does not start."""

import shutil
import time
from contextlib import ExitStack, contextmanager

import device_halls
import pytest
from device_halls import await_value, trainline

from devices.test_python_devices import table
from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks

PROGRAM = """
import signal, sys, trainline

class Supply(trainline.Driver):
    given = trainline.Property(float)
    volts = trainline.Setting(100.0, limits=(float(sys.argv[2]), 1000), allowed_in=["ON", "MOVING"])
    gain = trainline.Setting(5.0)

    def __init__(self):
        self.given = self.volts

    def set_volts(self, to):
        while to == 0:
            yield 0.05

    def set_gain(self, to):
        self.gain = to
        self.remember("gain")
        while to == 1:
            yield 0.05

    @trainline.command
    def off(self):
        self.volts = 0

    @trainline.command
    def trip(self):
        self.after(0, self.off)

    @trainline.command
    def burn_out(self):
        self.after(0, lambda: self.off() or 1 / 0)

    @trainline.command
    def stop(self):
        pass

    def close(self):
        self.gain = 0

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
with trainline.Server(sys.argv[1], "lab", Supply):
    print(flush=True)
    signal.sigwait([signal.SIGTERM])
"""


class Lab:
    def __init__(self, rig, keys=""):
        self.hall, _ = device_halls.start(rig, table("S", "Supply", keys), modules=1)

    @contextmanager
    def life(self, crashes=False, lowest=0):
        with device_halls.python(PROGRAM, self.hall.cli.config, str(lowest)) as program:
            try:
                assert "\n" in program.stdout  # Lines of the server's log may come first.
                yield trainline.connect(self.hall.cli.config, timeout=60)["S"]
            finally:
                program.kill() if crashes else program.terminate()

    def set_with_copy(self, name, value):
        self.hall.cli("set", "S", name, value, "--timeout", 60).ok()

    def lose_disk(self):
        shutil.rmtree(self.hall.folder / "data/lab")


@pytest.mark.parametrize("how", ["off", "trip"])
def test_a_restart_does_not_undo_what_the_driver_did(rig, how):
    lab = Lab(rig)
    with lab.life(lowest=10) as supply:  # So no client could write 0.
        supply.volts, supply.gain = 500, 7
        supply.call(how)
        await_value(supply, "volts", 0)
    with lab.life(lowest=10) as supply:
        assert (supply.given, supply.gain) == (0, 7)


def test_a_command_counts_though_a_stopped_ramp_had_the_same_goal(rig):
    lab = Lab(rig)
    with lab.life(crashes=True) as supply:
        supply.volts = 0
        supply.stop()
        supply.off().wait()
    with lab.life() as supply:
        assert supply.given == 0


@pytest.mark.parametrize("crashes", [False, True])
@pytest.mark.parametrize("chosen", [100, 500])
def test_a_ramp_down_that_was_cut_short_is_neither_completed_nor_undone(rig, crashes, chosen):
    lab = Lab(rig)
    with lab.life(crashes) as supply:
        supply.volts = 500
        supply.gain = 1  # It never finishes, but its driver vouches for it.
        supply.volts = 0
    with lab.life() as supply:
        assert (supply.state, supply.given, supply.volts) == ("ERROR", None, None)
        with pytest.raises(trainline.Failed, match=r"once you set .*volts"):
            supply.reset()
        with pytest.raises(trainline.Refused, match=r"volts to 500.* or 100"):
            supply.volts = 20
        supply.volts = chosen
        assert (supply.state, supply.given, supply.gain) == ("ON", chosen, 1)


def test_a_stored_value_that_no_longer_fits_is_not_replaced_by_the_first(rig):
    lab = Lab(rig)
    with lab.life() as supply:
        supply.volts = 5
    with lab.life(lowest=10) as supply:
        assert (supply.state, supply.given) == ("ERROR", None)


@pytest.mark.parametrize("chosen", [100, 500])
def test_values_from_a_copy_wait_until_they_are_confirmed(rig, chosen):
    lab = Lab(rig)
    with lab.life(crashes=True) as supply:
        lab.set_with_copy("volts", 500)
        faults.kill(lab.hall, "control-1", "control-2")
        lab.set_with_copy("volts", 20)  # Only control-0 has it.
    faults.kill(lab.hall, "control-0")
    lab.lose_disk()
    lab.hall.revive("control-1", "control-2")
    for _ in range(2):
        with lab.life() as supply:
            assert (supply.state, supply.given) == ("ERROR", None)
            assert "copy that may be old: volts, gain" in supply.status
    with lab.life() as supply:
        with pytest.raises(trainline.Unknown, match="may be old: gain"):
            supply.volts = chosen
        assert supply.given is None
        supply.reset()
        assert (supply.state, supply.given, supply.status) == ("ON", chosen, "")
    with lab.life() as supply:
        assert supply.given == chosen


@pytest.mark.parametrize(("crashes", "keys"), [(False, ""), (True, "confirm_settings = false")])
def test_a_copy_that_is_whole_or_trusted_needs_nobody(rig, crashes, keys):
    lab = Lab(rig, keys)
    with lab.life(crashes) as supply:
        lab.set_with_copy("volts", 500)
    lab.lose_disk()
    with lab.life() as supply:
        assert supply.given == 500
        assert ("may be old" in supply.status) == crashes


def test_a_disk_that_stalled_until_a_crash_is_not_believed(rig, monkeypatch):
    lab, disks = Lab(rig), SlowDisks(rig.folder)
    with monkeypatch.context() as patch, ExitStack() as stall:
        for setting in disks.wrapper("lab")[1:]:
            patch.setenv(*setting.split("=", 1))
        with lab.life(crashes=True) as supply:
            supply.volts = 500
            stall.enter_context(disks.capped("lab", 1))
            supply.stop()  # The disk takes one write, and hangs in it.
            with pytest.raises(trainline.Unknown, match="its server's disk has stalled"):
                supply.off().wait()
            time.sleep(3)  # The control nodes are told within a second.
    with lab.life() as supply:
        assert (supply.state, supply.given) == ("ERROR", None)


def test_a_restore_starts_a_device_that_waits_for_several_settings(rig):
    lab = Lab(rig)
    with lab.life(crashes=True) as supply:
        lab.set_with_copy("volts", 500)
        lab.set_with_copy("gain", 8)
    lab.lose_disk()
    with lab.life() as supply:
        # One is not the last known value, and the other is not the class's first.
        trainline.connect(lab.hall.cli.config, timeout=60).restore({"S": {"volts": 100, "gain": 8}})
        assert (supply.state, supply.given, supply.gain) == ("ON", 100, 8)


def test_a_reset_confirms_no_value_that_the_status_has_not_named(rig):
    lab = Lab(rig)
    with lab.life(crashes=True) as supply:
        lab.set_with_copy("volts", 500)
        supply.burn_out()
        await_value(supply, "state", "ERROR")
        supply.lock("after", 3600)  # It waits for the copy of all else.
    lab.lose_disk()
    with lab.life() as supply:
        assert "volts = 500" in supply.status and "may be old: gain" in supply.status


@pytest.mark.parametrize("copy", ["whole", "maybe old", "lost"])
def test_a_damaged_settings_file_is_set_aside_and_the_copy_takes_its_place(rig, copy):
    lab = Lab(rig)
    with lab.life(crashes=copy == "maybe old") as supply:
        lab.set_with_copy("volts", 500)
    if copy == "lost":
        faults.kill(lab.hall, *(controls := lab.hall.spec.nodes("control")))
        for node in controls:
            lab.hall.wipe(node)
        lab.hall.revive(*controls)
    file = lab.hall.folder / "data/lab/settings.sqlite"
    file.with_name("settings.sqlite-wal").unlink(missing_ok=True)
    file.write_bytes(b"damaged" * 1000)
    with lab.life() as supply:
        assert (supply.state, supply.given) == (("ON", 500) if copy == "whole" else ("ERROR", None))
        assert supply.volts == (100 if copy == "lost" else 500)
    assert file.with_name("settings.sqlite.damaged").read_bytes() == b"damaged" * 1000
