"""A run's free keys and steps, and runs that are queued."""

import time

import h5py
import numpy as np
import pytest
import science
from bluesky import RunEngine
from bluesky.plans import count, scan
from catalog.test_catalog_loss import lose_all_control_disks
from device_halls import trainline
from extra_data import RunDirectory
from tagged_detector import TaggedDetector

from trainline_check.rig import faults


class Stage:
    """A motor that notes when it moved."""

    name, parent = "x", None

    def __init__(self, takes=0.0):
        self.position, self.takes, self.moves = 0.0, takes, []
        self.hints = {"fields": ["x"]}

    def set(self, position):
        from trainline.bluesky import Status

        began = time.time()

        def move():
            time.sleep(self.takes)
            self.position = position
            self.moves.append((began, time.time()))

        return Status(move)

    def read(self):
        return {"x": {"value": self.position, "timestamp": time.time()}}

    def describe(self):
        return {"x": {"source": "test", "dtype": "number", "shape": []}}


def play(detector, plan, on_event=lambda data: None, **metadata):
    engine, events = RunEngine(), []
    engine.subscribe(detector.take_labels)
    engine.subscribe(lambda _, it: (events.append(it["data"]), on_event(it["data"])), "event")
    engine(plan, **metadata)
    return events


def test_metadata_and_steps_are_shown_found_recovered_and_written_into_the_files(rig, tmp_path):
    hall = science.start(rig, modules=1)
    given = ["--meta", "fluence=1.5", "--meta", "buffer = Tris, pH=8 Ø", "--meta", "batch=007"]
    first = science.record(hall, 8, *given)
    wanted = {"fluence": 1.5, "buffer": "Tris, pH=8 Ø", "batch": "007"}
    assert first["metadata"] == wanted
    notebook = trainline.connect(hall.cli.config)
    other = notebook.start_run(1, metadata={"fluence": np.float32(2), "cell": np.arange(2)}).wait()
    assert other.metadata == {"fluence": 2, "cell": [0, 1]}

    def found(search):
        return [it["run"] for it in hall.cli("run", "list", "--meta", search).ok().lines()]

    assert (found("fluence=2"), found("buffer=tris*"), found("buffer=")) == ([2], [1], [2])
    run = notebook.run(1)
    assert notebook.runs(metadata={"fluence": 1.5}) == [run]
    for wrong in ("fluence", "=1", "a=" + "x" * 20_000):
        assert hall.cli("run", "edit", 1, "--meta", wrong).code == 2, wrong
    with pytest.raises(trainline.Invalid, match="value of a"):
        run.edit(metadata={"a": float("nan")})

    folder, train = tmp_path / "fetched", run.first_train
    assert trainline.open_run(run.fetch(folder)).steps() == []
    run.add_step(train, train + 2, {"x": -1})
    run.add_step(train + 4, train + 7, {"x": 0.5, "θ/2": 3})
    for wrong in ((train + 7, train + 7), (train + 8, train + 8), (train + 1, train)):
        with pytest.raises(trainline.Invalid):
            run.add_step(*wrong)
    steps = [
        (0, train, train + 2, 3, {"x": -1}),
        (1, train + 4, train + 7, 4, {"x": 0.5, "θ/2": 3}),
    ]
    assert trainline.open_run(run.fetch(folder)).steps() == steps
    del wanted["batch"]
    assert run.edit(metadata={"batch": None}).metadata == wanted

    lose_all_control_disks(hall)
    hall.start()
    shown = hall.cli("run", "show", 1).ok().one()
    assert (shown["metadata"], [tuple(it.values()) for it in shown["steps"]]) == (wanted, steps)
    for copy in (run.fetch(folder), run.export(tmp_path / "exported")):
        fetched = trainline.open_run(copy)
        assert (fetched.metadata, fetched.steps()) == (wanted, steps)
        assert "fluence" in RunDirectory(copy).run_metadata()["userMetadata"]
    with h5py.File(next(folder.glob("*DA02*"))) as file:
        np.testing.assert_equal(file["STEPS/positions"][()], [[-1, np.nan], [0.5, 3]])
    part = run.fetch(tmp_path / "part", trains=(train + 3, train + 4), frames=False)
    assert trainline.open_run(part).steps() == steps[1:]


@pytest.mark.parametrize("await_verdicts", [True, False])
def test_a_scan_fills_the_table_with_trains_at_which_its_motor_stood_still(rig, await_verdicts):
    from trainline.bluesky import Detector

    notebook = trainline.connect(science.start(rig, modules=1).cli.config)
    stage, detector = Stage(takes=0.13), Detector(notebook, 2, await_verdicts=await_verdicts)
    sample = {"name": "lysozyme", "mg_per_ml": 20}
    with pytest.warns(UserWarning, match="has no laser"):
        events = play(detector, scan([detector], stage, 0, 3, 4), sample=sample, laser=object())
    run = detector.run
    assert (run.sample, run.metadata["sample"], run.metadata["plan_name"]) == (
        "lysozyme",
        sample,
        "scan",
    )
    steps, times = run.steps(), {row.train_id: row.triggered_at for row in run.ledger()}
    assert [it.positions for it in steps] == [{"x": x} for x in range(4)]
    for step, event in zip(steps, events, strict=True):
        if await_verdicts:
            assert (step.first_train, step.trains) == (event["detector_first_train"], 2)
        else:
            assert (step.number, step.trains) == (event["detector_step"], 2)
        assert stage.moves[step.number][1] < times[step.first_train]
    if not await_verdicts:
        for step, (next_move, _) in zip(steps, stage.moves[1:], strict=False):
            assert times[step.last_train] + 0.1 <= next_move


def test_steps_go_by_a_detectors_own_ids_and_are_short_while_its_beam_is_away(rig):
    from trainline.bluesky import Detector

    beam = TaggedDetector(rig, rate_hz=5)
    stage = Stage(takes=0.05)
    detector = Detector(trainline.connect(beam.hall.cli.config), 2, await_verdicts=False)

    def on_event(data):
        if data["detector_step"] == 1:
            beam.pauses[len(beam.sent_at) + 1] = 1.5

    with pytest.warns(UserWarning, match="fewer than 2 trains"):
        play(detector, scan([detector], stage, 0, 5, 6), on_event)
    steps, tags = detector.run.steps(), beam.stored({"run": detector.run.number})
    assert len(steps) == 6 and min(it.trains for it in steps) == 0 < steps[-1].trains
    for step, (_, arrived) in zip(steps, stage.moves, strict=True):
        for train in range(step.first_train, step.last_train + 1):
            trigger, _ = tags[train, 0][0]
            assert beam.sent_at[trigger] > arrived + beam.period_s / 2


def test_steps_go_on_without_the_control_nodes_and_reach_the_table_later(rig):
    from trainline.bluesky import Detector

    hall = science.start(rig, modules=1)
    detector = Detector(trainline.connect(hall.cli.config), await_verdicts=False)
    pauses = [faults.paused(hall, f"control-{it}") for it in range(3)]

    def on_event(data):
        for pause in pauses:
            if data["detector_step"] == 1:
                pause.__enter__()
            elif data["detector_step"] == 4:
                pause.__exit__(None, None, None)

    play(detector, count([detector], 6), on_event)
    assert [it.trains for it in detector.run.steps()] == [1] * 6


def test_a_scan_that_does_not_await_verdicts_still_fails_if_its_run_is_stopped(rig):
    from trainline.bluesky import Detector

    notebook = trainline.connect(science.start(rig, modules=1).cli.config)
    detector = Detector(notebook, await_verdicts=False)
    with pytest.raises(Exception) as failure:
        play(detector, count([detector], 3), lambda _: notebook.stop_run())
    assert "stopped during the scan" in str(failure.value.__cause__ or failure.value)


def test_a_lost_train_fails_a_scan_that_has_gone_on(rig):
    from trainline.bluesky import Detector

    beam = TaggedDetector(rig, buffer_s=1)
    detector = Detector(trainline.connect(beam.hall.cli.config), 4, await_verdicts=False)

    def lose_every_third(_):
        beam.is_lost = lambda trigger, module: trigger % 3 == 0

    with pytest.raises(Exception) as failure:
        play(detector, count([detector], 2), lose_every_third)
    assert "was lost" in str(failure.value.__cause__ or failure.value)
    assert len(detector.run.steps()) == 2


def test_queued_runs_leave_out_no_trigger_and_end_with_one_stop(rig):
    hall = science.start(rig, modules=1)
    notebook = trainline.connect(hall.cli.config)
    runs = [notebook.start_run(60), *(notebook.start_run(2, queue=True) for _ in range(3))]
    runs += [notebook.start_run(1000, queue=True), notebook.start_run(5, queue=True)]
    assert hall.cli("run", "start", "--trains", 1).code == 3
    last = hall.cli("run", "start", "--queue").ok().one()
    assert (last["state"], last["first_train"]) == ("queued", runs[-1].last_train + 1)
    assert [it.first_train for it in runs[1:]] == [it.last_train + 1 for it in runs[:-1]]
    assert [it.wait().complete for it in runs[:4]] == [60, 2, 2, 2]
    next(runs[4].follow())
    assert notebook.stop_run() == runs[4]
    assert (runs[5].wait().complete, notebook.run(last["run"]).wait().complete) == (0, 0)
    assert runs[4].wait().complete == runs[4].last_train - runs[4].first_train + 1
