"""An open bug of streams. See the README's known issues."""

import subprocess
import sys
import time

import device_halls
import pytest
from test_stream_accounts import POLLS_ONCE, with_motor


@pytest.mark.xfail(reason="the dealer cannot tell whether the program had it", strict=False)
def test_a_worker_that_is_killed_long_after_its_poll_takes_no_train_with_it(rig):
    hall, connection = with_motor(rig)
    argv = ["env", f"PYTHONPATH={device_halls.BUILD / 'python'}", sys.executable, "-c", POLLS_ONCE]
    with connection.stream("g", max_lag=60) as steady:
        with subprocess.Popen([*argv, hall.cli.config], stdout=subprocess.PIPE) as doomed:
            try:
                doomed.stdout.readline()
                connection.start_run(5).wait()
                time.sleep(17)
            finally:
                doomed.kill()
        got = list(iter(lambda: steady.poll(4), None))
        assert len(got) + steady.skipped == 5
