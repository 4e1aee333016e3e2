"""Control nodes that cannot find each other while they recover never serve two catalogs."""

import itertools
import os
import shutil
import time

import pytest
from halls import need_privileges

from catalog.small_halls import LOW, happens, record, tiny
from catalog.test_one_catalog import CONTROL, lose_two_disks_and_mark_the_third, samples
from catalog.test_stale_catalog import copy_folders, put_back
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def cut_from_the_others(rig, node):
    return rig.network.cuts(pair for pair in itertools.permutations(CONTROL, 2) if node in pair)


@pytest.mark.parametrize("first", ["survivor", "others"])
def test_a_sole_survivor_that_is_cut_off_serves_no_second_catalog(rig, first):
    hall = rig.start(tiny(rig), dark=False, apart=CONTROL)
    record(hall, "--sample", "before")
    lose_two_disks_and_mark_the_third(hall)
    early = CONTROL[:1] if first == "survivor" else CONTROL[1:]

    late = [node for node in CONTROL if node not in early]

    def stand_back():
        status = hall.cli.status()
        return all(
            status[node]["state"] != "up"
            and "another control node serves" in str(status[node].get("warnings"))
            for node in late
        )

    with cut_from_the_others(rig, "control-0"):
        hall.launch(*early, *(node for node in hall.spec.nodes() if node not in CONTROL))
        hall.await_up(early)
        hall.launch(*late)
        wait_for("the later side to stand back", stand_back, 60)
        assert record(hall, "--sample", "meanwhile") == 2
    hall.await_up()
    assert samples(hall) == ["before", "meanwhile"]


def test_a_side_that_has_lost_the_storage_nodes_to_another_confirms_nothing(rig):
    spec = tiny(rig)
    hall = rig.start(spec, dark=False, apart=spec.nodes())
    record(hall, "--sample", "before")
    lose_two_disks_and_mark_the_third(hall)
    others = [node for node in spec.nodes() if node != "control-0"]
    hall.revive(*(node for node in spec.nodes() if node not in CONTROL[1:]))
    pairs = [pair for node in others for pair in itertools.permutations([node, "control-0"])]
    with rig.network.cuts(pairs):
        assert hall.cli("run", "edit", 1, "--sample", "unconfirmed").code == 4
        hall.launch(*CONTROL[1:])
        hall.await_up(CONTROL[1:])
    await_one_cluster(hall)
    assert samples(hall) == ["before"]
    assert record(hall) == 2


def await_one_cluster(hall):
    def has_one_leader():
        status = hall.await_up()
        return sum(bool(status[node].get("leader")) for node in CONTROL) == 1

    wait_for("one cluster", has_one_leader, 90)


def test_a_copy_of_an_older_hall_does_not_start_etcd_on_the_originals_addresses(rig):
    need_privileges()  # For a second block of ports.
    hall = rig.start(tiny(rig), dark=False)
    record(hall)
    hall.cli("down").ok()
    copy = rig.configure(hall.spec, folder="copy")
    copy.spec.write(copy.cli.config, rig.base_port + 2000)
    newer = shutil.ignore_patterns("address", "node.log")  # Release 0.3.1 noted no address.
    shutil.copytree(hall.folder / "data", copy.folder / "data", ignore=newer)
    copy.launch(*CONTROL)

    def all_ask_for_a_survivor():
        status = copy.cli.status()
        return all("sole-survivor" in str(status[node].get("warnings")) for node in CONTROL)

    wait_for("the copy to wait for its operator", all_ask_for_a_survivor, 60)
    for node in CONTROL:
        assert "etcd: starting" not in (copy.folder / "data" / node / "node.log").read_text()


def test_etcd_keeps_running_when_a_disk_from_before_a_survival_comes_into_reach(rig):
    hall = rig.start(tiny(rig), dark=False, apart=CONTROL)
    with faults.paused(hall, "control-0"):
        copy_folders(hall, ["control-0"])
    faults.kill(hall, "control-1")
    hall.revive("control-1")  # As a member that the copy has never heard of.
    for _ in range(4):  # Each election begins a later term.
        with rig.network.cuts(itertools.permutations(CONTROL, 2)):
            time.sleep(1)
        hall.await_up()
    hall.record_when_ready("--trains", 50).wait()
    hall.kill_everything()
    copy_folders(hall, ["control-1"])
    put_back(hall, ["control-0"])
    lose_two_disks_and_mark_the_third(hall)
    hall.revive(*CONTROL, *LOW)
    voters = hall.folders["control-0"] / "etcd/member/voters"
    wait_for("the survivor to note that it is not alone", lambda: int(voters.read_text()) > 1)
    hall.kill_everything()
    put_back(hall, ["control-1"])
    logs = [hall.folders[node] / "node.log" for node in CONTROL[:2]]
    for log in logs:
        log.unlink()
    with cut_from_the_others(rig, "control-1"):
        hall.launch(*CONTROL[:2])
        wait_for("both", lambda: all(it.exists() for it in logs))
        assert not happens(lambda: any("etcd: starting" in it.read_text() for it in logs), 6)
    hall.launch(CONTROL[2], *LOW)
    hall.await_up(CONTROL)
    assert not any("etcd has ended" in it.read_text() for it in logs)


# TRAINLINE_ALL_MIXES=1 tries them all. The fault strikes the node with the first disk.
MIXES = [
    (("current", "empty", "empty"), "cut", "etcd: starting"),
    (("old", "current", "empty"), "pause", "etcd: starting"),
]
if os.environ.get("TRAINLINE_ALL_MIXES"):
    MIXES = itertools.product(
        itertools.product(["current", "old", "empty"], repeat=3),
        ["cut", "pause"],
        ["", "etcd: starting", "etcd is voting"],
    )


@pytest.mark.parametrize(("disks", "fault", "step"), list(MIXES), ids="".join)
def test_a_fault_during_the_recovery_from_a_mix_of_disks_leaves_one_history(
    rig, disks, fault, step
):
    hall = rig.start(tiny(rig), dark=False, apart=CONTROL)
    with faults.paused(hall, *CONTROL):
        copy_folders(hall, CONTROL)
    told = [(record(hall, "--sample", "before"), "before")]
    hall.kill_everything()
    for node, disk in zip(CONTROL, disks, strict=True):
        if disk == "old":
            put_back(hall, [node])
        elif disk == "empty":
            hall.wipe(node)
    log = hall.folders["control-0"] / "node.log"
    log.unlink(missing_ok=True)
    names = map("try {}".format, itertools.count())

    def try_a_run():
        start = hall.cli("run", "start", "--trains", 1, "--sample", name := next(names))
        if start.code == 0:
            told.append((start.one()["run"], name))
        return start.code == 0

    hall.launch(*hall.spec.nodes())
    wait_for("that step", lambda: log.exists() and step in log.read_text(), 120)
    cut = fault == "cut"
    with cut_from_the_others(rig, "control-0") if cut else faults.paused(hall, "control-0"):
        until = time.monotonic() + 10  # Long enough for the others to go on alone.
        while time.monotonic() < until:
            try_a_run()
    wait_for("a run", try_a_run, 120)
    hall.await_up()

    def all_have_what_was_told():
        listed = [(run["run"], run["sample"]) for run in hall.cli("run", "list").lines()]
        status = hall.cli.status()
        agree = all(status[node].get("runs") == len(listed) for node in CONTROL)
        return agree and set(told) <= set(listed)

    wait_for("one history", all_have_what_was_told, 60)
