"""Open bugs of the control nodes and of requests."""

import itertools
import time

import device_halls
import pytest
from device_halls import MOTOR
from extra_data import RunDirectory
from test_console_api import ask

from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import sleep_until, wait_for


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


def start_apart(rig, **options):
    spec = rig.spec(modules=1, builders=2)
    return rig.start(spec, apart=spec.nodes(), **options)


def cut_from_control(rig, hall, *roles):
    return rig.network.cuts(itertools.product(hall.spec.nodes(*roles), hall.spec.nodes("control")))


@known("a builder that has not heard of a change chooses hits by the older tuning")
def test_a_tuning_that_reaches_the_builders_late_costs_no_hit(rig):
    hall = start_apart(rig)
    run = hall.record("--keep", "hits", seconds=9)
    with cut_from_control(rig, hall, "builder", "frontend", "storage"):
        time.sleep(4)
        hall.cli("tune", "--hit", 0).ok()
        time.sleep(4)
    assert run.wait()["filtered_by_older_tuning"] == 0


@known("results are only in a builder's memory until the verdict")
def test_a_builder_that_restarts_in_an_outage_costs_no_results(rig):
    hall = rig.start(rig.spec(modules=1, builders=2))
    run = hall.record(seconds=6)
    with faults.paused(hall, *hall.spec.nodes("control")):
        run.await_trigger(run.last, plus_s=1)
        faults.kill(hall, "builder-0")
        hall.launch("builder-0")
    summary = run.wait()
    assert summary["measured_frames"] == summary["complete"] * hall.spec.shape.frames


@known("control nodes that hear only storage adopt trains without their results")
def test_control_nodes_that_hear_only_storage_cost_no_results(rig):
    hall = start_apart(rig)
    run = hall.record(seconds=9)
    with cut_from_control(rig, hall, "builder", "frontend"):
        run.await_trigger(run.last)
    summary = run.wait()
    assert summary["measured_frames"] == summary["complete"] * hall.spec.shape.frames


@known("no orphan is decided while any node has lately fallen silent")
def test_a_node_that_keeps_crashing_holds_up_no_verdict(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    run = hall.record(seconds=3)
    faults.kill(hall, "frontend-0")
    for _ in range(6):
        sleep_until(faults.kill(hall, "builder-0") + 2)
        hall.revive("builder-0")
    assert hall.cli("run", "show", run.run).one()["state"] == "finished"


@known("the deadline of a POST is checked only before the wait for constants")
def test_a_start_over_http_is_answered_within_its_deadline(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    dark = hall.record("--dark", seconds=2)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        dark.await_trigger(dark.last, plus_s=0.5)
        assert ask(viewers.console_url(hall) + "api/run/start", {"trains": 5})[0] == 503


@known("`down` does not tell the supervisor of a node whose restart is pending")
def test_down_stops_a_node_that_is_about_to_be_restarted(rig):
    hall = rig.configure(rig.spec(modules=1))
    hall.cli("up", "--detach").ok()
    for _ in range(4):
        hall.await_up(["builder-0"])
        faults.kill(hall, "builder-0")
    hall.cli("down", "builder-0").ok()
    with pytest.raises(TimeoutError):
        wait_for("it to return", lambda: hall.cli.status()["builder-0"]["state"] == "up", 7)


@known("only the control nodes watch the recorded devices")
def test_device_values_outlast_the_death_of_all_control_nodes(rig, tmp_path):
    hall, devices = device_halls.start(rig, modules=1)
    devices[MOTOR].speed = 1
    devices[MOTOR].set("targetPosition", 90)
    run = devices.start_run(40)
    sleep_until(faults.kill(hall, *hall.spec.nodes("control")) + 2)
    hall.revive(*hall.spec.nodes("control"))
    data = RunDirectory(run.wait().fetch(tmp_path / "fetched"))
    assert data[MOTOR, "actualPosition.known"].ndarray().all()
