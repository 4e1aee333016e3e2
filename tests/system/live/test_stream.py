"""`hall.stream()` gives what the stored run does, and a group settles each train once."""

import shutil
import subprocess
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import expect
import numpy as np
import pytest
import science
from device_halls import BUILD, frozen, trainline

from trainline_check.rig import faults
from trainline_check.rig.stream_workers import StreamWorker
from trainline_check.rig.waiting import wait_for

EXAMPLES = Path(__file__).parents[3] / "examples"
PATIENT = {"max_lag": 60}  # So that a busy machine skips nothing.
DELAY = "HLS_EXP_LASER/MOTOR/DELAY"
LASER = f"""
sample_motor = "{DELAY}"
sample_position = 1

[[devices]]
name = "{DELAY}"
class = "motor"
record = true
"""


def start_with_laser(rig):
    hall = science.start(rig, LASER, dark=True, hall_keys={"device_servers": 1})
    hall.await_up(["device-server-0"])
    return hall


def take(stream, count):
    trains = [stream.poll(60) for _ in range(count)]
    assert None not in trains
    return sorted(trains, key=lambda train: train.id)


def open_fetched(hall, run, folder):
    hall.cli("fetch", run, folder).ok()
    return trainline.open_run(folder)


def same(a, b):
    return a.dtype == b.dtype and np.array_equal(a, b, equal_nan=True)


def join(rig, hall, count, name="worker", **options):
    workers = [
        rig.stack.enter_context(closing(StreamWorker(hall, f"{name}-{n}", threads=1, **options)))
        for n in range(count)
    ]
    for worker in workers:
        worker.await_joining()
    return workers


def rows_of(workers):
    return sorted((row for it in workers for row in it.rows()), key=lambda row: row["id"])


def each_train_once(hall, run, workers, folder):
    run.wait()
    expect.complete(run)
    stored = open_fetched(hall, run.run, folder)
    wait_for("the workers to get all", lambda: len(rows_of(workers)) >= len(stored.trains), 30)
    assert [(row["id"], row["crc"], row["skipped"]) for row in rows_of(workers)] == [
        (train, zlib.crc32(stored.frames(train, calibrated=True)), 0) for train in stored.trains
    ]


def total(hall, figure):
    return sum(node.get(figure, 0) for node in hall.cli.status().values())


@pytest.mark.parametrize("options", ["", "--processing photons", "--keep hits"])
def test_all_frames_hits_and_pulses_are_those_of_the_stored_run(rig, tmp_path, options):
    hall = start_with_laser(rig)
    client = trainline.connect(hall.cli.config)
    choices = {"all": "all", "hits": "hits", "pulses": np.array([7, 2, 3, 500])}
    streams = {name: client.stream(frames=it, **PATIENT) for name, it in choices.items()}
    run = hall.record("--trains", 12, *options.split())
    client[DELAY].speed = 1
    client[DELAY].move(1)
    got = {name: take(stream, 12) for name, stream in streams.items()}
    run.wait()
    files = science.fetch(hall, {"run": run.run}, tmp_path / "run")
    stored = trainline.open_run(tmp_path / "run")

    hits, positions = science.result(files, "hits"), files[DELAY, "actualPosition"].ndarray()
    assert hits.sum() > 0
    for row, train in enumerate(stored.trains):
        frames, kept = stored.frames(train, calibrated=True), stored.positions(train)
        for live in (got[name][row] for name in choices):
            assert (live.id, live.run, live.skipped) == (train, run.run, 0)
            assert live.triggered_at == pytest.approx(run.trigger_of(train), abs=1e-3)
            assert same(live.data, frames[[kept.index(it) for it in live.positions]])
            assert live.values[DELAY]["actualPosition"] == positions[row]
        assert tuple(got["all"][row].positions) == kept
        assert list(got["pulses"][row].pulses) == [it for it in (2, 3, 7) if it in kept]
        assert len(got["hits"][row].data) == hits[row]
        light = dict(zip(kept, (frames > 0.7).sum(axis=(1, 2, 3)), strict=True))
        brightest = sorted(light, key=light.get, reverse=True)[: hits[row]]
        assert list(got["hits"][row].positions) == sorted(brightest)
    bad = science.constants_in(tmp_path / "run", "mask") != 0
    assert bad.any() and np.isnan(np.concatenate([it.data for it in got["all"]])[:, bad]).all()


def test_raw_frames_need_constants_and_a_missing_module_is_nan(rig):
    hall = science.start(rig)
    with trainline.connect(hall.cli.config).stream(**PATIENT) as stream:
        science.record(hall, 1)
        with pytest.raises(trainline.Invalid, match="run 1 has no constants"):
            stream.poll(60)
        wait_for("it to be counted", lambda: stream.skipped == 1)

        hall.take_dark(8)
        faults.kill(hall, "frontend-2")
        run = hall.record("--trains", 2, "--processing", "raw")
        trains = take(stream, 2)
        assert [it.id for it in trains] == [run.first, run.first + 1]
        assert sum(it.skipped for it in trains) == 1
        for train in trains:
            assert train.missing_modules == (2,) and np.isnan(train.data[:, 2]).all()
            assert abs(np.nanmedian(train.data[:, [0, 1, 3]])) < 0.05
        threading.Timer(0.2, stream.close).start()
        assert list(stream) == []


def test_bad_requests_are_refused(rig):
    client = trainline.connect(rig.configure().cli.config, timeout=0.3)
    for frames in "some", "", [], [-1], [1.5], [True, False], 3, range(10**12):
        with pytest.raises(trainline.Invalid):
            client.stream(frames=frames)
    for options in {"group": ""}, {"group": 1}, {"max_lag": 61}, {"max_lag": -1}, {"threads": 0}:
        with pytest.raises(trainline.Invalid):
            client.stream(**options)
    with pytest.raises(trainline.Refused, match="is the hall up"):
        client.stream()


def test_the_others_take_the_share_of_a_killed_and_of_a_frozen_worker(rig, tmp_path):
    hall = rig.start()
    workers = join(rig, hall, 4, group="four", **PATIENT)
    other = join(rig, hall, 1, "other", **PATIENT)
    run = hall.record(seconds=7)
    wait_for("all to have a share", lambda: all(it.rows() for it in workers), every_s=0.02)
    # While no train is dealt, so that it dies with none that it has got but not written down.
    with faults.paused(hall, *hall.spec.nodes("control")):
        time.sleep(0.5)
        workers[0].close()
    with frozen(workers[1].process):
        before = len(rows_of(workers[2:]))
        wait_for("the others to go on", lambda: len(rows_of(workers[2:])) >= before + 25)
    each_train_once(hall, run, workers, tmp_path / "run")
    each_train_once(hall, run, other, tmp_path / "run")
    assert total(hall, "streamed_pieces") > 0


def test_builders_that_die_or_build_a_train_twice_change_nothing(rig, tmp_path):
    hall = rig.start()
    workers = join(rig, hall, 4, group="four", **PATIENT)
    accepted = total(hall, "accepted_trains")
    run = hall.record()
    run.await_trigger(run.first)

    def built_twice():
        faults.pause(hall, 0.6, faults.working_builder(hall))
        attempts = total(hall, "accepted_trains") - accepted
        return attempts > trainline.connect(hall.cli.config).train_id() - run.first + 1

    wait_for("a train to be built twice", built_twice)
    faults.kill(hall, faults.working_builder(hall))
    before = len(rows_of(workers))
    wait_for("more trains", lambda: len(rows_of(workers)) >= before + 15)
    hall.cli("run", "stop").ok()
    each_train_once(hall, run, workers, tmp_path / "run")


def test_trains_whose_builders_have_died_come_from_storage(rig, tmp_path):
    hall = rig.start()
    with trainline.connect(hall.cli.config).stream(**PATIENT) as stream:
        (run := hall.record("--trains", 20)).wait()
        stored = open_fetched(hall, run.run, tmp_path / "run")
        faults.kill(hall, *hall.spec.nodes("builder"), "storage-1")
        for live, train in zip(take(stream, 20), stored.trains, strict=True):
            assert live.id == train and same(live.data, stored.frames(train, calibrated=True))


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_group_outlasts_its_dealer(rig, tmp_path, fault):
    hall = rig.start()
    workers = join(rig, hall, 3, group="three", **PATIENT)
    run = hall.record(seconds=7)
    wait_for("some trains", lambda: len(rows_of(workers)) >= 5, every_s=0.02)
    dealer = next(name for name, node in hall.cli.status().items() if node.get("coordinator"))
    if fault == "killed":
        faults.kill(hall, dealer)
        hall.revive(dealer)
    else:
        faults.pause(hall, 3, dealer)
    each_train_once(hall, run, workers, tmp_path / "run")


def test_what_slow_workers_skip_is_counted_once(rig):
    hall = rig.start()
    client = trainline.connect(hall.cli.config)
    pair = [client.stream("slow", max_lag=0.5) for _ in range(2)]
    run, got = hall.record(), []
    for turn in range(4):
        skipped = pair[0].skipped
        wait_for("a skip", lambda skipped=skipped: pair[0].skipped > skipped)
        got += take(pair[turn % 2], 1)
    hall.cli("run", "stop").ok()
    run.wait()
    trains = run.last - run.first + 1
    wait_for("all to be settled", lambda: all(it.taken + it.skipped == trains for it in pair))
    assert pair[0].taken == len({it.id for it in got}) == 4
    assert all(it.skipped > 0 for it in got)

    last = hall.record()
    got += take(pair[1], 1)
    assert got[-1].run == last.run
    assert 0 <= sum(it.skipped for it in got) - (trains - 4) <= pair[1].skipped - (trains - 4)


def test_the_pump_probe_example_agrees_with_the_stored_run(rig, tmp_path):
    hall = rig.configure()
    toml = (EXAMPLES / "pump_probe.toml").read_text()
    hall.cli.config.write_text(toml.replace("[hall]", f"[hall]\nbase_port = {rig.base_port}"))
    hall.cli("up", "--detach").ok()
    science.record(hall, 8, "--dark")
    environment = hall.cli.env | {"PYTHONPATH": str(BUILD / "python"), "MPLBACKEND": "agg"}
    argv = [sys.executable, EXAMPLES / "pump_probe.py", hall.cli.config]
    lines = subprocess.check_output(argv, env=environment, cwd=tmp_path, text=True).splitlines()
    assert (tmp_path / "pump_probe_2.png").stat().st_size > 0

    hall.cli("run", "wait", 2).ok()
    files = science.fetch(hall, {"run": 2}, tmp_path / "run")
    stored = trainline.open_run(tmp_path / "run")
    delays = dict(zip(files.train_ids, files[DELAY, "actualPosition"].ndarray(), strict=True))
    signal = {}
    for delay, _, shown, _, _, *trains in map(str.split, lines):
        assert [delays[int(it)] for it in trains] == [int(delay)] * 8
        frames = np.stack([stored.frames(int(it), calibrated=True) for it in trains]).astype(float)
        difference = np.nansum(frames[:, 0::2]) - np.nansum(frames[:, 1::2])
        signal[int(delay)] = difference / (8 * 16)
        assert float(shown) == pytest.approx(signal[int(delay)], abs=1e-3)
    assert list(signal) == list(range(-2, 5))
    assert signal[1] > 10 * max(abs(signal[-2]), abs(signal[4]))


def test_streams_that_want_more_than_the_builders_links_carry_cost_no_train(rig):
    spec = rig.spec(builders=2)
    hall = rig.start(spec, apart=spec.nodes("builder"))
    guest = rig.folder / "guest"  # A machine that may only look.
    shutil.copytree(hall.folder / "secrets/observer", guest / "secrets/observer")
    client = trainline.connect(shutil.copy(hall.cli.config, guest))
    with ThreadPoolExecutor(16) as pool, ExitStack() as stack:
        streams = [stack.enter_context(client.stream(threads=1)) for _ in range(16)]
        counts = [pool.submit(lambda it=it: sum(1 for _ in it)) for it in streams]
        for builder in spec.nodes("builder"):
            stack.enter_context(rig.network.capped(builder, 0.75 * 10 * spec.shape.train_bytes))
        run = hall.record("--trains", 60)
        run.wait()
        wait_for("all to be settled", lambda: all(it.taken + it.skipped == 60 for it in streams))
    expect.flawless(hall, run)
    assert all(count.result() > 0 for count in counts)
