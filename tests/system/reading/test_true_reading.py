"""Readers give what was stored, or say that they cannot."""

import shutil

import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from extra_data import H5File, RunDirectory

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

LAB = '[[devices]]\nname = "LAB"\nclass = "Lab"\nserver = "lab"\nrecord = true\n'
LEDGER = "HLS_DAQ/LEDGER/0:output"
SMALL = {"modules": 2, "frames": 4, "rows": 64, "cols": 64}


class Lab(trainline.Driver):
    stamp = trainline.Setting(0)
    trace = trainline.Setting([1.0, 2.0])
    note = trainline.Setting("a")


def test_texts_stay_whole_when_runs_are_joined(rig, tmp_path):
    hall = science.start(rig, **SMALL)
    connection = trainline.connect(hall.cli.config)
    runs = [connection.start_run(2).wait()]
    faults.kill(hall, "frontend-1")
    runs.append(connection.run(hall.record_when_ready("--trains", 2).run).wait())
    first, second = (RunDirectory(run.fetch(tmp_path / str(run.number))) for run in runs)
    reasons = [row.reason for run in runs for row in run.ledger()]
    assert reasons[-1]
    assert list(first.union(second)[LEDGER, "ledger.reason"].ndarray()) == reasons


def tables_through(train, folder, copy):
    """A followed folder's tables at one moment, once they reach that train."""

    def take():
        shutil.rmtree(copy, ignore_errors=True)
        copy.mkdir()
        names = sorted(folder.glob("*-DA0*.h5"))
        try:
            copies = [H5File(shutil.copy(name, copy)) for name in names]
        except FileNotFoundError:
            return None
        holders = sum(train in it.train_ids for it in copies)
        return holders == 2 and names == sorted(folder.glob("*-DA0*.h5")) and copies

    return wait_for("the tables", take, 90)


def test_the_tables_of_a_followed_folder_agree_in_form(rig, tmp_path):
    hall = science.start(rig, LAB, dark=True, **SMALL)
    rig.stack.enter_context(trainline.Server(hall.cli.config, "lab", Lab))
    connection, folder = trainline.connect(hall.cli.config), tmp_path / "live"
    lab, run = connection["LAB"], connection.start_run()
    follower = science.begin(rig, hall, "fetch", run.number, folder, "--follow")

    def tables():
        train = max(connection.train_id(), run.first_train) + 10
        return tables_through(train, folder, tmp_path / f"copy-{train}")

    def have_unusual_values():
        files = tables()
        return any(
            "LAB" in it.all_sources
            and "stamp.value" in it["LAB"]
            and 2**60 + 1 in it["LAB", "stamp"].ndarray()
            for it in files
        ) and any(
            science.RESULTS in it.all_sources
            and "results.regions.ring.bounds" in it[science.RESULTS]
            for it in files
        )

    tables()
    lab.note, lab.trace, lab.stamp = "much longer", [1.0, 2.0, 3.0], 2**60 + 1
    hall.cli("tune", "--region", "ring=0,0:8,0:8").ok()
    wait_for("the values", have_unusual_values, 90)
    lab.stamp, lab.trace, lab.note = 0, [1.0, 2.0], "a"
    hall.cli("tune", "--drop-region", "ring").ok()
    tables()
    files = tables()
    for first, *others in (files, files[::-1]):  # EXtra-data takes the form from the first.
        data = first.union(*others)
        assert int(data["LAB", "stamp"].ndarray().max()) == 2**60 + 1
        assert np.nanmax(data["LAB", "trace"].ndarray()) == 3
        assert "much longer" in data["LAB", "note"].ndarray()
        assert science.result(data, "regions.ring.bounds").any()

    connection.stop_run()
    assert science.answer_of(follower)["complete"]
    plain = run.fetch(tmp_path / "plain")
    for table in folder.glob("*-DA0*.h5"):
        assert table.read_bytes() == (plain / table.name).read_bytes()


def test_counts_are_not_given_without_their_masks(rig, tmp_path):
    hall = science.start(rig, dark=True, **SMALL)
    run = trainline.connect(hall.cli.config).start_run(2, processing="photons").wait()
    shutil.rmtree(run.fetch(tmp_path / "out") / "calibration")
    with pytest.raises(trainline.Failed, match="calibration"):
        trainline.open_run(tmp_path / "out").frames(run.first_train)


def test_saturation_is_known_without_the_manifest(rig, tmp_path):
    keys = {"bright": True, "detector_keys": {"gain_stages": "agipd"}}
    hall = science.start(rig, "[processing]\nceiling_adu = 9000\n", dark=True, **SMALL, **keys)
    run = trainline.connect(hall.cli.config).start_run(1).wait()
    folder = run.fetch(tmp_path / "out")
    whole = trainline.open_run(folder).frames(run.first_train, calibrated=True)
    (folder / "manifest.jsonl").unlink()
    bare = trainline.open_run(folder, partial=True).frames(run.first_train, calibrated=True)
    assert np.array_equal(whole, bare, equal_nan=True)


def run_without_module_0(rig):
    hall = science.start(rig, dark=True, **SMALL)
    faults.kill(hall, "frontend-0")
    number = hall.record_when_ready("--trains", 3, "--pulses", "4,8,12").run
    return trainline.connect(hall.cli.config).run(number).wait()


def test_a_damaged_id_of_a_partial_train_is_found(rig, tmp_path):
    folder = run_without_module_0(rig).fetch(tmp_path / "out")
    path = next(folder.glob("*AGIPD00*.h5"))
    with h5py.File(path) as file:
        end = file["INDEX/trainId"].id.get_offset() + file["INDEX/trainId"].nbytes
    with path.open("r+b") as file:
        file.seek(end - 2)
        file.write(b"\x01")
    with pytest.raises(trainline.Failed, match="damaged"):
        trainline.open_run(folder)


def test_a_train_that_lacks_all_chosen_modules_keeps_its_frames(rig, tmp_path):
    run = run_without_module_0(rig)
    fetched = trainline.open_run(run.fetch(tmp_path / "out", modules=[0]))
    train = fetched.trains[0]
    assert np.array_equal(fetched.frames(train), np.full((3, 1, 64, 64), -32768))
    assert np.isnan(fetched.frames(train, calibrated=True)).sum() == 3 * 64 * 64
    assert (fetched.pulses(train), fetched.positions(train)) == ((4, 8, 12), (0, 1, 2))
    with pytest.raises(trainline.Invalid, match="cells are unknown"):
        fetched.cells(train)
