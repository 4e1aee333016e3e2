"""Each look at a node's lock waits in its queue, so that of a frozen node fills up."""

import os
import re
import signal
import socket
import subprocess

from security.test_local_users import STRANGER, as_user, configure


def lock_names(pid):
    rows = subprocess.check_output(["ss", "-Hxlp"], text=True).splitlines()
    names = ["\0" + re.search(r"@(\S+)", row)[1] for row in rows if f"pid={pid}," in row]
    assert names
    return names


def fill_queue(name):
    while True:
        with socket.socket(socket.AF_UNIX) as caller:  # As each `trainline status` does.
            caller.setblocking(False)
            try:
                caller.connect(name)
            except BlockingIOError:
                return


def test_a_node_that_was_frozen_through_thousands_of_commands_keeps_its_lock(rig):
    hall = rig.start(dark=False)
    names = lock_names(pid := hall.pids["storage-1"])
    os.kill(pid, signal.SIGSTOP)
    for name in names:
        fill_queue(name)
    assert "already running" in hall.cli("node", "storage-1", timeout_s=30).text
    hall.cli("down", "storage-1").ok()
    assert f"pid={pid}," not in subprocess.check_output(["ss", "-Hxlp"], text=True)


def test_another_users_name_counts_for_nothing_though_its_queue_is_full(rig):
    (hall := configure(rig)).start()
    names = lock_names(hall.cli.status()["builder-1"]["pid"])
    hall.cli("down", "builder-1").ok()
    for name in names:
        with as_user(STRANGER):
            squatter = rig.stack.enter_context(socket.socket(socket.AF_UNIX))
            squatter.bind(name)
            squatter.listen(0)
        fill_queue(name)
    hall.cli("up", "--detach", "builder-1").ok()
    assert hall.cli.status()["builder-1"]["state"] == "up"
