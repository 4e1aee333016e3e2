"""Open bugs of the archive, export and fetch."""

import json

import archives
import expect
import pytest
import test_several_disks as disks
import test_stale_catalog as stale

from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="nobody may take a manifest's lock from a paused exporter", strict=False)
def test_an_exporter_that_is_paused_with_a_manifests_lock_does_not_hold_up_its_run(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        archives.record(hall)
        wait_for("the run to be archived", lambda: listed(hall, 1)["archived"], 10)


@pytest.mark.xfail(reason="a run with given-up trains counts as finished", strict=False)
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


@pytest.mark.xfail(reason="a fetch stops at the first train without a verdict", strict=False)
def test_a_fetch_gives_the_saved_trains_behind_one_that_stays_open(rig):
    disk = disks.ext4_at(rig, "a")
    hall = rig.start(disks.with_disks(rig, "ab"))
    run = disks.recording_on(hall, "a")
    run.await_trigger(run.first + 10)
    hall.kill_everything()
    with disk.unmounted():
        hall.start()
        expect.warning(hall, "stays open after an outage", timeout_s=30)
        before = listed(hall, run.run)["complete"]
        wait_for("later trains", lambda: listed(hall, run.run)["complete"] > 2 * before + 5, 20)
        reply = hall.cli("fetch", run.run, rig.folder / "out")
    assert json.loads(reply.out)["trains"] > before
