"""While a storage node's share is missing, the hall claims no redundancy and keeps the node."""

import shutil

import expect
from catalog.small_halls import happens, record, tiny
from membership.test_membership import edit

from storage.test_exposure import claims, survives
from storage.test_survival import on, restart
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

SOON = "[recovery]\nrepair_after_s = 2\n"
LATE = "[recovery]\nrepair_after_s = 600\n"


def test_nothing_is_claimed_until_a_replaced_node_has_its_share_again(rig):
    hall = rig.start(tiny(rig, modules=2, extra_toml=LATE, **on(0, 1, 2)), dark=False)
    wait_for("a whole train", lambda: hall.cli("run", "show", record(hall)).one()["complete"], 60)
    wait_for("the claim", lambda: claims(hall, "machine"), 60)
    faults.kill(hall, "storage-1")
    assert not any(survives(hall).values())

    # With the other shares out of reach, the refill cannot end before the test has looked. One
    # could be enough for it, since a node that has stood in for another keeps those pieces a while.
    others = {node: hall.folders[node] / "runs" for node in ("storage-0", "storage-2")}
    faults.kill(hall, *others)
    shutil.rmtree(hall.folders["storage-1"])
    for node, runs in others.items():
        runs.rename(hall.folder / node)
    hall.revive("storage-1", *others)
    assert not happens(lambda: any(survives(hall).values()), 2)

    faults.kill(hall, *others)
    for node, runs in others.items():
        shutil.rmtree(runs, ignore_errors=True)
        (hall.folder / node).rename(runs)
    hall.revive(*others)
    wait_for("the claim", lambda: claims(hall, "machine"), 60)


def test_nothing_is_claimed_while_a_replaced_node_has_yet_to_get_the_catalog(rig):
    spec = tiny(rig, extra_toml=LATE)
    hall = rig.start(spec, dark=False, apart=spec.nodes())
    record(hall)
    wait_for("the claim", lambda: claims(hall, "machine"), 60)
    faults.kill(hall, "storage-1")
    shutil.rmtree(hall.folders["storage-1"])
    with rig.network.cuts(("storage-1", node) for node in spec.nodes() if node != "storage-1"):
        hall.launch("storage-1")
        wait_for("its answer", lambda: "exposed_runs" in hall.cli.status()["storage-1"], 60)
        assert not any(survives(hall).values())
    hall.await_up()
    wait_for("the claim", lambda: claims(hall, "machine"), 60)


def test_a_dead_node_is_dropped_and_the_claim_is_back_once_its_share_is_rebuilt(rig):
    hall = rig.start(tiny(rig, modules=2, extra_toml=SOON, **on(0, 1, 2)), dark=False)
    record(hall)
    faults.kill(hall, "storage-2")
    wait_for("the claim", lambda: claims(hall, "machine"), 60)
    edit(rig, hall, **on(0, 1))
    wait_for("the reload", lambda: hall.cli("reload").code == 0, 60)


def test_reload_does_not_drop_a_dead_node_whose_share_cannot_be_rebuilt(rig):
    spec = tiny(rig, modules=6, storage=3, extra_toml=SOON, hall_keys={"redundancy": False})
    hall = rig.start(spec, dark=False)
    share = hall.folders["storage-2"] / "runs"
    wait_for("it to have frames", lambda: record(hall) and any(share.glob("*/*AGIPD*.h5")), 60)
    faults.kill(hall, "storage-2")

    def is_given_up():
        lists = [it["in_service"] for it in hall.cli.status().values() if "in_service" in it]
        return any("storage-2" not in it for it in lists)

    assert not happens(is_given_up, 6)
    edit(rig, hall, storage=2)
    assert hall.cli("reload").code == 3


def test_nothing_is_claimed_while_no_control_node_answers(rig):
    hall = rig.start(tiny(rig), dark=False)
    record(hall)
    faults.kill(hall, "storage-1", *hall.spec.nodes("control"))
    status = hall.cli("status").one()
    assert not any(status["survives"].values())
    assert status["losses_survived"] is None


def test_nothing_is_claimed_while_the_hall_has_a_run_without_redundancy(rig):
    hall = rig.start(tiny(rig, modules=2, storage=3, hall_keys={"redundancy": False}), dark=False)
    wait_for("a whole train", lambda: hall.cli("run", "show", record(hall)).one()["complete"], 60)
    restart(rig, hall, hall_keys={})
    expect.warning(hall, "was recorded with no redundancy", timeout_s=60)
    assert not claims(hall, "node")


def test_nothing_is_claimed_if_nodes_that_have_shares_were_left_out_of_the_file(rig):
    hall = rig.start(tiny(rig, modules=5, storage=5, extra_toml=LATE), dark=False)
    wait_for("a whole train", lambda: hall.cli("run", "show", record(hall)).one()["complete"], 60)
    hall.cli("down").ok()
    edit(rig, hall, storage=3)
    hall.launch(*hall.spec.nodes())
    expect.warning(hall, "storage-3, storage-4", timeout_s=60)
    assert not any(hall.cli("status").one()["survives"].values())
