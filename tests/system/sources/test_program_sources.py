"""Programs hand in arrays with their train IDs, and users see one run."""

import resource
import subprocess
import sys
import time
from contextlib import suppress

import numpy as np
import pytest
from device_halls import BUILD, trainline
from extra_data import RunDirectory
from tagged_detector import FIRST, TaggedDetector

from sources.instrument import (
    CAMERA,
    EVENTS,
    NAMES,
    TOML,
    XGM,
    due,
    expect_all_in,
    expect_in,
    measured,
    record,
    trains_of,
)
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

SMALL = {"modules": 2, "frames": 4, "builders": 2, "storage": 3, "trains_per_file": 8}


def start(rig, toml=TOML, **changes):
    hall = rig.start(rig.spec(extra_toml=toml, **SMALL | changes), dark=False)
    return hall, trainline.connect(hall.cli.config, timeout=30)


def test_sources_do_not_wait_for_the_values_of_recorded_devices(rig):
    _, connection = start(rig, TOML + '[[devices]]\nname = "M"\nclass = "motor"\nrecord = true\n')
    source = connection.source(XGM)
    run = connection.start_run(4, sources=[XGM])
    for train in trains_of(run):
        source.send(train, measured(XGM, train))
    source.flush()
    # Values that never come are awaited for 30 s.
    wait_for("the run to finish", lambda: run.refresh().state == "finished", 25)


def test_send_does_not_wait_for_the_thread_that_talks_to_the_hall(rig):
    def sleeps():
        return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw

    _, connection = start(rig)
    source = connection.source(XGM)
    run = connection.start_run(sources=[XGM])
    early = range(run.first_train + 100, run.first_train + 500)
    late = range(run.first_train - 500, run.first_train - 100)
    arrays = measured(XGM, run.first_train)
    connection.stop_run()
    before = sleeps()
    for train in early:
        source.send(train, arrays)
    for train in late:
        with pytest.raises(trainline.Refused, match="too late"):
            source.send(train, arrays)
    slept = sleeps() - before
    with suppress(trainline.Unknown):
        source.close(timeout=0)
    assert slept < len(early) / 2


def test_one_folder_has_every_source_under_its_own_trains(rig):
    hall, connection = start(rig)
    assert connection.start_run(8, dark=True).wait().source_ledgers() == {}
    run = record(connection, 21, sample="lysozyme")
    assert (run.number, run.processing, run.complete) == (2, "offset", 21)
    assert [it["run"] for it in hall.cli("run", "list").lines()] == [1, 2]
    expect_all_in(folder := run.fetch(rig.folder / "out"), run)
    together = RunDirectory(str(folder)).select([(XGM, "*"), (CAMERA, "*")], require_all=True)
    assert together.train_ids == due(CAMERA, trains_of(run))
    for row in hall.cli("ledger", 2).lines():
        outcomes = {name: it["outcome"] for name, it in row["sources"].items()}
        camera = "stored" if row["train_id"] % 2 else "not_due"
        assert outcomes == {XGM: "stored", CAMERA: camera, EVENTS: "stored"}
    assert run.verify() == []

    even = next(train for train in trains_of(run) if train % 2 == 0)
    run.fetch(part := rig.folder / "part", trains=(even, even))
    expect_in(part, {XGM: [even], CAMERA: [], EVENTS: [even]})

    hall.cli("verify", folder).ok()
    (folder / "RAW-R0002-DA04-S00001.h5").unlink()
    assert "DA04-S00001.h5 is missing" in hall.cli("verify", folder).out
    with pytest.raises(trainline.Failed, match=CAMERA):
        trainline.open_run(folder)
    expect_all_in(run.edit(sample="water").fetch(folder), run)
    hall.cli("verify", folder).ok()

    track = 2**31 + 2 * 64  # The hall's own number for the run's first source.
    for words in (("run", "show", track), ("fetch", track, part), ("export", track, part)):
        reply = hall.cli(*words)
        assert reply.code == 1 and f"there is no run {track}" in reply.text

    hall.cli("run", "delete", 2, "--yes").ok()
    wait_for("its folders to go", lambda: not list(hall.folder.glob("data/*/runs/r0002*")))


def test_what_is_too_late_is_refused_and_the_train_stays_complete(rig):
    hall, connection = start(rig)
    xgm = connection.source(XGM)
    run = connection.start_run(4)
    first, late, *rest = trains_of(run)
    receipts = [xgm.send(train, measured(XGM, train)) for train in [first, *rest]]
    with pytest.raises(trainline.Refused, match="already"):
        xgm.send(first, measured(XGM, late))
    assert [it.wait() for it in receipts] == ["stored"] * 3
    assert run.wait().complete == 4
    with pytest.raises(trainline.Refused, match="too late"):
        xgm.send(late, measured(XGM, late))
    now = connection.train_id()
    assert xgm.send(now, measured(XGM, now)).wait() == "no_run"

    ledgers = run.source_ledgers()
    assert [it.train_id for it in ledgers[XGM] if "within late_s" in it.reason] == [late]
    assert [it.outcome for it in ledgers[EVENTS] if "not running" in it.reason] == ["missing"] * 4
    assert hall.cli("run", "show", 1).one()["sources"][XGM]["missing"] == 1
    expect_in(
        folder := run.fetch(rig.folder / "out"), {XGM: [first, *rest], CAMERA: [], EVENTS: []}
    )
    outcomes = RunDirectory(str(folder))[f"HLS_DAQ/LEDGER_OF/{XGM}", "ledger.outcome"].ndarray()
    assert list(outcomes) == ["stored", "missing", "stored", "stored"]


def test_arrays_that_do_not_fit_are_refused(rig):
    _, connection = start(rig)
    events = connection.source(EVENTS)
    good = {"hits.time": [1, 2], "hits.place": np.ones((2, 3)), "header.count": 2}
    for change in (
        {"hits.time": [1]},
        {"hits.time": [1.5, 2]},
        {"hits.time": np.array([2**63, 1], np.uint64)},
        {"hits.time": [2**63 + 1, 1]},
        {"hits.time": [float("nan"), 1]},
        {"hits.time": ["1", "2"]},
        {"hits.place": np.ones((3, 2))},
        {"hits.place": np.full((2, 3), 256)},
        {"hits.place": [np.ones(3), np.ma.masked_array([1, 2, 3], [0, 1, 0])]},
        {"header.count": -1},
        {"header.count": [2]},
        {"other.key": 1},
    ):
        with pytest.raises(trainline.Invalid):
            events.send(connection.train_id(), good | change)
    for train in (-1, 1.5, 2**64, connection.train_id() + 10_000):
        with pytest.raises(trainline.Invalid):
            events.send(train, good)
    with pytest.raises(trainline.Invalid, match="no source"):
        connection.source("HLS_XGM/DOOCS/MAIN")
    with pytest.raises(trainline.Invalid, match="cannot hold"):
        connection.source(XGM).send(1, {"data.intensityTD": [21_000_000_001] * 1000})

    run = connection.start_run(1, sources=[EVENTS])
    events.send(run.first_train, good | {"hits.time": [2**60 + 1, 1.0]}).wait()
    found = trainline.open_run(run.fetch(rig.folder / "out")).arrays(EVENTS, run.first_train)
    assert found["hits.time"].tolist() == [2**60 + 1, 1]
    assert RunDirectory(rig.folder / "out")[EVENTS, "hits.time"].units is None


@pytest.mark.parametrize(
    ("right", "wrong", "words"),
    [
        ('source = "program"', 'source = "udp"', "must have 1 to 64 letters"),
        ("required = false", "modules = 2", "unknown key"),
        (":daqOutput", "", "DEVICE:CHANNEL"),
        (CAMERA, XGM, "twice"),
        ('"float32"', '"complex64"', "must be one of"),
        ("[60, 70]", "[60, -1]", "The first may"),
        ("[60, 70]", "[60000, 70000]", "256 MiB"),
        ("header.count", "hits.count", "length varies"),
        ("header.count", "header.trainId", "train IDs"),
        ("data.image.exposure", "data.image", "both"),
    ],
)
def test_a_source_that_cannot_be_recorded_is_refused(rig, right, wrong, words):
    hall = rig.configure(rig.spec(extra_toml=TOML.replace(right, wrong), **SMALL))
    reply = hall.cli("status")
    assert reply.code == 2 and words in reply.text


def test_sources_are_chosen_added_reshaped_and_removed_with_no_restart(rig):
    hall, connection = start(rig, toml="")
    config = hall.cli.config
    plain = config.read_text()
    config.write_text(plain + TOML)
    run = record(connection, 4, [XGM], sources=[XGM])
    expect_in(run.fetch(rig.folder / "1"), {XGM: trains_of(run)})
    assert hall.cli("run", "start", "--sources", "NO:such").code == 2

    config.write_text(plain + TOML.replace("[1000]", "[2]"))
    run = connection.start_run(1, sources=[XGM])
    with (
        pytest.raises(trainline.TrainlineError, match="other arrays"),
        connection.source(XGM) as old,
    ):
        old.send(run.first_train, measured(XGM, 1))
    connection.source(XGM).send(run.first_train, {"data.intensityTD": [1, 2]}).wait()
    found = trainline.open_run(run.fetch(rig.folder / "2")).arrays(XGM, run.first_train)
    assert found["data.intensityTD"].tolist() == [1, 2]

    hall.cli("reload").ok()
    config.write_text(plain)
    assert "trainline reload" in hall.cli("run", "start", "--trains", 1).text
    hall.cli("reload").ok()
    assert connection.start_run(1).wait().source_ledgers() == {}


@pytest.mark.parametrize("call", ["feed()", "multiprocessing.Process(target=feed).start()"])
def test_a_program_that_ends_at_once_loses_nothing(rig, call):
    hall, connection = start(rig)
    script = f"""if True:
        import multiprocessing, trainline
        def feed():
            global source
            hall = trainline.connect({str(hall.cli.config)!r}, timeout=30)
            source = hall.source({XGM!r})
            run = hall.start_run(1, sources=[{XGM!r}])
            source.send(run.first_train, {{"data.intensityTD": range(1000)}})
        {call}"""
    env = hall.cli.env | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([sys.executable, "-c", script], env=env, check=True, timeout=120)
    assert [it.outcome for it in connection.run(1).wait().source_ledgers()[XGM]] == ["stored"]


def test_a_pause_of_a_detector_with_its_own_ids_makes_nothing_late(rig):
    detector = TaggedDetector(rig)
    with detector.hall.cli.config.open("a") as config:
        config.write(TOML)
    connection = trainline.connect(detector.hall.cli.config, timeout=30)
    sources = [connection.source(name) for name in NAMES]
    run = connection.run(detector.start_run("--trains", 30)["run"])
    detector.pauses[run.last_train - 5 - FIRST] = 9
    for train in trains_of(run):
        while len(detector.sent_at) <= train - FIRST:
            time.sleep(0.01)
        for source in sources:
            source.send(train, measured(source.name, train))
    expect_all_in(folder := run.wait().fetch(rig.folder / "out"), run)
    times = RunDirectory(str(folder)).select(XGM).train_timestamps().astype(float) / 1e9
    assert times == pytest.approx([row.triggered_at for row in run.ledger()], abs=1, rel=0)


def test_a_source_that_is_rebuilt_from_its_parity_gives_the_same_files(rig):
    detector = TaggedDetector(rig)
    hall = detector.hall
    with hall.cli.config.open("a") as config:
        config.write(TOML)
    connection = trainline.connect(hall.cli.config, timeout=30)
    source = connection.source(XGM)
    run = connection.run(detector.start_run("--trains", 4, "--sources", XGM)["run"])
    for train in trains_of(run):
        wait_for("the trigger", lambda train=train: len(detector.sent_at) > train - FIRST)
        source.send(train, measured(XGM, train))
    [plain] = run.wait().fetch(rig.folder / "plain").glob("*-DA03-*.h5")

    stored = next(hall.folder.glob(f"data/*/runs/*/{plain.name}"))
    faults.kill(hall, stored.parents[2].name)
    assert (run.fetch(rig.folder / "rebuilt") / plain.name).read_bytes() == plain.read_bytes()
