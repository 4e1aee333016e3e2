"""What `settings save` has written comes back."""

import json
import math

import device_halls
import pytest
from device_halls import trainline

from devices.test_python_devices import table


class Slit(trainline.Driver):
    bias, gap, offset = trainline.Setting(0.0), trainline.Target(0.0), trainline.Target(0.0)
    curve = trainline.Setting([1.0, 2.0])
    jammed = False
    reached = trainline.Property("")

    def ramp(self, name):
        yield 0.5
        while self.jammed:
            yield 0.1
        self.reached += f"{name} "

    def set_bias(self, _):
        return self.ramp("bias")

    def set_gap(self, _):
        return self.ramp("gap")

    def set_offset(self, _):
        return self.ramp("offset")

    @trainline.command
    def stop(self):
        self.jammed = False

    @trainline.command
    def jam(self):
        self.jammed = True

    @trainline.command
    def unplug(self):
        self.bias, self.curve, self.gap = None, [1, math.nan], 7


@pytest.fixture
def lab(rig):
    hall, devices = device_halls.start(rig, table("S", "Slit"))
    with trainline.Server(hall.cli.config, "lab", Slit):
        yield hall, devices


def test_save_names_the_values_that_it_lacks_and_keeps_the_files_own(lab, tmp_path):
    hall, devices = lab
    old, new = tmp_path / "old.json", tmp_path / "new.json"
    hall.cli("settings", "save", old).ok()
    devices["S"].unplug()
    for file in (old, new):
        reply = hall.cli("settings", "save", file)
        assert reply.code == 0 and "S bias, S curve" in reply.err
    assert json.loads(old.read_text()) == {"S": {"bias": 0, "curve": [1, 2], "gap": 7, "offset": 0}}
    with pytest.warns(UserWarning, match="S bias, S curve"):
        assert devices.save() == json.loads(new.read_text()) == {"S": {"gap": 7, "offset": 0}}


def test_save_replaces_a_damaged_file_though_a_value_is_unknown(lab, tmp_path):
    hall, devices = lab
    (file := tmp_path / "saved.json").write_text('{"S": {"bi')
    devices["S"].unplug()
    hall.cli("settings", "save", file).ok()
    assert json.loads(file.read_text()) == {"S": {"gap": 7, "offset": 0}}


def test_a_null_in_a_saved_array_spoils_only_that_value(lab, tmp_path):
    hall, devices = lab
    (file := tmp_path / "saved.json").write_text('{"S": {"curve": [1, null], "bias": 3}}')
    assert hall.cli("settings", "restore", file).code == 4
    assert (devices["S"].bias, devices["S"].curve) == (3, [1, 2])
    assert hall.cli("settings", "restore", file).code == 2  # It now changes nothing.


def test_restore_lets_each_write_to_a_device_end_before_the_next(lab):
    _, devices = lab
    devices.restore({"S": {"bias": 1, "gap": 2, "offset": 3}}, move=True)
    assert devices["S"].reached == "bias gap offset "


def test_a_value_whose_write_was_cut_short_is_restored(lab):
    _, devices = lab
    saved, slit = {"S": {"gap": 2}}, devices["S"]
    slit.jam()
    slit.set("gap", 2)
    slit.stop()
    assert len(devices.compare(saved)) == 1
    devices.restore(saved, move=True)
    assert (slit.reached, devices.compare(saved)) == ("gap ", [])


def test_save_keeps_no_earlier_value_that_could_not_be_restored(lab, tmp_path):
    hall, devices = lab
    (file := tmp_path / "saved.json").write_text('{"S": {"bias": "high", "curve": [3, 4]}}')
    devices["S"].unplug()
    hall.cli("settings", "save", file).ok()
    hall.cli("settings", "restore", file).ok()
    assert devices["S"].curve == [3, 4]
