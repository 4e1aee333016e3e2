"""Storage nodes that are added, drained, dropped or replaced cost no data and no run number."""

import shutil
from dataclasses import replace

import expect
from catalog.small_halls import record, tiny

from membership.test_membership import HOME, edit
from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until, wait_for


def test_storage_nodes_that_are_added_while_the_hall_is_down_skip_no_run_number(rig):
    hall = rig.start(rig.spec(builders=2, storage=3))
    hall.cli("down").ok()
    hall.spec = replace(hall.spec, storage=5)
    hall.spec.write(hall.cli.config, rig.base_port)
    hall.start()
    assert record(hall) == 2


def test_a_node_with_files_of_an_unlisted_run_is_not_called_drained(rig):
    hall = rig.start(tiny(rig, storage=3), dark=False)
    record(hall)
    faults.kill(hall, "storage-2")
    unlisted = hall.folders["storage-2"] / "runs/r0009"
    unlisted.mkdir(parents=True)
    sealed = hall.stored_files(1)[0]  # Its running node may still remove other files.
    for file in (sealed, *sealed.parent.glob("*.json")):
        shutil.copy(file, unlisted)
    hall.revive("storage-2")
    expect.warning(hall, "r0009", timeout_s=60)
    drain = hall.cli("drain", "storage-2", as_json=False)
    assert drain.code == 1 and "r0009" in drain.text
    assert not hall.cli.status()["storage-2"]["drained"]
    shutil.move(unlisted, hall.folder)
    faults.kill(hall, "storage-2")  # So that it looks again at once.
    hall.revive("storage-2")
    hall.cli("drain", "storage-2").ok()


def test_reload_does_not_drop_a_paused_storage_node(rig):
    hall = rig.start(
        tiny(rig, modules=2, storage=3, extra_toml="[recovery]\nrepair_after_s = 600\n"), dark=False
    )
    record(hall)
    with faults.paused(hall, "storage-2") as since:
        edit(rig, hall, storage=2)
        sleep_until(since + 2)
        assert hall.cli("reload").code == 3


def test_a_replaced_storage_machine_that_boots_does_not_stand_in_for_its_successor(rig):
    soon = "[recovery]\nrepair_after_s = 3\n"
    hall = rig.start(
        tiny(rig, modules=2, storage=3, extra_toml=soon), dark=False, apart=["storage-2"]
    )
    run = record(hall)
    faults.kill(hall, "storage-2")
    old = rig.configure(hall.spec, folder="old")
    old.wrappers = {"storage-2": hall.wrappers.pop("storage-2")}
    shutil.rmtree(old.folder / "secrets", ignore_errors=True)
    shutil.copytree(hall.folder / "secrets", old.folder / "secrets")
    shutil.move(hall.folders["storage-2"], old.folder / "data/storage-2")
    edit(rig, hall, hosts={**hall.spec.hosts, "storage-2": HOME})
    hall.revive("storage-2")
    wait_for("the successor's share", lambda: hall.cli("verify", run).code == 0, 60)

    old.launch("storage-2")
    faults.kill(hall, "storage-2")
    expect.warning(hall, "a storage-2 with another host", timeout_s=60)
    later = record(hall)
    for each in (run, later):
        wait_for("the rebuilt share", lambda it=each: hall.cli("verify", it).code == 0, 60)


def test_running_nodes_whose_machine_gets_another_name_are_not_turned_away(rig):
    hall = rig.start(tiny(rig), dark=False, apart=["storage-1"])
    alias = HOME.replace(".0.", ".")  # The same address, in short.
    hosts = {node: alias if host == HOME else host for node, host in hall.spec.hosts.items()}
    edit(rig, hall, hosts=hosts)
    wait_for("the reload", lambda: hall.cli("reload").code == 0, 60)
    faults.kill(hall, "storage-0", "storage-1")  # So that the others must call them again.
    hall.revive("storage-0", "storage-1")
    hall.record_when_ready()
    wait_for(
        "a saved train",
        lambda: any(row["outcome"] == "complete" for row in hall.cli("ledger", 1).lines()),
        30,
    )
