"""Runs go on surviving what is promised while storage nodes are added, moved and drained."""

from dataclasses import replace

import expect
import pytest
from archive.test_export import MB, await_freed, resize_disks, with_archive
from membership.test_maintenance import await_trains
from membership.test_membership import edit

from trainline_check.rig import faults, injected
from trainline_check.rig.waiting import paths_in, wait_for

MACHINE = "any one storage machine"


def on(*machines):
    """The keys of a hall whose storage nodes are on these machines."""
    hosts = {f"storage-{node}": f"127.0.0.{2 + it}" for node, it in enumerate(machines)}
    return {"storage": len(machines), "hosts": hosts}


def light(rig, **changes):
    return rig.spec(**{"frames": 4, "builders": 2, **changes})


def restart(rig, hall, **changes):
    hall.cli("down").ok()
    injected.ended(*replace(hall.spec, **changes).nodes())
    edit(rig, hall, **changes)
    hall.start()


def await_claim(hall, run, words):
    wait_for(words, lambda: words in hall.cli("verify", run.run, as_json=False).text)


def recorded(hall, trains=20):
    run = hall.record_when_ready("--trains", trains)
    run.wait()
    return run


def test_a_machine_that_is_added_during_a_run_can_be_lost(rig):
    hall = rig.start(light(rig, modules=8, **on(0, 0, 1, 1, 2, 2)), dark=False)
    run = hall.record()
    await_trains(run)
    edit(rig, hall, **on(0, 0, 1, 1, 2, 2, 3, 3, 3))
    added = hall.spec.nodes("storage")[6:]
    hall.revive(*added)
    wait_for("their share", lambda: all(hall.cli.status()[it].get("written_bytes") for it in added))
    await_trains(run, 40)
    hall.cli("run", "stop").ok()
    run.wait()
    await_claim(hall, run, MACHINE)
    faults.kill(hall, *added)
    expect.reads_back(hall, run)


def test_a_machine_that_a_node_has_moved_to_can_be_lost(rig):
    hall = rig.start(light(rig, modules=8, **on(0, 0, 1, 2, 3, 4)))
    run = recorded(hall)
    restart(rig, hall, **on(0, 0, 0, 2, 3, 4))
    await_claim(hall, run, MACHINE)
    faults.kill(hall, "storage-0", "storage-1", "storage-2")
    expect.reads_back(hall, run)


@pytest.mark.parametrize(
    ("before", "after", "claim"),
    [
        ({"storage": 1, "hall_keys": {"redundancy": False}}, {"storage": 3}, "storage node"),
        (on(0, 0), on(0, 0, 1, 1), MACHINE),
    ],
    ids=["node", "machine"],
)
def test_older_constants_survive_what_the_run_that_uses_them_does(rig, before, after, claim):
    hall = rig.start(light(rig, **before))
    first_nodes = hall.spec.nodes("storage")
    restart(rig, hall, hall_keys={}, **after)
    run = recorded(hall)
    assert run.history.listed["processing"] == "offset"
    await_claim(hall, run, claim)
    faults.kill(hall, *first_nodes)
    expect.reads_back(hall, run)


def test_verify_names_a_ledger_that_its_node_has_forgotten_and_that_is_then_restored(rig):
    quiet = "[recovery]\nscrub_mb_per_s = 0\n"
    hall = rig.start(light(rig, storage=3, trains_per_file=1, extra_toml=quiet), dark=False)
    run = recorded(hall, 60)
    wait_for("rest", lambda: hall.cli.status()["storage-0"].get("ranges_to_check") == 0)
    ledger = min((hall.folders["storage-0"] / "runs/r0001").glob("ledger*"))
    ledger.unlink()
    reply = hall.cli("verify", run.run)
    assert reply.code == 1
    assert ledger.name in reply.text
    wait_for("its repair", run.verified)


def test_a_drain_to_one_node_is_refused_while_a_run_has_redundancy(rig):
    hall = rig.start(light(rig, storage=2), dark=False)
    run = recorded(hall, 5)
    restart(rig, hall, hall_keys={"redundancy": False})
    reply = hall.cli("drain", "storage-1", timeout_s=60)
    assert reply.code == 3
    assert f"run {run.run} was recorded with redundancy" in reply.text


def test_a_drain_needs_no_room_for_frames_that_are_freed(rig):
    hall, _ = with_archive(rig, 200 * MB)
    run = recorded(hall, 300)
    resize_disks(hall, 70 * MB)
    await_freed(hall, run, sum(row.saved for row in run.history.ledger))
    wait_for("the frames to go", lambda: not paths_in(hall.folder, "data/*/runs/*/[Rmp]*"))
    resize_disks(hall, 15 * MB)
    wait_for("less room", lambda: 0 < hall.cli.status()["storage-0"].get("free_bytes", 0) < 16 * MB)
    hall.cli("drain", "storage-3").ok()
