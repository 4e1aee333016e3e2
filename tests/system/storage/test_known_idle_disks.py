"""Open bugs of disks that fail between runs. See docs/known-issues.md."""

import subprocess

import expect
from catalog.small_halls import happens

from storage.test_known_survival import known, require
from storage.test_survival import light, recorded
from trainline_check.rig.preloads import SickDisk, SlowDisks
from trainline_check.rig.waiting import wait_for

NODE = "storage-1"


def idle_hall(rig, wrapper):
    spec = light(rig, storage=3, extra_toml="[recovery]\nrepair_after_s = 600\n")
    hall = rig.start(spec, dark=False, wrappers={NODE: wrapper})
    run = recorded(hall, 5)
    expect.at_rest(hall)
    return hall, run


@known("the node goes on saying that its audit is pending")
def test_verify_answers_while_a_drive_hangs(rig):
    """The node itself knows of the hang within 20 s.

    About one `verify` in three gives the node up early by chance, so each of many must answer.
    """
    disks = SlowDisks(rig.folder)
    hall, run = idle_hall(rig, disks.wrapper(NODE))

    def answers():
        with disks.capped(NODE, 1), subprocess.Popen(hall.cli.argv("verify", run.run)) as verify:
            has_ended = happens(lambda: verify.poll() is not None, 25)
            verify.kill()
        return has_ended

    for _ in range(20):
        wait_for("a sound run", run.verified)
        require(answers(), "verify still waits")


@known("an idle node only reads from its disk")
def test_an_idle_node_whose_disk_takes_no_write_is_named(rig):
    """Each fsync fails and reads go on, as once ext4 has turned read-only after an error.

    A write that happens to come shows the fault, so it must be noticed several times in turn.
    """
    disk = SickDisk(rig.folder)
    hall, _ = idle_hall(rig, disk.wrapper)

    def is_named():
        return "cannot " in str(hall.cli.status()[NODE].get("warnings"))

    for _ in range(4):
        wait_for("a sound node", lambda: not is_named())
        with disk.sick(None):
            was_named = happens(is_named, 12)  # Over two probes.
        require(was_named, "no warning")
