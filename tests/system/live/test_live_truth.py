"""Live frames and results are of the trains that they are said to be of."""

import device_halls
import karabo_bridge
from device_halls import SERVERS

from live.test_bridge import read
from trainline_check.rig import faults, viewers
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for

TINY = {"modules": 1, "frames": 4, "rows": 64, "cols": 64, "builders": 1, "storage": 2}


def test_a_runs_last_train_is_not_sampled_again_under_its_id(rig):
    hall = rig.start(rig.spec(rate_hz=0.25, buffer_s=8, **TINY), dark=False)
    run = device_halls.trainline.connect(hall.cli.config).start_run(1).wait()
    with (
        viewers.bridge(hall) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=60) as client,
    ):
        assert read(client)[1]["timestamp.tid"] > run.last_train


def test_a_server_with_a_slow_clock_measures_no_train_from_before_the_call(rig):
    table = '[[devices]]\nname = "D"\nclass = "detector"\n' + device_halls.counters(2, 0)
    wrappers = {SERVERS[0]: WrongClock(rig.folder, -600).wrapper}
    hall, devices = device_halls.start(rig, table, wrappers, synthetic=True, buffer_s=20, **TINY)
    hall.take_dark()
    devices.start_run()
    detector = devices["D"]
    detector.measure(1).wait()
    with faults.paused(hall, "builder-0"):
        held_up = devices.train_id()
        wait_for("a backlog", lambda: devices.train_id() > held_up + 60)
        measurement = detector.measure(1)
    measurement.wait()
    measured = detector.read("meanHitRate").time
    assert detector.history("trainId", end=measured)[-1].value > held_up + 20
