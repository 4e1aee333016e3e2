"""All nodes have one disk, which keeps stalling. That may cost time, and nothing else."""

import time
from contextlib import ExitStack, contextmanager

import archives
import expect
from halls import need_privileges

from trainline_check.rig import injected
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.waiting import repeating

STALL_S = 3
REFUSED, UNKNOWN = 3, 4


def disk_at(rig, folder):
    need_privileges()
    image = rig.folder / f"{folder.replace('/', '-')}.img"
    disk = VolatileDisk(rig.folder / folder, image, 20_000 * archives.MB)
    rig.stack.callback(disk.close)
    return disk


@contextmanager
def stalling(*disks):
    """For half of the time."""

    def stall():
        with ExitStack() as frozen:
            for disk in disks:
                frozen.enter_context(disk.frozen())
            time.sleep(STALL_S)

    with injected.lasting("disk"), injected.lasting("paused"), repeating(stall, STALL_S):
        yield


def test_the_stalls_cost_no_train(rig):
    disk = disk_at(rig, "hall/data")
    hall = rig.start()
    run = hall.record(seconds=16)
    with stalling(disk):
        run.await_trigger(run.last)
    expect.survives(hall, run)
    assert max(row.latency_s for row in run.history.heard().values()) > STALL_S - 1


def test_edits_are_answered_truly_and_a_freed_runs_only_copy_stays_whole(rig):
    """The storage nodes, which have freed the run, have disks of their own here."""
    disks = disk_at(rig, "hall/data"), disk_at(rig, "archive")
    hall, archive = archives.start(rig)
    archives.free(hall, archives.record(hall, 4))
    frames = archives.frames_in(folder := archive / "r0001")

    def relabel():
        hall.cli("fetch", 1, folder)
        assert archives.frames_in(folder) == frames

    possible, answers = {None}, []
    with stalling(*disks), repeating(relabel, 0.1):
        until = time.time() + 6 * STALL_S
        while time.time() < until:
            reply = hall.cli("run", "edit", 1, "--sample", sample := f"sample {len(answers)}")
            answers.append(reply)
            assert reply.code in (0, REFUSED, UNKNOWN), reply
            if reply.code != REFUSED:
                possible = {sample} | (possible if reply.code == UNKNOWN else set())
            if (shown := hall.cli("run", "list")).code == 0:
                assert shown.lines()[0]["sample"] in possible
                answers.append(shown)
    assert max(reply.took_s for reply in answers) > 1
    hall.await_up()
    assert listed(hall, 1)["sample"] in possible - {None}
    assert archives.fetched(hall, 1, folder) == frames
