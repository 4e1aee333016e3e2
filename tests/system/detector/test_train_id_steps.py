"""A detector that gets every fourth ID of its facility."""

import expect
import numpy as np
import science
from device_halls import trainline
from halls import await_train_ids
from science import result

from detector.test_udp import SIZES, ledger, udp_hall
from detector.test_udp_processing import MOTOR, hall_with_motor
from detector.test_udp_setup import send
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

FIRST = 2_000_000_000_123  # No multiple of the step.


def test_each_train_has_one_verdict_through_faults_and_no_other_id_has(rig):
    hall = udp_hall(rig, train_id_step=4)
    sender = send(rig, hall, FIRST)
    await_train_ids(hall)
    hall.take_dark()
    run = hall.record("--trains", 70)
    assert (run.first % 4, run.last - run.first) == (FIRST % 4, 69 * 4)
    sender.pauses[run.first + 4 * 50] = 1.5
    sender.ids[run.first + 4 * 60] = run.first + 4 * 62
    run.await_trigger(run.first + 4 * 10)
    faults.kill(hall, faults.working_builder(hall))
    run.await_trigger(run.first + 4 * 25)
    faults.kill(hall, "storage-1")
    expect.reads_back(hall, run)
    expect.repaired(hall, run, without=["storage-1"])
    rows = ledger(hall, run)
    assert list(rows) == list(range(run.first, run.last + 1, 4))
    assert {train: row["reason"] for train, row in rows.items() if row["reason"]} == {
        run.first + 4 * at: "the timing system skipped this train ID" for at in (60, 61)
    }


def test_ids_that_move_by_a_part_of_a_step_end_the_run(rig):
    hall = udp_hall(rig, SIZES, train_id_step=4)
    sender = send(rig, hall, FIRST)
    await_train_ids(hall)
    run = hall.record()
    jump = max(run.first, sender.train) + 4 * 15
    sender.ids[jump] = jump + 1
    wait_for("the run to end", lambda: hall.cli("run", "list").one()["last_train"])
    expect.flawless(hall, run)
    assert (run.last, run.history.listed["end_cause"]) == (jump - 4, "train_ids_jumped")
    after = hall.record()
    after.await_trigger(after.first + 4 * 5)
    hall.cli("run", "stop").ok()
    expect.flawless(hall, after)
    assert after.first % 4 == after.last % 4 == (jump + 1) % 4


def test_device_values_tunings_and_files_follow_the_steps(rig, tmp_path):
    hall = hall_with_motor(rig, train_id_step=4)
    rig.emulate(hall, "--first-train", FIRST)
    hall.take_dark()
    assert hall.cli("live", "--trains", 1).one()["train_id"] % 4 == FIRST % 4
    devices = trainline.connect(hall.cli.config)
    run = devices.start_run(40)
    trains = range(run.first_train, run.last_train + 1, run.train_id_step)
    devices[MOTOR].set("targetPosition", 40)
    assert hall.cli("tune", "--hit", 50, "--from", trains[30] - 1).one()["from_train"] == trains[30]
    hall.cli("fetch", run.number, tmp_path / "run", "--follow").ok()
    data = science.fetch(hall, {"run": run.wait().number}, tmp_path / "run")
    assert list(data.train_ids) == list(trains)
    assert [it == 50 for it in result(data, "hitPercent")] == [False] * 30 + [True] * 10

    positions = data[MOTOR, "actualPosition"].ndarray()
    history = devices[MOTOR].history("actualPosition")
    assert len(set(positions)) > 10
    for row, position in zip(run.ledger(), positions, strict=True):
        early = [it.value for it in history if it.time <= row.triggered_at - 0.005][-1]
        assert early <= position <= [it.value for it in history if it.time <= row.triggered_at][-1]
        assert devices.train_id(row.triggered_at + 0.05) == row.train_id
    assert np.allclose(np.diff([row.triggered_at for row in run.ledger()]), 0.1, atol=0.05)

    span = f"{trains[13] + 1}:{trains[18] + 3}"
    hall.cli("fetch", run.number, tmp_path / "part", "--trains", span).ok()
    hall.cli("verify", tmp_path / "part").ok()
    assert list(trainline.open_run(tmp_path / "part").trains) == list(trains[14:19])
    between = f"{trains[3] + 1}:{trains[3] + 3}"
    assert (
        "none of those" in hall.cli("fetch", run.number, tmp_path / "no", "--trains", between).text
    )
