"""This release opens what earlier ones stored."""

import json
import shutil
import subprocess

import expect
import h5py
import pytest
from archives import damage_last_train
from stored_halls import ARCHIVES, RUN, SHAPE, TRAINS, account, device_account, device_spec, spec_in

from trainline_check.history import RunHistory
from trainline_check.judge.pixels import judge_pixels
from trainline_check.judge.run_file import read_index
from trainline_check.rig.waiting import wait_for

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.3.1", "0.4.0", "0.5.0", "0.6.0", "0.7.0"]


@pytest.mark.parametrize("version", RELEASES)
def test_a_stored_hall_gives_its_run_back_and_records_on(rig, version):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"{version}.tar.xz", folder)
    then = json.loads((folder / "account.json").read_text())
    hall = rig.start(spec_in(folder), dark=False)

    assert hall.cli("doctor").code == 0
    release = subprocess.check_output([hall.cli.program, "--version"], text=True).split()[1]
    listed = hall.cli("status", "--nodes", as_json=False).text
    assert listed.count(f" {release} ") == len(hall.spec.nodes())

    # A release may add fields.
    for name, lines in account(hall).items():
        for old, new in zip(then[name], lines, strict=True):
            assert old.items() <= new.items()
    hall.cli("verify", RUN).ok()

    fetched = rig.folder / "fetched"
    hall.cli("fetch", RUN, fetched).ok()
    for path in fetched.glob("*.h5"):
        with h5py.File(path) as file:
            assert file.attrs["trainline_version"] == release
    files = [index for path in sorted(fetched.glob("*.h5")) for index in read_index(path)]
    history = RunHistory(SHAPE, then["runs"][RUN - 1])
    pixels, wrong = judge_pixels(history, files, hall.truth, fetched / "calibration/offset.h5")
    assert not wrong
    assert 2 * pixels == TRAINS * SHAPE.train_bytes

    run = hall.record("--trains", 10)
    assert (run.run, run.history.started["dark_run"]) == (RUN + 1, 1)
    expect.flawless(hall, run)


@pytest.mark.parametrize("version", RELEASES)
def test_a_stored_device_server_has_its_settings_and_history(rig, version):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"{version}-devices.tar.xz", folder)
    then = json.loads((folder / "account.json").read_text())
    now = device_account(rig.start(device_spec(), dark=False))

    assert now["values"] == then["values"]
    assert now["positions"].pop()["value"] == then["values"][1]  # Recorded at each start.
    for name in ("commands", "positions"):
        for old, new in zip(then[name], now[name], strict=True):
            assert old.items() <= new.items()


@pytest.mark.parametrize("version", ["0.1.0", "0.4.0"])
def test_files_of_format_1_are_not_written_again_unless_they_need_repair(rig, version):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"{version}.tar.xz", folder)
    damaged, *others = sorted(folder.glob(f"data/*/runs/r{RUN:04}/*.h5"))
    damage_last_train(damaged)
    before = [path.read_bytes() for path in others]
    hall = rig.start(spec_in(folder), dark=False)
    wait_for("the repair", lambda: hall.cli("verify", RUN).code == 0)
    assert [path.read_bytes() for path in others] == before
    assert {record[0] for record in damaged.read_bytes().split(b"TLRECORD")[1:]} == {1, 2}
