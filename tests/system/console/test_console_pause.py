"""A console that has stood still blames nobody else for that."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import device_halls

from console.test_console_api import ask
from console.test_console_slips import MOTORS
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

PAUSE_S = 4


def test_a_read_whose_time_runs_out_in_the_consoles_pause_blames_no_device_server(rig):
    hall, _ = device_halls.start(rig, MOTORS)
    url = viewers.console_url(hall) + "api/device/schema?device=M0"

    def is_console(process):
        return b"--serve\0control-0" in Path(f"/proc/{process.pid}/cmdline").read_bytes()

    (console,) = wait_for("the console", lambda: list(filter(is_console, hall.processes())))
    answered = []

    def read_across_the_pause():
        while True:
            answered.append(answer := ask(url))
            if woken:
                return answer

    woken = False
    with ThreadPoolExecutor(16) as pool:
        reads = [pool.submit(read_across_the_pause) for _ in range(16)]
        try:
            wait_for("answers", lambda: sum(status == 200 for status, _ in answered) > 100)
            # The servers stand still a moment longer, so that no answer awaits the console.
            with faults.paused(hall, *device_halls.SERVERS):
                os.kill(console.pid, signal.SIGSTOP)
                time.sleep(PAUSE_S)
                woken = True
                os.kill(console.pid, signal.SIGCONT)
                time.sleep(0.1)
        finally:
            woken = True
    assert [it.result() for it in reads if it.result()[0] != 200] == []
