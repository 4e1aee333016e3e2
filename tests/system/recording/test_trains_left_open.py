"""Readers of a run that an outage has left open."""

import json

import archives
import expect
from disks import test_several_disks as disks

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


def test_a_fetch_gives_the_saved_trains_behind_one_that_stays_open(rig):
    disk = disks.ext4_at(rig, "a", among="b", their_bytes=3_000_000_000)
    # A raw run, since no train is saved while its constants are on the absent disk.
    hall = rig.start(disks.with_disks(rig, "ab", frames=4), dark=False)
    run = disks.recording_on(hall, "a")
    run.await_trigger(run.first + 10)
    hall.kill_everything()
    with disk.unmounted():
        hall.start()
        expect.warning(hall, "stays open after an outage", timeout_s=30)
        before = listed(hall, run.run)["complete"]
        wait_for("later trains", lambda: listed(hall, run.run)["complete"] > 2 * before + 5, 60)
        reply = hall.cli("fetch", run.run, rig.folder / "out")
    assert json.loads(reply.out)["trains"] > before
    for node in hall.spec.nodes("storage"):
        disks.await_state(hall, "a", "ok", node=node)
    hall.cli("run", "wait", run.run)
    renewed, fresh = (archives.fetched(hall, run.run, rig.folder / it) for it in ("out", "fresh"))
    assert renewed == fresh
