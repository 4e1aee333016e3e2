"""A stream's trains are taken or counted, and have their values, whatever its machine's clock."""

import subprocess
import sys
import time

import device_halls
import pytest

from live.test_lasting_clients import MOTOR, SMALL
from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for


def with_motor(rig, tables=MOTOR):
    hall, connection = device_halls.start(rig, tables, synthetic=True, **SMALL)
    hall.take_dark()
    return hall, connection


def test_a_worker_that_leaves_takes_no_train_with_it(rig):
    _, connection = with_motor(rig)
    with connection.stream("g", max_lag=60) as steady:
        with connection.stream("g") as leaver:
            assert leaver.poll() is None
            run = connection.start_run(5).wait()
        got = [steady.poll(30) for _ in range(run.complete + run.partial)]
        assert None not in got and len({train.id for train in got}) == len(got)
        wait_for("the sums", lambda: (steady.taken, steady.skipped) == (len(got), run.lost))


POLLS_ONCE = """
import signal, sys, trainline
print((stream := trainline.connect(sys.argv[1]).stream("g")).poll(), flush=True)
signal.pause()
"""


@pytest.mark.parametrize("after_s", [0, 17])
def test_a_worker_that_is_killed_between_polls_takes_no_train_with_it(rig, after_s):
    hall, connection = with_motor(rig)
    argv = ["env", f"PYTHONPATH={device_halls.BUILD / 'python'}", sys.executable, "-c", POLLS_ONCE]
    with connection.stream("g", max_lag=60) as steady:
        with subprocess.Popen([*argv, hall.cli.config], stdout=subprocess.PIPE) as doomed:
            try:
                assert doomed.stdout.readline() == b"None\n"
                rows = list(connection.start_run(5).follow())
                time.sleep(after_s)
            finally:
                doomed.kill()
        saved = {row.train_id for row in rows if row.outcome != "lost"}
        assert saved and {wait_for("a train", steady.poll).id for _ in saved} == saved


TAKES_ONE = """
import sys, trainline
with trainline.connect(sys.argv[1]).stream("g") as stream:
    print(flush=True)
    print(next(stream).id, flush=True)
    sys.stdin.read()
"""


@pytest.mark.parametrize("dies", [False, True])
def test_a_train_counts_as_unconfirmed_if_its_worker_dies_with_it(rig, dies):
    hall, connection = with_motor(rig)
    argv = ["env", f"PYTHONPATH={device_halls.BUILD / 'python'}", sys.executable, "-c", TAKES_ONE]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with connection.stream("g", max_lag=60) as steady:
        with subprocess.Popen([*argv, hall.cli.config], **pipes) as other:
            try:
                other.stdout.readline()
                connection.start_run(3).wait()
                assert int(other.stdout.readline())
                if not dies:
                    other.communicate(timeout=30)
            finally:
                other.kill()
        assert steady.poll(30) and steady.poll(30)
        wait_for("the sums", lambda: (steady.taken, steady.unconfirmed) == (3, dies))


def test_a_stream_counts_the_trains_of_a_deleted_run(rig):
    hall, connection = with_motor(rig)
    with connection.stream(max_lag=60) as stream:
        hall.cli("run", "delete", connection.start_run(10).wait().number, "--yes").ok()
        wait_for("their count", lambda: stream.skipped == 10)


def test_a_stream_gives_none_for_a_device_that_was_never_in_reach(rig):
    hall, connection = with_motor(rig, MOTOR.replace("true", '["speed"]') + MOTOR.replace("X", "Y"))
    faults.kill(hall, "device-server-0")
    with connection.stream() as stream:
        connection.start_run()
        values = stream.poll(60).values
    assert values["X"] == {"speed": None, "state": None}
    assert values["Y"]["speed"] is None


# A starved stream may skip a train or lack a value, but not for ever.
TEN_SOUND_TRAINS = """
import sys, trainline
sound = 0
for train in trainline.connect(sys.argv[1]).stream(max_lag=60):
    sound += train.values["X"].get("speed") is not None
    if sound == 10:
        break
"""


@pytest.mark.parametrize("ahead_s", [600, -600])
def test_a_stream_with_a_wrong_clock_gets_trains_and_values(rig, tmp_path, ahead_s):
    hall, connection = with_motor(rig)
    connection.start_run()
    clock, path = WrongClock(tmp_path, ahead_s), f"PYTHONPATH={device_halls.BUILD / 'python'}"
    argv = [*clock.wrapper, path, sys.executable, "-c", TEN_SOUND_TRAINS, hall.cli.config]
    assert subprocess.call(argv, timeout=60) == 0
