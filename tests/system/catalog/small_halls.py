"""Small halls for tests of outages."""

from contextlib import suppress

from trainline_check.rig.waiting import wait_for

LOW, HIGH = ["storage-0", "storage-1"], ["storage-2", "storage-3"]


def tiny(rig, **changes):
    return rig.spec(**{"modules": 1, "frames": 4, "builders": 1, "storage": 2} | changes)


def happens(probe, within_s):
    with suppress(TimeoutError):
        return wait_for("it", probe, within_s)
    return False


def record(hall, *options):
    run = hall.record_when_ready("--trains", 5, *options)
    run.wait()
    return run.run
