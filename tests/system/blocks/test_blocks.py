"""Trains that travel in blocks look to every reader as single ones do."""

import json

import archives
import expect
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from extra_data import RunDirectory

from trainline_check.judge.run import judge_run
from trainline_check.judge.spots import is_audited
from trainline_check.rig import faults

BLOCK = 8  # At this rate.
SIZES = {"modules": 3, "frames": 2, "rows": 32, "cols": 64, "builders": 3, "rate_hz": 250}
SIZES |= {"trains_per_file": 8 * BLOCK, "buffer_s": 8}


def stored_blocks(hall, run):
    """How many pieces module 0 has, as the record headers say (src/drivers/files/README.md)."""
    files = [it for it in hall.stored_files(run.run) if "00-S" in it.name]
    return sum(it.read_bytes().count(b"TLRECORD") for it in files)


def is_right(hall, run, folder):
    judgement = judge_run(run.history, hall.truth, folder)
    assert not judgement.violations, str(judgement)
    assert judgement.pixels_checked
    hall.cli("verify", folder).ok()


def opens_right(hall, run, folder, trains):
    """A raw run, through `open_run` and EXtra-data."""
    rows = {row.train_id: row for row in run.history.ledger}
    opened, data = trainline.open_run(folder), RunDirectory(folder)
    assert list(opened.trains) == [it for it in trains if rows[it].saved]
    assert list(data.train_ids) == list(trains)
    for module, source in enumerate(sorted(data.detector_sources)):
        held = [it for it in trains if rows[it].has(module)]
        truth = dict(zip(held, hall.truth.frames(module, held, False), strict=True))
        frames = data[source, "image.data"]
        assert list(frames.train_id_coordinates()) == list(np.repeat(held, SIZES["frames"]))
        assert np.array_equal(frames.ndarray(), np.concatenate(list(truth.values())))
        for train in opened.trains:
            assert np.all(opened.frames(train, [module])[:, 0] == truth.get(train, 65535))


def test_a_run_that_ends_within_a_block_is_read_by_every_tool(rig, tmp_path):
    hall = rig.start(rig.spec(**SIZES), dark=False)
    run = hall.record("--trains", 150, "--processing", "raw")
    expect.flawless(hall, run)
    assert stored_blocks(hall, run) < 150 / 2
    assert hall.cli("verify", run.run).one()["trains"] == 150
    expect.stored_pixels_right(hall, run)
    opens_right(hall, run, run.fetch(tmp_path / "all"), range(run.first, run.last + 1))

    first, last = run.first + 3, run.first + 69
    hall.cli("fetch", run.run, tmp_path / "some", "--trains", f"{first}:{last}").ok()
    opens_right(hall, run, tmp_path / "some", range(first, last + 1))

    hall.cli("export", run.run, tmp_path / "exported").ok()
    is_right(hall, run, tmp_path / "exported")


def test_a_run_is_stopped_followed_and_salvaged_without_a_node(rig, tmp_path):
    hall = rig.start(rig.spec(**SIZES))
    run = hall.record()
    follower = science.begin(rig, hall, "fetch", run.run, tmp_path / "followed", "--follow")
    run.await_trigger(run.first + 500)
    hall.cli("run", "stop").ok()
    expect.flawless(hall, run)
    assert science.answer_of(follower)["trains"] == len(run.history.ledger)
    is_right(hall, run, tmp_path / "followed")

    hall.kill_everything()
    left = [hall.folders[node] for node in hall.spec.nodes("storage")[1:]]
    hall.cli("salvage", *left, "--to", tmp_path / "out").ok()
    is_right(hall, run, tmp_path / f"out/r{run.run:04}")


def test_the_pieces_alone_say_which_trains_they_have(rig, tmp_path):
    hall = rig.start(rig.with_udp(rig.spec(**SIZES | {"rows": 64})), dark=False)
    rig.emulate(hall, "--lose", 0.02)
    run = hall.record_when_ready("--trains", 16 * BLOCK, "--processing", "raw")
    run.wait()
    hall.kill_everything()
    folders = [hall.folders[node] for node in hall.spec.nodes("storage")]
    for folder in folders:
        for path in [*folder.glob("catalog*"), *folder.glob("runs/*/ledger*")]:
            path.unlink()
    reply = hall.cli("salvage", *folders, "--to", tmp_path / "out")
    assert json.loads(reply.out)["unconfirmed_trains"] > 8 * BLOCK, reply
    opens_right(hall, run, tmp_path / f"out/r{run.run:04}", range(run.first, run.last + 1))


def test_a_freed_run_is_read_from_the_archive(rig, tmp_path):
    hall, _ = archives.start(rig, **SIZES)
    run = hall.record_when_ready("--trains", 150)
    run.wait()
    archives.free(hall, run.run)
    assert hall.cli("verify", run.run).one()["freed_trains"] == 150
    is_right(hall, run, run.fetch(tmp_path / "run"))


def test_the_death_of_a_builder_and_a_storage_node_costs_no_train(rig):
    hall = rig.start(rig.spec(**SIZES))
    run = hall.record("--trains", 750)
    run.await_trigger(run.first + 200)
    faults.kill(hall, "builder-1")
    run.await_trigger(run.first + 400)
    faults.kill(hall, "storage-2")
    expect.survives(hall, run, without=["storage-2"])


def test_a_lost_packet_costs_one_module_of_one_train(rig, tmp_path):
    hall = rig.start(rig.with_udp(rig.spec(**SIZES | {"rows": 64})), dark=False)
    rig.emulate(hall, "--lose", 0.01)
    run = hall.record_when_ready("--trains", 300, "--processing", "raw")
    expect.sound(hall, run)
    lacking = [len(row.missing_modules) for row in run.history.ledger]
    assert 0 < sum(lacking) < 3 * 0.02 * 3 * 300  # Each has 2 packets, and a block has 16.
    expect.stored_pixels_right(hall, run)
    opens_right(hall, run, run.fetch(tmp_path / "run"), range(run.first, run.last + 1))


@pytest.mark.parametrize("keep", ["all", "hits"])
def test_streams_and_counted_photons_agree_with_the_stored_run(rig, tmp_path, keep):
    hall = science.start(rig, dark=True, **SIZES)
    client = trainline.connect(hall.cli.config)
    with client.stream(max_lag=60) as stream, client.stream(frames="hits", max_lag=60) as hits:
        run = science.record(hall, 100, "--keep", keep, *["--also-keep", 10] * (keep != "all"))
        streamed = sorted((stream.poll(60) for _ in range(100)), key=lambda it: it.id)
        counts_of_hits = {it.id: len(it.data) for it in (hits.poll(60) for _ in range(100))}
    found = science.result(science.fetch(hall, run, tmp_path / "run"), "hits")
    assert [counts_of_hits[it.id] for it in streamed] == list(found)
    hall.cli("fetch", run["run"], tmp_path / "counts", "--as", "photons").ok()
    stored, counts = (trainline.open_run(tmp_path / name) for name in ("run", "counts"))
    assert tuple(it.id for it in streamed) == stored.trains == counts.trains
    assert any(it.data.size for it in streamed)
    for train in streamed:
        photons = stored.frames(train.id, calibrated=True)
        assert np.array_equal(train.data, photons, equal_nan=True)
        counted = counts.frames(train.id, calibrated=True)
        assert np.allclose(counted, np.maximum(photons, 0), atol=1, equal_nan=True)


@pytest.mark.parametrize("processing", ["photons", "offset"])
def test_each_train_has_its_own_notes_and_originals(rig, tmp_path, processing):
    hall = science.start(rig, dark=True, **SIZES)
    run = science.record(hall, 50, "--keep", "spots", "--also-keep", 25, "--processing", processing)
    hall.cli("fetch", run["run"], tmp_path / "run", *["--as", "photons"] * (processing == "offset"))
    with h5py.File(next((tmp_path / "run").glob("*DA02*"))) as file:
        reasons = file["INSTRUMENT/HLS_DAQ/RESULTS/0:output/results/frames/reason"][:]
    truth = science.true_frames(hall, run)
    frames = list(np.ndindex(reasons.shape))
    audited = [(n, pulse) for n, pulse in frames if is_audited(run["first_train"] + n, pulse, 25)]
    assert audited
    for module in range(SIZES["modules"]):
        with h5py.File(next((tmp_path / "run").glob(f"*AGIPD{module:02}-*.h5"))) as file:
            (notes,) = file["REDUCTION/KEEP/HLS_DET_AGIPD1M-1/DET"].values()
            assert np.array_equal(notes["frames/reason"], reasons.ravel())
            assert np.array_equal(notes["audit/data"], [truth[n, module, it] for n, it in audited])
