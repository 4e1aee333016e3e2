"""Scans, streams and consoles stay right when the hall changes under them."""

import os
import subprocess
import sys
import threading

import device_halls
import h5py
import numpy as np
import pytest
import science
from bluesky import RunEngine
from bluesky.plans import scan
from console.test_console_api import ask
from device_halls import trainline
from halls import await_train_ids
from jungfrau_sender import Sender

from trainline_check.rig import faults, viewers
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for

MOTOR = '[[devices]]\nname = "X"\nclass = "motor"\nrecord = true\n'
SMALL = {"modules": 2, "frames": 4, "rows": 64, "cols": 64}


def with_another_rate(hall):
    """A connection as it would be if it had been made before the rate changed."""
    text, old = hall.cli.config.read_text(), hall.cli.config.with_name("old.toml")
    old.write_text(text.replace("train_rate_hz = 10", "train_rate_hz = 2"))
    return trainline.connect(old)


def test_a_scans_steps_go_by_the_ledgers_trigger_times(rig, tmp_path):
    from trainline.bluesky import Detector, Motor

    hall, _ = device_halls.start(rig, MOTOR, synthetic=True)
    connection, steps = with_another_rate(hall), []
    detector = Detector(connection, trains=2, allow_lost=True)
    plan = scan([detector], Motor(connection["X"], "x"), 10, 30, 3)
    RunEngine()(plan, {"event": lambda _, event: steps.append(event)})
    triggers = {row.train_id: row.triggered_at for row in detector.run.ledger()}
    assert len(steps) == 3
    for step in steps:
        assert triggers[step["data"]["detector_first_train"]] > step["timestamps"]["x"]


def test_a_stream_gives_no_values_that_it_sampled_at_another_rate(rig):
    hall, connection = device_halls.start(rig, MOTOR, synthetic=True)
    hall.take_dark()
    with with_another_rate(hall).stream() as stream:
        connection.start_run()
        with pytest.raises(trainline.Invalid, match="another train rate"):
            stream.poll(60)


def udp_hall(rig, toml=""):
    spec = rig.spec(**SMALL, extra_toml=toml, hall_keys={"device_servers": 1})
    hall = rig.start(rig.with_udp(spec), dark=False)
    # The replay's own frames have light and saturated pixels, which differ from train to train.
    random = np.random.default_rng(1)
    sender = Sender(hall, 1_000_000, frames=lambda frames: random.normal(5000, 5, frames.shape))
    rig.stack.callback(sender.close)
    await_train_ids(hall)
    connection = trainline.connect(hall.cli.config)

    def whole_dark_run():  # One that a stall has left with few trains is not used.
        run = start_when_ready(connection, trains=8, dark=True).wait()
        return [row.outcome for row in run.ledger()] == ["complete"] * 8

    wait_for("a whole dark run", whole_dark_run, 120)
    return connection, sender


def start_when_ready(connection, **options):
    def start():
        try:
            return connection.start_run(**options)
        except trainline.Refused:
            return None

    return wait_for("a run", start, 60)


@pytest.mark.parametrize("saturated", [False, True])
def test_a_stream_does_not_correct_frames_with_other_cells_offsets(rig, saturated):
    connection, sender = udp_hall(rig)
    if saturated:
        dark = sender.frames
        sender.frames = lambda frames: np.where(np.eye(SMALL["rows"]), 65535, dark(frames))
    cell = 41  # Its byte in a packet's header.
    sender.every_burst = lambda burst: [
        (port, data[:cell] + bytes([data[cell] ^ 8]) + data[cell + 1 :]) for port, data in burst
    ]
    changed = sender.train + 2
    with connection.stream() as stream:
        start_when_ready(connection, processing="raw")
        train = next(it for it in stream if it.id > changed)
    assert train.data.size and np.isnan(train.data).all()


def test_live_results_go_on_when_train_ids_come_again(rig):
    connection, sender = udp_hall(rig, '[[devices]]\nname = "D"\nclass = "detector"\n')
    wait_for("the device", lambda: connection.read("D")["D"])
    device_halls.await_value(connection["D"], "state", "ON")
    connection["D"].alignment = True
    with connection["D"].subscribe("trainId") as events:
        shown = (event.value for event in events if event.kind == "change")
        before = [next(shown) for _ in range(130)]
        sender.ids.update(dict.fromkeys(range(sender.train, sender.train + 50), before[0]))
        again = []
        reader = threading.Thread(target=lambda: again.extend(it for it in shown if it in before))
        reader.start()
        wait_for("trains with the same IDs", lambda: len(again) > 5, 60)
    reader.join()


def test_runs_from_the_console_and_a_notebook_have_the_edited_geometry(rig, tmp_path):
    geometry = "[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.0\n"
    hall = science.start(rig, geometry, dark=True, **SMALL)
    notebook, url = trainline.connect(hall.cli.config), viewers.console_url(hall) + "api/"
    assert ask(url + "clock")[0] == 200
    text = hall.cli.config.read_text()
    hall.cli.config.write_text(text.replace("angstrom = 1.0", "angstrom = 2.0"))
    first = notebook.run(ask(url + "run/start", {"trains": 2})[1]["run"]).wait()
    for run in (first, notebook.start_run(2).wait()):
        with h5py.File(next(run.fetch(tmp_path / str(run.number)).glob("*.nxs"))) as master:
            assert master["entry/instrument/beam/incident_wavelength"][()] == 2


CLOCK_AHEAD = """
import sys, trainline
print(max(trainline._core.clock_ahead(trainline._core.Config(sys.argv[1])) or [0]))
"""


def test_a_scan_allows_for_a_slow_clock_although_a_front_end_is_silent(rig, tmp_path):
    hall = science.start(rig, **SMALL | {"modules": 4})
    argv = [*WrongClock(tmp_path, -0.8).wrapper, sys.executable, "-c", CLOCK_AHEAD, hall.cli.config]
    environment = os.environ | {"PYTHONPATH": str(device_halls.BUILD / "python")}
    with faults.paused(hall, "frontend-0"):
        ahead = wait_for("an offset", lambda: float(subprocess.check_output(argv, env=environment)))
    assert ahead > 0.79
