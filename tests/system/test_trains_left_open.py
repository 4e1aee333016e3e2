"""Readers of a run that an outage has left open, or that was given up."""

import json

import archives
import expect
import test_several_disks as disks
import test_stale_catalog as stale

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


def test_run_wait_waits_for_given_up_trains_whose_nodes_are_back(rig):
    hall = rig.start(rig.spec(trains_per_file=8), dark=False)
    run = stale.record_past_two_deaths(hall, 60, dying_after=4)
    stale.put_back(hall, hall.spec.nodes("control"))
    for node in stale.late_nodes(hall):
        next(hall.folders[node].glob("catalog-*")).unlink()
    stale.forget_when_decided(run)
    hall.await_up(stale.start_without_the_late(hall))
    expect.warning(hall, "stays open", timeout_s=60)
    hall.cli("recover", "--give-up").ok()
    wait_for("the verdicts", lambda: stale.is_decided(listed(hall, 1)))
    hall.revive(*stale.late_nodes(hall))
    assert hall.cli("run", "wait", 1).one()["complete"] == 60


def test_a_fetch_gives_the_saved_trains_behind_one_that_stays_open(rig):
    disk = disks.ext4_at(rig, "a")
    hall = rig.start(disks.with_disks(rig, "ab", frames=4))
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
