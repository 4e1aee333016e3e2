"""An editor that saves the configuration leaves it empty for a moment."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
import science
from device_halls import trainline
from live.test_lasting_clients import SMALL

from trainline_check.rig.waiting import wait_for


def test_no_run_starts_without_its_geometry_while_the_file_is_empty(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = science.start(rig, geometry, dark=True, **SMALL)
    connection, text = trainline.connect(hall.cli.config), hall.cli.config.read_text()
    hall.cli.config.write_text("")
    try:
        with pytest.raises(trainline.Invalid, match="being saved"):
            connection.start_run(2)
    finally:
        hall.cli.config.write_text(text)
    assert list(connection.start_run(2).wait().fetch(tmp_path / "out").glob("*.nxs"))


def consoles(hall):
    found = set()
    for process in hall.processes():
        with suppress(OSError):
            if b"\0console\0" in Path(f"/proc/{process.pid}/cmdline").read_bytes():
                found.add(process.pid)
    return found


def test_a_console_restarts_while_the_file_is_half_edited(rig):
    hall = science.start(rig, **SMALL)
    edited, hall.cli.config = hall.cli.config, hall.folder / "whole.toml"
    hall.cli.config.write_text(edited.read_text())
    wait_for("the console", lambda: hall.cli.status()["control-0"]["console"])
    edited.write_text("[hall")
    for pid in consoles(hall):
        os.kill(pid, signal.SIGKILL)
    log = hall.folders["control-0"] / "node.log"
    wait_for("its end to be noticed", lambda: "the console was killed" in log.read_text())
    wait_for("the new console", lambda: hall.cli.status()["control-0"]["console"], 20)


def test_no_run_starts_while_the_file_is_saved_only_up_to_its_geometry(rig):
    hall = science.start(rig, "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n", **SMALL)
    hall.cli.config.write_text(hall.cli.config.read_text().split("[geometry]")[0])
    refusal = hall.cli("run", "start", "--trains", 2)
    assert refusal.code == 3 and "being saved" in refusal.err
    hall.cli("reload").ok()
    hall.record_when_ready("--trains", 2).wait()
