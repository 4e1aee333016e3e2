"""A stop acts on the run that it names, and runs use the tuning that is in force."""

import subprocess
import time

from console.test_console_api import ask
from device_halls import trainline

from trainline_check.rig import faults, viewers
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import sleep_until


def test_a_stop_that_names_a_run_stops_no_other(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    runs, url = trainline.connect(hall.cli.config), viewers.console_url(hall) + "api/run/stop"
    runs.start_run(1).wait()
    second = runs.start_run()
    assert ask(url, {"run": 1}) == (200, {"run": None})
    assert runs.stop_run(1) is None
    assert second.refresh().last_train is None
    assert runs.stop_run(2).number == 2


def test_a_long_scan_that_is_still_to_come_leaves_the_tuning_in_force(rig):
    hall = rig.start(rig.spec(modules=1))
    mine, rate = hall.cli("tune", "--hit", 0).one(), round(hall.spec.rate_hz)
    for step in range(64):
        hall.cli("tune", "--hit", step + 1, "--from", mine["from_train"] + 1800 * rate + step).ok()
    sleep_until(mine["from_train"] / rate)
    assert hall.record(seconds=0.2).wait()["tunings"] == [mine]


def test_a_clients_wrong_clock_does_not_put_a_tuning_off(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    ahead = WrongClock(rig.folder, 1800).wrapper
    subprocess.run(ahead + hall.cli.argv("tune", "--hit", 50), check=True)
    now = trainline.connect(hall.cli.config).train_id()
    assert hall.cli("tune").one()["from_train"] < now + 10 * hall.spec.rate_hz


def test_changes_that_come_faster_than_trains_do_not_queue(rig):
    spec = rig.spec(modules=1, detector_keys={"train_rate_hz": 0.01, "buffer_s": 200})
    hall = rig.start(spec, dark=False)
    firsts = [hall.cli("tune", "--hit", step).one()["from_train"] for step in range(6)]
    assert firsts[-1] <= firsts[0] + 1


def test_trains_that_wait_for_their_verdicts_are_counted_by_their_step(rig):
    spec = rig.spec(modules=1, builders=1, frames=4, rows=64, cols=256)
    hall = rig.start(rig.with_udp(spec, train_id_step=100_000), dark=False)
    rig.emulate(hall)
    runs = trainline.connect(hall.cli.config)
    run = runs.start_run()
    next(run.follow())
    faults.pause(hall, 6, "control-1", "control-2")
    back = time.time()
    next((row for row in run.follow() if row.triggered_at > back + 4), None)
    assert hall.cli("run", "show", run.number).one()["end_cause"] != "storage_full"


def test_a_builder_that_cannot_reach_storage_holds_up_no_dark_run(rig):
    spec = rig.spec(modules=1, builders=3)
    hall = rig.start(spec, apart=[*spec.nodes("storage"), "builder-0"], dark=False)
    (hall.folders["builder-0"].parent / ".cache").write_text("")  # As if on separate machines.
    with rig.network.cuts((node, "builder-0") for node in spec.nodes("storage")):
        hall.cli("run", "start", "--dark", "--trains", 5, "--wait", timeout_s=60).ok()
