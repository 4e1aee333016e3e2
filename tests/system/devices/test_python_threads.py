"""Python programs with daemon threads and forked workers."""

import device_halls
import pytest
import science
from device_halls import trainline
from reading.test_true_reading import SMALL

from trainline_check.rig.waiting import wait_for

DAEMON = """
import sys, threading, time, trainline
hall = trainline.connect(sys.argv[1])
stream, events, run = hall.stream(), hall.subscribe("X"), hall.runs()[-1]
threading.Thread(target=eval, args=[sys.argv[2], dict(vars())], daemon=True).start()
time.sleep(0.5)

class Lingering:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

keeps_python_finalising = Lingering()
"""


def test_a_program_ends_cleanly_while_a_daemon_thread_waits(rig):
    hall, connection = device_halls.start(rig, '[[devices]]\nname = "X"\nclass = "motor"\n')
    hall.take_dark()
    connection.start_run()
    for work in ("list(stream)", "list(events)", "run.wait()"):
        with device_halls.python(DAEMON, hall.cli.config, work) as program:
            assert program.wait(120) == 0, work


FOLLOW = """
import sys, threading, trainline
hall = trainline.connect(sys.argv[1])
run = hall.start_run(20)
threading.Thread(target=lambda: print(len(list(run.follow())))).start()
"""


def test_a_thread_follows_a_run_after_the_main_thread_has_ended(rig):
    with device_halls.python(FOLLOW, science.start(rig, **SMALL).cli.config) as program:
        assert program.communicate(timeout=120)[0] == "20\n"


POOL = """
import multiprocessing, pathlib, sys, threading, time, trainline
hall, folder = trainline.connect(sys.argv[1]), pathlib.Path(sys.argv[2])
run = hall.start_run()
fetch = threading.Thread(target=run.fetch, args=[folder], kwargs={"follow": True})
fetch.start()
while not list(folder.glob("*.h5")):
    time.sleep(0.1)
with multiprocessing.get_context("fork").Pool(1):
    hall.stop_run()
    fetch.join()
    run.fetch(folder)
"""


def test_an_idle_pool_does_not_keep_a_folder_locked(rig, tmp_path):
    hall = science.start(rig, **SMALL)
    with device_halls.python(POOL, hall.cli.config, tmp_path / "live") as program:
        assert program.wait(120) == 0


FORKS = """
import os, signal, sys, threading, trainline
done = threading.Event()
trainline.open_run(sys.argv[1])

def read():
    while not done.is_set():
        trainline.open_run(sys.argv[1])

threading.Thread(target=read).start()
try:
    for _ in range(50):
        if (child := os.fork()) == 0:
            signal.alarm(30)
            trainline.open_run(sys.argv[1])
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
finally:
    done.set()
"""


def test_a_child_can_read_whenever_it_is_forked(rig, tmp_path):
    hall = science.start(rig, **SMALL)
    folder = trainline.connect(hall.cli.config).start_run(2).wait().fetch(tmp_path / "run")
    with device_halls.python(FORKS, folder) as program:
        assert program.wait(120) == 0


def test_a_stream_does_not_repeat_the_error_of_an_earlier_run(rig):
    hall = science.start(rig, **SMALL)
    connection = trainline.connect(hall.cli.config)
    with connection.stream(max_lag=60) as stream:
        run = connection.start_run(10)
        with pytest.raises(trainline.Invalid, match="dark run"):
            stream.poll(60)
        run.wait()
        wait_for("its trains to be skipped", lambda: stream.skipped == 10)
        hall.take_dark()
        later = connection.start_run()
        assert stream.poll(60).run == later.number
