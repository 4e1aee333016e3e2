"""A run with fewer pulses than a full train gives each frame its IDs and its cell's constants."""

import gain_stages as stages
import h5py
import karabo_bridge
import numpy as np
import pytest
import science
from device_halls import trainline
from extra_data import RunDirectory, by_id
from extra_data.components import AGIPD1M, JUNGFRAU
from halls import await_fresh_trains, await_train_ids
from jungfrau_sender import Sender
from science import result, stored

from detector.test_udp import PATTERN
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

PULSES, CELLS = [0, 4, 8, 100], [5, 2, 3, 0]
CHOICE = ["--pulses", "0-8/4,100", "--cells", "5,2-3,0"]
GEOMETRY = '[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1\norientation = "psi"\n'
SIZE = (64, 64)
SOURCE = "HLS_DET_AGIPD1M-1/DET/0CH0:xtdf"


def plain_frames(modules, frames):
    """Dark frames in which no two cells are alike, and photons that tell the cell.

    Cells 2 and 5 are hits.
    """
    random = np.random.default_rng(7)
    dark = (
        4000 + 500 * np.arange(frames)[:, None, None] + random.integers(0, 200, (modules, 1, *SIZE))
    )
    photons = np.zeros_like(dark)
    for cell in range(frames):
        photons[:, cell, : 8 if cell in (2, 5) else 1, : 10 + cell] = 1 + cell
    return dark.astype("u2"), photons


def lit_up(dark, photons):
    return (dark + science.ADU_PER_PHOTON * photons).astype("u2")


def calibrated(folder, run):
    """(modules, frames, rows, cols)"""
    return trainline.open_run(folder).frames(run["first_train"], calibrated=True).swapaxes(0, 1)


def refusal(hall, *options):
    answer = hall.cli("run", "start", "--trains", 1, *options)
    assert answer.code in (2, 3), answer
    return answer.err


def live_train(hall, frames, is_wanted):
    with (
        viewers.bridge(hall, "--frames", f"0-{frames - 1}") as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=20) as client,
    ):
        while not is_wanted(data := client.next()[0][viewers.BRIDGE_SOURCE]):
            pass
    return data


@pytest.fixture
def replaying(rig):
    dark, photons = plain_frames(2, 6)
    hall = stages.start(rig, "none", dark, 6, GEOMETRY)
    hall.cli("tune", "--region", "spot=1,0:4,0:32").ok()
    science.record(hall, 8, "--dark")
    stages.replay(rig, hall, lit_up(dark, photons))
    return hall, dark[:, CELLS], photons[:, CELLS]


def test_every_reader_gets_the_ids_and_the_right_cells_constants(rig, replaying, tmp_path):
    hall, dark, photons = replaying
    for processing, expected in [
        ("raw", lit_up(dark, photons)),
        ("offset", science.ADU_PER_PHOTON * photons),
        ("photons", photons),
    ]:
        run = science.record(hall, 2, "--processing", processing, *CHOICE)
        assert (run["pulses"], run["cells"], run["frames_per_train"]) == ("0-8/4,100", "5,2,3,0", 4)
        data = science.fetch(hall, run, folder := tmp_path / processing)
        assert np.array_equal(stored(data, 1, "data")[1], expected[1])
        assert list(stored(data, 1, "pulseId")[1]) == PULSES
        assert list(stored(data, 1, "cellId")[1]) == CELLS
        chosen = AGIPD1M(data).get_array("image.data", pulses=by_id[[100]])
        assert np.array_equal(chosen[:, 0, 0], expected[:, 3])
        assert result(data, "frames.pulseId").tolist() == [PULSES] * 2
        assert result(data, "frames.hit").tolist() == [[1, 1, 0, 0]] * 2
        assert np.array_equal(result(data, "frames.litPixels")[1], (photons > 0).sum((0, 2, 3)))
        assert np.allclose(result(data, "frames.intensity")[1], photons.sum((0, 2, 3)))
        if processing != "raw":
            assert np.allclose(calibrated(folder, run), photons, atol=1e-4)
        if processing == "offset":
            with h5py.File(folder / "calibration/offset.h5") as file:
                assert np.array_equal(file["offset"][1][stored(data, 1, "offsetRow")[0]], dark[1])

    hall.state_thresholds()
    run = science.record(hall, 1, "--keep", "hits", "--pulses", "1-4", "--cells", "0,5,3,2")
    hall.cli("fetch", run["run"], folder := tmp_path / "hits", "--as", "photons").ok()
    fetched, train = trainline.open_run(folder), run["first_train"]
    assert (fetched.positions(train), fetched.pulses(train)) == ((1, 3), (2, 4))
    assert fetched.cells(train) == (5, 2)
    assert np.array_equal(fetched.frames(train).swapaxes(0, 1), photons[:, :2])
    assert result(RunDirectory(folder), "frames.hit").tolist() == [[0, 1, 0, 1]]
    with h5py.File(next(folder.glob("*.nxs"))) as master:
        assert list(master["entry/data/pulseId"]) == [2, 4]
        assert np.array_equal(master["entry/data/data"][1], np.concatenate(photons[:, 1]))

    hall.cli("run", "start", *CHOICE).ok()
    with trainline.connect(hall.cli.config).stream(frames=[4, 100]) as stream:
        streamed = next(iter(stream))
    assert list(streamed.pulses) == [4, 100]
    assert np.allclose(streamed.data.swapaxes(0, 1), photons[:, [1, 3]], atol=1e-4)
    data = live_train(hall, 4, lambda it: it["run"] != 0)
    assert (list(data["image.pulseId"]), list(data["image.cellId"])) == (PULSES, CELLS)
    assert np.allclose(data["image.data"].swapaxes(0, 1), photons, atol=1e-4)


def test_python_starts_a_run_and_each_frame_has_its_regions(replaying, tmp_path):
    hall, _, photons = replaying
    client = trainline.connect(hall.cli.config)
    for wrong in ([], [-1], [2700], "0-3", [0.5], [3, 3]):
        with pytest.raises(trainline.Invalid):
            client.start_run(1, pulses=wrong)
    run = client.start_run(2, pulses=np.array(PULSES), cells=CELLS).wait()
    assert (list(run.pulses), list(run.cells), run.complete) == (PULSES, CELLS, 2)
    full = client.start_run(1).wait()
    run.fetch(tmp_path / "some")
    in_region = result(RunDirectory(tmp_path / "some"), "regions.spot.frames")
    assert np.allclose(in_region[1], photons[1, :, :4, :32].sum((1, 2)))
    full.fetch(tmp_path / "all")
    assert full.pulses is None
    assert result(RunDirectory(tmp_path / "all"), "frames.hit").tolist() == [[0, 0, 1, 0, 0, 1]]


def test_the_synthetic_detector_gives_each_cells_frame_and_nonsense_is_refused(rig, tmp_path):
    hall = science.start(rig, dark=True)
    run = science.record(hall, 2, "--processing", "raw", *CHOICE)
    data = science.fetch(hall, run, tmp_path / "run")
    assert np.array_equal(stored(data, 2, "data"), science.true_frames(hall, run)[:, 2, CELLS])
    assert [row["frames"] for row in hall.cli("ledger", run["run"]).lines()] == [4, 4]
    for options, cause in [
        (["--pulses", "0-10"], "frames_per_train is only 10"),
        (["--pulses", "4,2"], "must rise"),
        (["--pulses", "0:8"], "0-124/4"),
        (["--pulses", "0,1", "--cells", "3"], "one cell"),
        (["--cells", "3,3"], "twice"),
        (["--cells", "10"], "cells are 0 to 9"),
        (["--dark", "--pulses", "0"], "full trains"),
    ]:
        assert cause in refusal(hall, *options)


def test_a_jungfrau_changes_its_number_of_frames_between_runs(rig, tmp_path):
    detector = stages.Detector("jungfrau", 1, 16, 64, 256)
    raw = detector.read_out(detector.random.integers(0, 3000, detector.train))
    cells = [15, 0, 1, 2]  # As the sender numbers them.
    keys = {"source": "udp", "udp_port": rig.base_port}
    hall = stages.start(rig, "jungfrau", raw[:, cells], 4, **keys)
    hall.cli("constants", "import", stages.write(tmp_path / "c.h5", **detector.constants())).ok()
    sender = Sender(hall, 5000)
    rig.stack.callback(sender.close)
    await_train_ids(hall)
    assert "sends 4 frames a train, and the run has 2" in refusal(hall, "--pulses", "0,8")

    def check(name, frames, run):
        data = science.fetch(hall, run, tmp_path / name)
        counts = JUNGFRAU(data).masked_data().ndarray()[0]
        expected = stages.counts(detector.calibrate(raw))[0, cells[:frames]]
        assert len(counts) == run["complete"] and all(np.array_equal(it, expected) for it in counts)
        assert JUNGFRAU(data)["data.memoryCell"].ndarray()[0, 0].tolist() == cells[:frames]

    sender.frames = lambda frames: frames[:2]
    options = ["--processing", "photons", "--pulses", "0,8"]
    check("two", 2, science.record(hall, 3, *options))
    assert "cells 15,0, not 0,1" in refusal(hall, "--cells", "0,1")
    data = live_train(hall, 2, lambda it: it["run"] == 0)
    assert list(data["image.cellId"]) == cells[:2]
    assert np.allclose(data["image.data"][:, 0], detector.calibrate(raw)[0, cells[:2]], atol=0.01)
    status = hall.cli.status()["frontend-0"]
    assert status["packets_lost_on_wire"] == 0 and not status["warnings"]

    sender.frames = np.asarray
    check("four", 4, science.record(hall, 3, "--processing", "photons"))


def test_a_run_of_fewer_packets_outlives_a_crash_and_takes_no_other_cell(rig, tmp_path):
    dark, photons = plain_frames(1, 6)
    hall = stages.start(rig, "none", dark, 6, source="udp", udp_port=rig.base_port)
    emulator = None

    def play(frames, *options):
        nonlocal emulator
        if emulator:
            emulator.kill()
            emulator.wait()
        stages.write(rig.folder / "staged0.h5", data=frames[0])
        emulator = rig.emulate(
            hall, *options, *["--first-cell", 14] * ("--first-cell" not in options)
        )

    play(dark)
    science.record(hall, 8, "--dark")
    play(lit_up(dark, photons), "--frames", "5,1,2")
    wait_for("three frames", lambda: "sends 3 frames" in str(hall.cli.status()["frontend-0"]))
    run = hall.record("--trains", 30, "--pulses", "10-12")
    assert run.history.started["cells"] == "3,15,0"
    run.await_trigger(run.first + 5)
    faults.kill(hall, "frontend-0")
    hall.revive("frontend-0")
    assert run.wait()["complete"] == 30
    fetched = trainline.open_run(run.fetch(tmp_path / "run"))
    for train in fetched.trains:
        found = fetched.frames(train, calibrated=True)[:, 0]
        assert np.allclose(found, photons[0, [5, 1, 2]], atol=1e-4)

    order = [1, 0, 2, 3, 5, 4]
    play(lit_up(dark, photons), "--frames", ",".join(map(str, order)))
    await_fresh_trains(hall, 11)
    full = science.record(hall, 1)
    science.fetch(hall, full, tmp_path / "full")
    assert np.allclose(calibrated(tmp_path / "full", full), photons[:, order], atol=1e-4)
    play(lit_up(dark, photons), "--first-cell", 15)
    await_fresh_trains(hall, 11)
    assert "no offsets of cell 4" in refusal(hall)

    play(lit_up(dark, photons), "--frames", "5,1,2")
    number = hall.cli("run", "start", "--pulses", "10-12").one()["run"]
    play(lit_up(dark, photons), "--frames", "5,1,3")
    cause = "sends cell 1 for pulse 12, and the run has cell 0"
    wait_for("the cause", lambda: cause in hall.cli("ledger", number).out)


def test_full_trains_whose_cells_change_in_a_run_get_no_other_cell_s_offsets(rig, tmp_path):
    dark, photons = plain_frames(1, 6)
    hall = stages.start(rig, "none", dark, 6, source="udp", udp_port=rig.base_port)
    usual, swapped = [0, 1, 2, 3, 4, 5], [1, 0, 2, 3, 5, 4]
    emulator = None

    def play(frames, order):
        nonlocal emulator
        if emulator:
            emulator.kill()
            emulator.wait()
        stages.write(rig.folder / "staged0.h5", data=frames[0])
        emulator = rig.emulate(hall, "--first-cell", 0, "--frames", ",".join(map(str, order)))
        await_fresh_trains(hall, 11)

    def record_a_change(frames, before, after, *options):
        play(frames, before)
        number = hall.cli("run", "start", *options).one()["run"]
        await_fresh_trains(hall, 11)
        play(frames, after)
        await_fresh_trains(hall, 11)
        hall.cli("run", "stop").ok()
        hall.cli("run", "wait", number).ok()
        hall.cli("fetch", number, tmp_path / str(number)).ok()
        return number, tmp_path / str(number)

    record_a_change(dark, swapped, usual, "--dark")
    number, folder = record_a_change(lit_up(dark, photons), usual, swapped)
    cause = "sends cell 1 for pulse 0, and the run has cell 0"
    assert cause in hall.cli("ledger", number).out
    assert cause in str(hall.cli.status()["frontend-0"])
    fetched = trainline.open_run(folder)
    saved = RunDirectory(folder)[SOURCE, "image.data"].drop_empty_trains().train_ids
    assert len(saved) > 5
    for train in saved:
        assert np.allclose(fetched.frames(train, calibrated=True)[:, 0], photons[0], atol=1e-4)

    _, folder = record_a_change(lit_up(dark, photons), usual, swapped, "--processing", "raw")
    data = RunDirectory(folder)
    cells = data[SOURCE, "image.cellId"].drop_empty_trains()
    known = data["HLS_DAQ/RESULTS/0:output", "results.known"]
    found = {
        (int(it[0]), int(known.train_from_id(train)[1].item())) for train, it in cells.trains()
    }
    assert found == {(0, 1), (1, 0)}


def test_a_source_plugin_says_that_its_trains_are_shorter(rig, tmp_path):
    keys = {"source": "plugin", "plugin": str(PATTERN)}
    hall = science.start(rig, "[detector.plugin_options]\nframes = 4\n", detector_keys=keys)
    await_train_ids(hall)
    run = science.record(hall, 2, *CHOICE)
    data = science.fetch(hall, run, tmp_path / "run")
    assert list(stored(data, 0, "cellId")[0]) == CELLS
    first_pixels = stored(data, 0, "data")[0][:, 0, 0]
    assert np.array_equal(first_pixels, (run["first_train"] + np.arange(4)).astype("u2"))


def test_an_offset_run_on_imported_constants_stores_no_frame_less_another_cell_s(rig, tmp_path):
    dark, photons = plain_frames(1, 6)
    lit = lit_up(dark, photons)
    hall = stages.start(rig, "none", lit, 6, source="udp", udp_port=rig.base_port)
    pedestals = stages.write(tmp_path / "c.h5", pedestal=dark[:, None].astype("f4"))
    hall.cli("constants", "import", pedestals).ok()
    usual, swapped = [0, 1, 2, 3, 4, 5], [1, 0, 2, 3, 5, 4]
    emulator = None

    def play(order, first_cell=0):
        nonlocal emulator
        if emulator:
            emulator.kill()
            emulator.wait()
        frames = ",".join(map(str, order))
        emulator = rig.emulate(hall, "--first-cell", first_cell, "--frames", frames)
        await_fresh_trains(hall, 11)

    def record_a_change(before, after, *options):
        play(before)
        number = hall.cli("run", "start", *options).one()["run"]
        await_fresh_trains(hall, 11)
        play(after)
        await_fresh_trains(hall, 11)
        hall.cli("run", "stop").ok()
        hall.cli("run", "wait", number).ok()
        hall.cli("fetch", number, tmp_path / str(number)).ok()
        data = RunDirectory(tmp_path / str(number))
        cells = data[SOURCE, "image.cellId"].ndarray().ravel()
        assert len(cells) > 30
        return number, cells, data[SOURCE, "image.data"].ndarray()

    for before, after in [(usual, swapped), (swapped, usual)]:
        number, cells, frames = record_a_change(before, after)
        assert np.array_equal(frames, (lit - dark)[0, cells])
        assert f"sends cell {after[0]} for pulse 0" in hall.cli("ledger", number).out

    _, cells, frames = record_a_change(usual, swapped, "--processing", "photons")
    assert set(cells[::6]) == {0, 1} and np.array_equal(frames, photons[0, cells])

    play(usual, first_cell=1)
    assert "no offsets of cell 6" in refusal(hall)
    for_all_cells = stages.write(tmp_path / "all.h5", pedestal=dark[:, :1].astype("f4"))
    hall.cli("constants", "import", for_all_cells).ok()
    science.record(hall, 2)
