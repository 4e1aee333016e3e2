"""Open bugs of the nodes' locks. See the README's known issues."""

import os
import re
import signal
import socket
import subprocess

import pytest


@pytest.mark.xfail(reason="a lock whose queue is full is taken for a stranger's", strict=False)
def test_a_node_that_was_frozen_through_thousands_of_commands_keeps_its_lock(rig):
    hall = rig.start(dark=False)
    pid = hall.pids["storage-1"]
    rows = subprocess.check_output(["ss", "-Hxlp"], text=True).splitlines()
    os.kill(pid, signal.SIGSTOP)
    try:
        for name in [re.search(r"@(\S+)", row)[1] for row in rows if f"pid={pid}," in row] * 5000:
            with socket.socket(socket.AF_UNIX) as caller:  # As each `trainline status` does.
                caller.setblocking(False)
                caller.connect_ex("\0" + name)
        assert "already running" in hall.cli("node", "storage-1", timeout_s=30).text
    finally:
        os.kill(pid, signal.SIGCONT)
