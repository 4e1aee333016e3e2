"""Storage nodes that can store frames, but not their copy of the catalog."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import archives
import expect

from catalog.small_halls import happens, record, tiny
from catalog.test_etcd_store import ask_etcd
from catalog.test_one_catalog import CONTROL
from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


@contextmanager
def forgotten(hall):
    """No storage node copies what happens in here, and the control disks are then lost."""
    blocks = []
    for node in hall.spec.nodes("storage"):
        (copy,) = hall.folders[node].glob("catalog-" + "?" * 16)
        blocks.append(copy.with_suffix(".part"))
        blocks[-1].mkdir()
        with copy.open("ab") as file:
            file.write(b"\0")
    yield
    hall.kill_everything()
    for block in blocks:
        block.rmdir()
    for node in CONTROL:
        hall.wipe(node)
    hall.launch(*hall.spec.nodes())
    hall.await_up()


def test_a_deletion_that_no_copy_has_removes_nothing(rig):
    hall = rig.start(tiny(rig), dark=False)
    (run := hall.record("--trains", 5)).wait()
    files = hall.stored_files(run.run)
    with forgotten(hall):
        assert hall.cli("run", "delete", run.run, "--yes").code == 4
        assert hall.cli("run", "delete", run.run, "--yes").code == 4  # Nor is a repeat safe.
        assert hall.cli("reload").code == 4
        assert not happens(lambda: hall.stored_files(run.run) != files, 1)
    expect.flawless(hall, run)
    assert record(hall) == run.run + 1


def make_leader(hall, node):
    member = ask_etcd(hall, "maintenance/status", node)["header"]["member_id"]
    for other in CONTROL:
        status = ask_etcd(hall, "maintenance/status", other)
        if status.get("leader") == status["header"]["member_id"]:
            ask_etcd(hall, "maintenance/transfer-leadership", other, targetID=member)


def test_restarted_control_nodes_do_not_take_an_old_end_for_a_copied_one(rig):
    hall = rig.start(tiny(rig), dark=False)
    copied = record(hall)
    hall.cli("run", "start").ok()
    with forgotten(hall):
        assert hall.cli("run", "stop").code == 4
        assert hall.cli("run", "wait", copied + 1).code == 4
        hall.cli("run", "wait", copied).ok()
        faults.kill(hall, *hall.spec.nodes("storage"))
        # One at a time, and with no wait for an election, so that the epoch goes on.
        for index, node in enumerate(CONTROL):
            make_leader(hall, CONTROL[index - 2])
            faults.kill(hall, node)
            hall.launch(node)
            hall.await_up([node])
        ended = hall.cli("run", "wait", copied + 1)
        assert ended.code == 4 and "has finished, but" in ended.err, ended


def test_a_run_whose_end_no_copy_has_is_neither_called_safe_nor_freed(rig):
    hall, _ = archives.start(rig)

    def saved():
        return {it["train_id"] for it in hall.cli("ledger", 1).lines() if it["outcome"] != "lost"}

    hall.cli("run", "start").ok()
    wait_for("a train", saved)
    with forgotten(hall), ThreadPoolExecutor() as pool:
        waiting = pool.submit(hall.cli, "run", "wait", 1)
        before = len(saved())
        wait_for("more trains", lambda: len(saved()) > before + 20)
        assert hall.cli("run", "stop").code == 4
        ended = waiting.result()
        assert ended.code == 4 and "run 1 has finished, but" in ended.err, ended
        told, files = saved(), hall.stored_files(1)
        archives.shrink_disks(hall)
        wait_for("the order to free", lambda: listed(hall, 1)["freed_trains"])
        assert not happens(lambda: hall.stored_files(1) != files, 1)
    hall.cli("run", "stop")  # Unless the outage has ended it.
    wait_for("the trains", lambda: told <= saved(), 90)


def test_a_late_wait_succeeds_only_for_a_run_whose_end_has_been_copied(rig):
    hall = rig.start(tiny(rig), dark=False)
    old = record(hall)
    hall.cli("run", "start").ok()
    wait_for("trains", lambda: len(hall.cli("ledger", old + 1).lines()) > 10)
    with forgotten(hall):
        hall.cli("run", "stop")
        wait_for("its end", lambda: listed(hall, old + 1)["state"] == "finished")
        assert hall.cli("run", "wait", old + 1).code == 4
        hall.cli("run", "wait", old).ok()
