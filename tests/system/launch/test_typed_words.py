"""Arguments and files mean what was typed, and lost output is an error."""

import subprocess

import device_halls
import numpy as np
import pytest
import science
from device_halls import MOTOR
from gain_stages import write

from trainline_check.rig.waiting import wait_for

PANEL = "res = 5000\n" + "".join(
    f"p0/{key} = {value}\n"
    for key, value in {
        "min_fs": 0,
        "max_fs": 63,
        "min_ss": 0,
        "max_ss": 63,
        "fs": "-x",
        "ss": "-y",
        "corner_x": 32,
        "corner_y": 32,
    }.items()
)


def hall_with_motor(rig):
    hall = rig.start(
        device_halls.spec(rig, f'[[devices]]\nname = "{MOTOR}"\nclass = "motor"'), False
    )
    wait_for("the motor", lambda: hall.cli("set", MOTOR, "speed", 5).code == 0)
    return hall


def code_without_output(hall, *words):
    with open("/dev/full", "w") as full:
        return subprocess.call(hall.cli.argv(*words), stdout=full, timeout=120)


def test_an_empty_option_leaves_the_next_one_alone(rig):
    run = science.record(science.start(rig), 2, "--sample=", "--dark", "--comment", "[a,b]")
    assert (run["dark"], run["sample"], run["comment"]) == (True, None, "[a,b]")


def test_leading_zeros_do_not_make_a_number_octal(rig, tmp_path):
    hall = science.start(rig, modules=9, frames=1, rows=16, cols=16)
    file = write(tmp_path / "mask.h5", mask=np.eye(16)[None])
    assert hall.cli("constants", "import", file, "--module", "010").code == 2
    parts = hall.cli("constants", "import", file, "--module", "08").one()["parts"]
    assert [part["modules"] for part in parts if part["kind"] == "mask"] == [[8]]


def test_brackets_and_negative_numbers_reach_the_device_as_typed(rig):
    hall = hall_with_motor(rig)
    assert "not 1" in hall.cli("call", MOTOR, "stop", "[1, 2.5]").err
    assert "not 1" in hall.cli("call", MOTOR, "stop", "++").err
    hall.cli("set", MOTOR, "targetPosition", "-.5").ok()
    assert hall.cli("get", MOTOR, "targetPosition").one()["value"] == -0.5


def test_an_unexpected_word_is_named_as_typed(rig):
    hall = rig.configure()
    assert "is named [a]" in hall.cli("run", "[a]").err
    assert "not expected: -.5" in hall.cli("status", "-.5").err


def test_lost_output_is_an_error_that_does_not_deny_the_change(rig):
    hall = hall_with_motor(rig)
    for words in (["get", MOTOR, "speed"], ["devices"], ["describe", MOTOR]):
        assert code_without_output(hall, *words) == 1
    assert code_without_output(hall, "set", MOTOR, "speed", 2) == 4
    assert code_without_output(hall, "run", "start", "--trains", 1) == 4


def test_a_locks_name_makes_no_line_of_its_own_in_the_history(rig):
    hall = hall_with_motor(rig)
    hall.cli("lock", MOTOR, "scan\nforged", "--who", "\x1b[2Jbob").ok()

    def history():
        return hall.cli("history", MOTOR, as_json=False).text

    wait_for("the lock's record", lambda: "forged" in history())
    assert "\nforged" not in history() and "\x1b" not in history()


def test_a_geometry_file_is_read_as_it_looks_or_refused(rig, tmp_path):
    file = tmp_path / "refined.geom"
    file.write_text("clen = 0.1\ncoffset\u00a0=\u00a00.05\n" + PANEL, "utf-8")
    toml = f'[geometry]\nfile = "{file}"\nwavelength_angstrom = 1.3'
    hall = science.start(rig, toml, dark=True, modules=1, frames=1, rows=64, cols=64)
    science.fetch(hall, science.record(hall, 1), tmp_path / "out")
    lines = next((tmp_path / "out").glob("*.geom")).read_text().splitlines()
    lengths = [float(it.split("=")[1]) for it in lines if "clen =" in it or "coffset =" in it]
    assert sum(lengths) == pytest.approx(0.15)
    for head in ("clen = 0", "clen = -0.1", "clen = 0.1\ncoffset\u2009= 0.05"):
        file.write_text(f"{head}\n{PANEL}", "utf-8")
        assert hall.cli("run", "start", "--trains", 1).code == 2


def test_a_stray_file_is_not_taken_for_secrets(rig):
    hall = rig.configure(apart=["builder-0"])
    folder = hall.cli.config.parent / "secrets"
    folder.mkdir(exist_ok=True)
    (folder / ".gitignore").write_text("*\n")
    refusal = hall.cli("init", "--secrets")
    assert refusal.code == 2 and "not empty" in refusal.err
