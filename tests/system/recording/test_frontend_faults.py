"""A front-end's fault costs only its own module, and only the trains that it could not keep."""

import re

import expect
import pytest
from extra_data import RunDirectory
from extra_data.components import AGIPD1M
from halls import MOMENTS, moment

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until, wait_for

FOREVER = float("inf")
IN_FLIGHT_S = 0.3  # How long a fragment may take to leave its front-end.


def lack_only(run, module, must, may):
    """The trains in `must` lack this module, those in `may` might, and nothing else is amiss."""
    spoiled = run.history.with_outcome("partial", "lost")
    assert {(row.outcome, row.missing_modules) for row in spoiled} == {("partial", (module,))}
    trains = {row.train_id for row in spoiled}
    assert sorted(train - run.first for train in must - trains) == []
    assert sorted(train - run.first for train in trains - must - may) == []


@pytest.mark.parametrize("when", MOMENTS)
def test_a_pause_of_1_s_costs_nothing(rig, when):
    hall = rig.start()
    run = hall.record(seconds=5)
    run.await_trigger(moment(hall, run, when), plus_s=-0.25)
    faults.pause(hall, 1, "frontend-1")
    expect.flawless(hall, run)


@pytest.mark.parametrize("when", ["hit-burst", "file-end"])
def test_a_pause_of_3_s_costs_what_left_the_buffer(rig, when):
    hall = rig.start()
    run = hall.record(seconds=9)
    run.await_trigger(moment(hall, run, when), plus_s=0.05)
    began, ended = faults.pause(hall, 3, "frontend-1")
    expect.sound(hall, run)
    oldest_kept = ended - hall.spec.buffer_s
    must = run.triggered_between(began, oldest_kept - 0.1)
    may = run.triggered_between(began - IN_FLIGHT_S, oldest_kept + IN_FLIGHT_S)
    lack_only(run, 1, must, may)


def test_a_killed_front_end_is_named_in_the_ledger_the_status_and_the_summary(rig):
    hall = rig.start()
    run = hall.record(seconds=8)
    run.await_trigger(moment(hall, run, "hit-burst"), plus_s=0.05)
    died_at = faults.kill(hall, "frontend-2")
    assert hall.cli.status()["frontend-2"]["state"] != "up"
    expect.sound(hall, run)
    may = run.triggered_between(died_at - IN_FLIGHT_S, died_at)
    lack_only(run, 2, run.triggered_between(died_at, FOREVER), may)
    summary = hall.cli("run", "wait", run.run, as_json=False).ok().text
    assert re.search(r"(?i)modules? 2\b", summary), summary


def test_a_restarted_front_end_finds_no_old_trains_and_serves_new_ones(rig):
    hall = rig.start()
    run = hall.record(seconds=10)
    run.await_trigger(run.first + 10, plus_s=0.05)
    died_at = faults.kill(hall, "frontend-2")
    sleep_until(died_at + 1)
    hall.revive("frontend-2")
    back_at = hall.cli.note("frontend-2 is back")
    expect.sound(hall, run)
    may = run.triggered_between(died_at - IN_FLIGHT_S, back_at)
    lack_only(run, 2, run.triggered_between(died_at, died_at + 1), may)


def test_with_all_front_ends_killed_every_remaining_id_is_lost_with_a_reason(rig):
    hall = rig.start()
    run = hall.record(seconds=6)
    run.await_trigger(run.first + 20, plus_s=0.05)
    died_at = faults.kill(hall, *hall.spec.nodes("frontend"))
    expect.sound(hall, run)
    expect.complete(run, run.triggered_between(0, died_at - IN_FLIGHT_S))
    lost = {row.train_id for row in run.history.with_outcome("lost")}
    assert lost >= run.triggered_between(died_at, FOREVER)


def test_a_module_that_the_dark_run_lacks_is_still_recorded_without_loss(rig):
    hall = rig.start(dark=False)
    faults.kill(hall, "frontend-1")
    hall.take_dark()
    hall.revive("frontend-1")
    run = hall.record(seconds=1)
    assert run.history.started["processing"] == "offset"
    expect.flawless(hall, run)


def glitch(kind, module, every):
    return f'[[detector.glitches]]\nkind = "{kind}"\nmodule = {module}\nevery = {every}\n'


@pytest.mark.parametrize("kind", ["short_train", "id_zero", "id_repeat", "id_back", "id_jump"])
def test_a_bad_readout_spoils_only_its_own_fragment(rig, kind):
    hall = rig.start(rig.spec(extra_toml=glitch(kind, 3, 7)))
    run = hall.record(seconds=4)
    run.await_trigger(run.first + 14)
    expect.warning(hall, "frontend-3")
    expect.sound(hall, run)
    lack_only(run, 3, {t for t in range(run.first, run.last + 1) if t % 7 == 0}, set())


def test_a_run_with_a_short_train_opens_with_agipd1m(rig):
    spec = rig.spec(frames=4, rows=512, cols=128, rate_hz=2, extra_toml=glitch("short_train", 3, 3))
    hall = rig.start(spec)
    run = hall.record("--trains", 6)
    expect.sound(hall, run)
    assert len(run.history.with_outcome("partial")) == 2
    detector = AGIPD1M(RunDirectory(run.fetch(hall.folder / "run")))
    assert detector["image.data"].ndarray().shape[1:] == (24, 512, 128)


@pytest.mark.parametrize("cause", ["glitch", "death"])
def test_thousands_of_partial_trains_leak_no_credit_or_buffer(rig, cause):
    extra = glitch("short_train", 1, 1) if cause == "glitch" else ""
    spec = rig.spec(frames=4, rows=16, cols=16, rate_hz=100, trains_per_file=256, extra_toml=extra)
    hall = rig.start(spec)
    if cause == "death":
        faults.kill(hall, "frontend-1")
    figures = {"builder": ["open_trains", "reserved_bytes"], "frontend": ["free_slots"]}

    def resources():
        nodes = [node for node in hall.cli.status().values() if node["state"] == "up"]
        return {(n["name"], key): n[key] for n in nodes for key in figures.get(n["role"], [])}

    def idle():
        return all(v == (200 if key == "free_slots" else 0) for (_, key), v in resources().items())

    wait_for("an idle hall", idle, 10)
    run = hall.record("--trains", 2000)
    expect.sound(hall, run)
    lack_only(run, 1, set(range(run.first, run.last + 1)), set())
    wait_for("all credits and buffers to be back", idle, 10)
