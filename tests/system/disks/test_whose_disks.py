"""A hall uses only its own disks, and tells of each that still has its files."""

import json
import shutil
import subprocess

import expect
import pytest
from catalog.test_catalog_copies import listed, record, start
from halls import need_privileges
from storage.test_survival import light, recorded, restart

from disks.test_several_disks import disks_of
from disks.test_shared_disks import change_disks, shared
from trainline_check.rig import injected, namespaces
from trainline_check.rig.disks import small_disk
from trainline_check.rig.waiting import paths_in, wait_for


def mount(rig, *folders):
    need_privileges()
    for folder in folders:
        rig.stack.enter_context(small_disk(rig.folder / "hall" / folder, 4_000_000_000))


def await_state(hall, disk, state):
    wait_for(state, lambda: disks_of(hall, "storage-0").get(disk, {}).get("state") == state)


@pytest.mark.parametrize("is_older", [False, True])
def test_a_restored_copy_leaves_the_originals_disks_alone(rig, is_older):
    hall = start(rig)
    record(hall)
    hall.cli("down").ok()
    for roll in paths_in(hall.folder, "*/*/disks.json") if is_older else []:
        roll.write_text(json.dumps({"disks": json.loads(roll.read_text())["disks"]}))
    files = paths_in(hall.folder, "?/*/runs/*/*")
    copy = rig.configure(hall.spec, folder="copy")
    shutil.copytree(hall.folder / "data", copy.folder / "data", dirs_exist_ok=True)
    copy.start()
    copy.cli("run", "start", "--trains", 30, "--wait").ok()
    assert files and paths_in(hall.folder, "?/*/runs/*/*") == files


def test_a_disk_that_is_taken_out_as_data_dir_moves_is_listed_while_it_has_files(rig):
    def spec_with(disks):
        keys = {"disks": [str(rig.folder / it) for it in disks], "redundancy": False}
        return rig.spec(storage=1, control=1, builders=1, hall_keys=keys)

    hall = rig.start(spec_with("a"), dark=False)
    hall.cli("run", "start", "--trains", 20, "--wait").ok()
    hall.cli("down").ok()
    moved = rig.configure(spec_with("b"), folder="moved")
    shutil.copytree(hall.folder / "data", moved.folder / "data", dirs_exist_ok=True)
    moved.start()
    wait_for("its warning", lambda: f"{rig.folder}/a still has files" in moved.cli("status").text)
    shutil.rmtree(hall.folder / "data")
    wait_for("the files to move", lambda: not paths_in(rig.folder, "a/*/runs/*/*-S*"))
    wait_for("the run to be whole", lambda: moved.cli("verify", 1).code == 0)


def test_a_new_hall_does_not_take_the_disks_of_one_that_is_running(rig):
    keys = {"disks": [str(rig.folder / "a")], "redundancy": False}
    spec = rig.spec(storage=1, control=1, builders=1, modules=1, hall_keys=keys)
    hall = rig.start(spec, dark=False)
    record(hall)
    wait_for("its roll", (rig.folder / "a/storage-0/disks.json").exists)
    rig.base_port = rig.stack.enter_context(namespaces.own_ports())
    second = rig.configure(spec, folder="second")
    second.launch(*spec.nodes())
    wait_for("its warning", lambda: "is used by the node in" in second.cli("status").text)
    assert not paths_in(second.folder, "data/storage-0/catalog-*") or listed(second) == []


def test_earlier_runs_are_spread_out_if_data_dir_is_on_one_of_the_disks(rig):
    mount(rig, ".", "b", "c")
    hall = rig.start(light(rig, storage=3, modules=6, trains_per_file=4))
    run = recorded(hall)
    change_disks(rig, hall, "abc")
    wait_for("the files to move", lambda: not paths_in(hall.folder, "data/*/runs/*/*-S*"))
    wait_for("the files to move apart", lambda: not shared(hall))
    expect.at_rest(hall)
    expect.reads_back(hall, run)


def test_files_on_a_failed_disk_are_not_called_gone(rig):
    hall = start(rig)
    hall.cli("run", "start", "--trains", 20, "--wait").ok()
    hall.cli("down").ok()
    with injected.lasting("disk"):
        (hall.folder / "a/storage-0/.probe").unlink(missing_ok=True)
        (hall.folder / "a/storage-0/.probe").mkdir()  # So every probe fails.
        restart(rig, hall, hall_keys={"disks": list("bc"), "redundancy": False})
        await_state(hall, "a", "failed")
        reply = hall.cli("fetch", 1, rig.folder / "out", as_json=False, timeout_s=120)
        assert reply.code != 0 and "out of reach" in reply.text + reply.err, reply


def test_a_disk_that_is_named_by_a_link_is_missing_once_unmounted(rig):
    mount(rig, ".")
    (rig.folder / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", rig.folder / "disk"], check=True)
    (rig.folder / "hall/a").symlink_to(rig.folder / "disk")
    hall = start(rig)
    await_state(hall, "a", "ok")
    subprocess.run(["umount", "--lazy", rig.folder / "disk"], check=True)
    await_state(hall, "a", "missing")
    hall.cli("run", "start", "--trains", 30, "--wait").ok()
    assert not paths_in(rig.folder / "disk", "*/identity.json")


def test_an_old_data_dir_does_not_wait_for_a_disk_that_has_left(rig):
    hall = rig.start(light(rig, storage=3, hall_keys={"disks": list("ab")}), dark=False)
    recorded(hall, 4)
    hall.cli("down").ok()
    shutil.copytree(data := hall.folder / "data", backup := rig.folder / "backup", symlinks=True)
    restart(rig, hall, hall_keys={"disks": list("bc")})
    for node in hall.spec.nodes("storage"):
        wait_for("the old disk to empty", lambda: len(disks_of(hall, node)) == 2)  # noqa: B023
    shutil.rmtree(hall.folder / "a")
    run = hall.record_when_ready("--trains", 40)
    run.await_trigger(run.first + 10)
    hall.kill_everything()
    shutil.rmtree(data)
    backup.rename(data)
    hall.start()
    assert hall.cli("run", "wait", run.run, timeout_s=60).one()["complete"]
