"""Reading a run while it records, parts of it, and with the fast reader."""

import json
import pickle
import shutil
import signal
import zlib

import device_halls
import h5py
import numpy as np
import pytest
import science
from device_halls import MOTOR, trainline
from extra_data import RunDirectory
from extra_data.validation import RunValidator
from science import stored, true_frames

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def flip_a_byte(file, at):
    with file.open("r+b") as opened:
        opened.seek(at)
        byte = opened.read(1)[0]
        opened.seek(at)
        opened.write(bytes([byte ^ 1]))


def files_in(folder):
    files = [
        it for it in folder.rglob("*") if it.name not in ("manifest.jsonl", "karabo_data_map.json")
    ]
    return {
        str(it.relative_to(folder)): it.is_file() and zlib.crc32(it.read_bytes()) for it in files
    }


def trains_in(folder):
    try:
        return trainline.open_run(folder, partial=True).trains
    except trainline.Invalid:
        return ()


def test_the_reader_gives_what_h5py_does_and_photons_as_a_run_stores_them(rig, tmp_path):
    hall = science.start(rig, dark=True)
    modules = range(hall.spec.shape.modules)
    runs = {
        name: science.record(hall, 3, *options.split())
        for name, options in {
            "offset": "",
            "raw": "--processing raw",
            "photons": "--processing photons",
            "hits": "--keep hits",
        }.items()
    }
    files = {name: science.fetch(hall, run, tmp_path / name) for name, run in runs.items()}
    for name in ("offset", "hits"):
        hall.cli("fetch", runs[name]["run"], tmp_path / f"{name}-counted", "--as", "photons").ok()
    assert hall.cli("fetch", runs["raw"]["run"], tmp_path / "none", "--as", "photons").code == 2
    truth = true_frames(hall, runs["offset"])
    hall.kill_everything()

    for name, run in runs.items():
        reader = trainline.open_run(tmp_path / name)
        assert reader.trains == tuple(range(run["first_train"], run["last_train"] + 1))
        for row, train in enumerate(reader.trains):
            expected = np.stack([stored(files[name], m, "data")[row] for m in modules], axis=1)
            if name == "photons":
                mask = np.stack([stored(files[name], m, "mask")[row] for m in modules], axis=1)
                expected[mask != 0] = 65535
            frames = reader.frames(train)
            assert frames.dtype == expected.dtype and np.array_equal(frames, expected)
            assert np.array_equal(reader.frames(train, [3, 1]), expected[:, [3, 1]])
            assert list(reader.positions(train)) == list(stored(files[name], 0, "cellId")[row])

    bad = science.constants_in(tmp_path / "offset", "mask") != 0
    assert bad.any()
    for name in ("offset", "hits"):
        reader = trainline.open_run(tmp_path / name)
        counted = trainline.open_run(tmp_path / f"{name}-counted")
        RunValidator(str(tmp_path / f"{name}-counted")).validate()
        hall.cli("verify", tmp_path / f"{name}-counted").ok()
        for train in reader.trains:
            photons, counts = (it.frames(train, calibrated=True) for it in (reader, counted))
            assert photons.dtype == np.float32 and np.isnan(photons[:, bad]).all()
            assert reader.positions(train) == counted.positions(train)
            # They differ by rounding and by common mode.
            np.testing.assert_allclose(np.maximum(photons, 0), counts, atol=0.8)

    reader = trainline.open_run(tmp_path / "offset")
    with h5py.File(tmp_path / "offset/calibration/offset.h5") as file:
        differences = (truth[0].astype(float) - file["offset"][:]).swapaxes(0, 1)
    rough = differences * science.constants_in(tmp_path / "offset", "gain") / 66
    assert np.nanmax(abs(reader.frames(reader.trains[0], calibrated=True) - rough)) < 0.01

    view = reader.frames(reader.trains[0])[2:, 1]
    copy = view.copy()
    for train in reader.trains[1:]:
        reader.frames(train)
    assert np.array_equal(view, copy), "memory that is still in use was used again"

    with pytest.raises(trainline.Invalid, match="no train 5"):
        reader.frames(5)
    with pytest.raises(trainline.Invalid, match="no module 9"):
        reader.frames(reader.trains[0], [9])
    with pytest.raises(trainline.Invalid, match="without constants"):
        trainline.open_run(tmp_path / "raw").frames(runs["raw"]["first_train"], calibrated=True)
    flip_a_byte(next((tmp_path / "offset").glob("*AGIPD02*")), 20000)
    with pytest.raises(trainline.Failed, match=r"AGIPD02.* is damaged"):
        reader.frames(reader.trains[0])


def test_a_missing_module_is_never_dark(rig, tmp_path):
    hall = science.start(rig, dark=True, modules=2)
    faults.kill(hall, "frontend-1")
    for processing, unknown in {"raw": 65535, "offset": -32768, "photons": 65535}.items():
        run = hall.record_when_ready("--trains", 1, "--processing", processing)
        run.wait()
        for name, options in {"all": [], "lacking": ["--modules", 1]}.items():
            hall.cli("fetch", run.run, folder := tmp_path / processing / name, *options).ok()
            frames = trainline.open_run(folder).frames(run.first)
            assert frames.size > 0 and np.all(frames[:, -1] == unknown), (processing, name)


def test_a_choice_is_fetched_checked_without_the_hall_and_mended(rig, tmp_path):
    hall = science.start(rig, dark=True)
    run = science.record(hall, 24)
    whole, part = tmp_path / "whole", tmp_path / "part"
    science.fetch(hall, run, whole)
    first = run["first_train"]
    choice = ["--trains", f"{first + 14}:{first + 18}", "--modules", "0,3"]
    assert hall.cli("fetch", run["run"], part, *choice).ok().one()["trains"] == 5

    RunValidator(str(part)).validate()
    assert RunDirectory(part).train_ids == list(range(first + 14, first + 19))
    chosen, everything = trainline.open_run(part), trainline.open_run(whole)
    assert chosen.modules == (0, 3)
    for train in chosen.trains:
        assert np.array_equal(chosen.frames(train), everything.frames(train, [0, 3]))
    assert (part / "calibration/offset.h5").samefile(whole / "calibration/offset.h5")
    assert hall.cli("fetch", run["run"], part).code == 2
    for wrong in ("--trains 1:5", "--trains 5", "--modules 9", "--modules x", "--as adu"):
        assert hall.cli("fetch", run["run"], tmp_path / "none", *wrong.split()).code == 2, wrong

    damaged = ["CORR-R0002-AGIPD01-S00001.h5", "CORR-R0002-DA02-S00000.h5"]
    for name in damaged:
        flip_a_byte(whole / name, 9000)
    damaged.append("CORR-R0002-AGIPD02-S00001.h5")
    (whole / damaged[-1]).unlink()
    hall.cli.config, config = tmp_path / "absent.toml", hall.cli.config
    reply = hall.cli("verify", whole)
    hall.cli("verify", part).ok()
    hall.cli.config = config
    problems = json.loads(reply.out)["problems"]
    assert reply.code == 1 and sorted(it.split()[0].strip(":") for it in problems) == sorted(
        damaged
    )
    changed = {name: (whole / name).read_bytes() for name in damaged[:2]}
    mended = hall.cli("fetch", run["run"], whole).ok().one()
    assert mended["kept_trains"] == 16 and len(mended["notes"]) == 2
    assert {it.name: it.read_bytes() for it in (whole / "changed").iterdir()} == changed
    assert hall.cli("verify", whole).ok().one()["trains"] == 24

    far = tmp_path / "some/where/else"
    hall.cli("fetch", run["run"], far, "--as", "photons").ok()
    assert (far / "calibration/offset.h5").samefile(whole / "calibration/offset.h5")


def test_a_choice_of_modules_takes_only_their_constants(rig, tmp_path):
    hall = science.start(rig, dark=True)
    run = science.record(hall, 2)
    part, whole = tmp_path / "part", tmp_path / "whole"
    hall.cli("fetch", run["run"], part, "--modules", "1,3").ok()
    science.fetch(hall, run, whole)
    few, every = (folder / "calibration/offset.h5" for folder in (part, whole))
    assert few.stat().st_size < 0.6 * every.stat().st_size
    with h5py.File(few) as some, h5py.File(every) as file:
        assert np.array_equal(some["offset"][[1, 3]], file["offset"][[1, 3]])
        assert file["offset"][0].any() and not some["offset"][[0, 2]].any()
    with h5py.File(part / "calibration/pixels.h5") as file:
        assert file["mask"][[0, 2]].all() and not file["mask"][1].all()
    chosen, everything = trainline.open_run(part), trainline.open_run(whole)
    for train in chosen.trains:
        assert np.array_equal(chosen.frames(train), everything.frames(train, [1, 3]))
    hall.cli("verify", part).ok()


def test_the_reader_says_what_a_folder_lacks_and_goes_wherever_it_is_taken(
    rig, tmp_path, monkeypatch
):
    hall = science.start(rig, dark=True)
    run = science.record(hall, 24)
    folder = tmp_path / "fetched"
    science.fetch(hall, run, folder)
    hall.cli("fetch", run["run"], tmp_path / "counted", "--as", "photons").ok()
    trains = tuple(range(run["first_train"], run["last_train"] + 1))

    monkeypatch.chdir(tmp_path)
    reader = trainline.open_run("fetched")
    expected = reader.frames(trains[-1], calibrated=True)
    monkeypatch.chdir("/")
    pickled = pickle.dumps(reader)
    for it in reader, pickle.loads(pickled):
        assert it.complete and it.trains == trains
        np.testing.assert_equal(it.frames(trains[-1], calibrated=True), expected)

    name = "CORR-R0002-AGIPD02-S00000.h5"
    shutil.copy(tmp_path / "counted" / name, folder / name)
    with pytest.raises(trainline.Failed, match=f"{name} is damaged, or is not the file"):
        trainline.open_run(folder).frames(trains[0])
    science.fetch(hall, run, folder)

    for file in folder.glob("*AGIPD*-S00001.h5"):
        file.unlink()
    lost = f"trains {trains[16]} to {trains[-1]}"
    with pytest.raises(trainline.Failed, match=f"all modules of {lost}"):
        trainline.open_run(folder)
    with pytest.raises(trainline.Failed, match=lost):
        pickle.loads(pickled).frames(trains[-1])
    rest = trainline.open_run(folder, partial=True)
    assert rest.trains == trains[:16] and not rest.complete and lost in rest.gaps[0]

    (folder / "manifest.jsonl").unlink()
    with pytest.warns(UserWarning, match="may lack trains"):
        trainline.open_run(folder)


GEOMETRY = """
[geometry]
distance_mm = 40
orientation = "euxfel"
wavelength_angstrom = 1.3
[[geometry.modules]]
x = 64
y = 100
"""


def test_edits_of_the_descriptions_are_kept_and_damage_is_reported(rig, tmp_path):
    hall = science.start(rig, GEOMETRY, dark=True, modules=1)
    run = hall.record()
    folder = tmp_path / "fetched"
    master, geometry = folder / "r0002.nxs", folder / "r0002.geom"

    def fetch(into=folder):
        return hall.cli("fetch", run.run, into).ok().one()

    def edit_master():
        with h5py.File(master, "r+") as file:
            file["entry/sample"].attrs["note"] = "lysozyme"
        return master.read_bytes()

    wait_for("some frames", lambda: fetch()["crystallography"])
    refined = geometry.read_text() + "; refined\n"
    geometry.write_text(refined)
    outdated = edit_master()
    hall.cli("run", "stop").ok()
    run.wait()
    assert "changed/r0002.nxs" in str(fetch()["notes"])
    assert (folder / "changed/r0002.nxs").read_bytes() == outdated
    fetch(tmp_path / "plain")
    fresh = (tmp_path / "plain/r0002.nxs").read_bytes()
    assert (master.read_bytes(), geometry.read_text()) == (fresh, refined)

    edited = edit_master()
    assert sum("left as it is" in note for note in fetch()["notes"]) == 2
    assert (master.read_bytes(), geometry.read_text()) == (edited, refined)

    geometry.unlink()
    master.write_bytes(fresh[:1000])
    reply = hall.cli("verify", folder)
    assert reply.code == 1 and "r0002.nxs has 1000 bytes" in reply.out
    assert "r0002.geom is missing" in reply.out
    fetch()
    hall.cli("verify", folder).ok()
    assert master.read_bytes() == fresh


def test_a_run_is_followed_through_a_dead_storage_node_and_a_killed_fetch(rig, tmp_path):
    hall, devices = device_halls.start(rig)
    folder = tmp_path / "live"
    run = devices.start_run()
    devices[MOTOR].set("targetPosition", 40)

    def await_trains():
        latest = max(devices.train_id(), run.first_train)
        wait_for("new trains", lambda: latest in trains_in(folder))

    follower = science.begin(rig, hall, "fetch", run.number, folder, "--follow")
    await_trains()
    faults.kill(hall, "storage-1")
    await_trains()
    follower.send_signal(signal.SIGKILL)
    follower.wait()
    assert hall.cli("verify", folder).code == 1
    with pytest.warns(UserWarning, match="its fetch has not finished"):
        early = trainline.open_run(folder)
    first_frames = early.frames(early.trains[0]).copy()
    so_far = hall.cli("fetch", run.number, folder).ok().one()
    assert so_far["kept_trains"] > 0 and not so_far["complete"]
    RunValidator(str(folder)).validate()

    follower = science.begin(rig, hall, "fetch", run.number, folder, "--follow")
    await_trains()
    devices.stop_run()
    assert science.answer_of(follower)["complete"]
    hall.cli("verify", folder).ok()
    RunValidator(str(folder)).validate()

    assert files_in(folder) == files_in(run.fetch(tmp_path / "later"))
    assert RunDirectory(folder).train_ids == list(range(run.first_train, run.last_train + 1))
    assert np.array_equal(early.frames(early.trains[0]), first_frames)
