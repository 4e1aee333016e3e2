"""A run depends on its constants, so those get every copy that its trains count on."""

import shutil

import expect
import pytest
from membership.test_maintenance import await_trains
from membership.test_membership import edit
from stored_halls import ARCHIVES, spec_in

from storage.test_declared_survival import declared, destroy, losses_survived
from storage.test_survival import light, on, recorded
from storage.test_unsettled_shares import holders_of_constants
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for


@pytest.mark.parametrize("version", ["0.1.0", "0.4.0", "0.5.0"])
def test_constants_of_an_earlier_release_gain_their_spares(rig, version):
    shutil.unpack_archive(ARCHIVES / f"{version}.tar.xz", folder := rig.folder / "hall")

    def copies():
        return len(paths_in(folder, "data/*/runs/r0001/constants*.sealed"))

    assert copies() == 2 * 2
    hall = rig.start(spec_in(folder), dark=False)
    wait_for("a third copy of each module's", lambda: copies() == 2 * 3, 30)
    expect.at_rest(hall)
    hall.cli("verify", 1).ok()
    expect.flawless(hall, hall.record("--trains", 5))


def test_a_run_goes_on_with_the_constants_that_other_nodes_have_in_memory(rig):
    hall = rig.start(light(rig, storage=7, extra_toml="[recovery]\npatience_s = 5\n"))
    expect.at_rest(hall)
    await_trains(run := hall.record())
    holders = holders_of_constants(hall, 1)
    faults.kill(hall, "frontend-0", *holders)
    hall.revive("frontend-0")
    wait_for("new copies", lambda: len(set(holders_of_constants(hall, 1)) - set(holders)) > 1, 40)
    await_trains(run)
    assert hall.cli("run", "show", run.run).one()["end_cause"] == "none"
    hall.revive(*holders)
    hall.cli("run", "stop").ok()
    assert run.wait()["lost"] == 0
    expect.reads_back(hall, run)


def test_constants_are_raised_to_survive_the_loss_of_all_nodes_that_had_them(rig):
    hall = rig.start(light(rig, modules=1, storage=7))
    run = recorded(hall, 5)
    expect.at_rest(hall)
    holders = holders_of_constants(hall, 1)
    assert len(holders) == 3
    edit(rig, hall, hall_keys=declared("survive", 3, "node"))
    hall.cli("reload").ok()
    wait_for("the claim", lambda: losses_survived(hall, "node") == 3)
    destroy(hall, *holders)
    expect.reads_back(hall, run)


def test_constants_that_lie_in_one_rack_are_raised_to_survive_it(rig):
    keys = declared("survive", 1, "machine")
    hall = rig.start(light(rig, modules=1, hall_keys=keys, **on(*range(6))))
    run = recorded(hall, 5)
    expect.at_rest(hall)
    holders = holders_of_constants(hall, 1)
    first = [hall.spec.hosts[node] for node in holders]
    second = [host for host in hall.spec.hosts.values() if host not in first]
    racks = f"[racks]\na = {first}\nb = {second}\n"
    edit(rig, hall, hall_keys=declared("survive", 1, "rack"), extra_toml=racks)
    hall.cli("reload").ok()
    wait_for("the claim", lambda: losses_survived(hall, "rack") == 1)
    destroy(hall, *holders)
    expect.reads_back(hall, run)


def test_no_train_is_saved_while_its_constants_have_no_copy_in_reach(rig):
    hall = rig.start(light(rig, modules=1, storage=7, extra_toml="[recovery]\npatience_s = 5\n"))
    expect.at_rest(hall)
    wait_for("the spare copy", lambda: len(holders_of_constants(hall, 1)) == 3)
    await_trains(run := hall.record_when_ready())
    with faults.paused(hall, *hall.spec.nodes("storage")):  # So that no copy is on the move.
        holders = holders_of_constants(hall, 1)
        died_at = faults.kill(hall, *holders)

    def saved_since():
        rows = hall.cli("ledger", run.run).lines()
        saved = [it["train_id"] for it in rows if it["outcome"] == "complete"]
        return run.trigger_of(max(saved)) > died_at

    def has_ended():
        return hall.cli("run", "show", run.run).one().get("end_cause") == "constants_lost"

    wait_for("a later train, or the run's end", lambda: saved_since() or has_ended(), 30)
    in_reach = set(holders_of_constants(hall, 1)) - set(holders)
    assert in_reach or not saved_since(), "trains were saved that nobody can read"
    hall.revive(*holders)
    hall.cli("run", "stop")
    expect.reads_back(hall, run)
    expect.complete(run)
