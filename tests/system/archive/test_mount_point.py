"""An archive that is unmounted just after its label was read."""

import os
import signal
import time

import archives

from trainline_check.rig.archive import FileFaults, unmounted
from trainline_check.rig.waiting import wait_for


def test_unmounting_during_a_write_leaves_nothing_in_the_mount_point(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper, modules=1)
    with faults.at("stop", 1, archive / "r0001"):
        archives.record(hall, 4)
        wait_for("the first write", faults.operations)
    with unmounted(archive):
        for process in hall.processes():
            os.kill(process.pid, signal.SIGCONT)
        time.sleep(3)
        assert not os.listdir(archive)
