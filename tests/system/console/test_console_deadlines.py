"""A POST is not applied long after it was given."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from device_halls import trainline
from live.test_live_truth import TINY

from console.test_console_api import ask
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for


@contextmanager
def only_consoles_running(hall):
    """`faults.paused` would pause each control node's console with it."""
    with ExitStack() as stack:
        for pid in (hall.pids[f"control-{index}"] for index in range(3)):
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
            wait_for("its pause", lambda pid=pid: ") T " in Path(f"/proc/{pid}/stat").read_text())
        yield


def test_a_repeat_from_before_a_reboot_is_not_applied(rig):
    hall = rig.start(rig.spec(**TINY), dark=False)
    url = viewers.console_url(hall) + "api/"
    longer_uptime = ask(url + "clock")[1]["seconds"] + 86400
    assert ask(url + "run/start", {"given_at": longer_uptime, "request_id": "a"})[0] == 504
    assert trainline.connect(hall.cli.config).runs() == []


def test_a_stop_whose_deadline_passes_while_the_control_nodes_pause_is_refused(rig):
    hall = rig.start(rig.spec(**TINY), dark=False)
    url = viewers.console_url(hall) + "api/"
    run = trainline.connect(hall.cli.config).start_run()

    def clock():
        return ask(url + "clock")[1]["seconds"]

    with ThreadPoolExecutor() as pool, only_consoles_running(hall):
        given_at = clock() - 4
        answer = pool.submit(ask, url + "run/stop", {"given_at": given_at})
        wait_for("its deadline", lambda: clock() > given_at + 5)
    assert answer.result()[0] == 503
    assert run.refresh().last_train is None


def test_a_start_that_a_control_node_holds_is_given_up_at_its_deadline(rig):
    hall = rig.start(rig.spec(**TINY), dark=False)
    url = viewers.console_url(hall) + "api/"
    with ThreadPoolExecutor() as pool, faults.paused(hall, *hall.spec.nodes("builder")):
        time.sleep(2)  # A control node now keeps a start waiting for the builders.
        given_at = ask(url + "clock")[1]["seconds"] - 4.5
        answer = pool.submit(ask, url + "run/start", {"given_at": given_at})
        time.sleep(1.5)
    assert answer.result()[0] in (503, 504)
    time.sleep(1)
    assert trainline.connect(hall.cli.config).runs() == []
