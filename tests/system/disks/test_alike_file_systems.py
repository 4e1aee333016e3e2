"""Folders that look like separate file systems, and are not."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import expect
import pytest
from halls import need_privileges
from storage.test_exposure import ONLY_A_NODE, figures, survives
from storage.test_survival import light, recorded

from disks.test_shared_disks import start_on
from trainline_check.rig.namespaces import own_mounts
from trainline_check.rig.waiting import paths_in, wait_for


@contextmanager
def mounted(folder, *command):
    need_privileges()
    own_mounts()
    folder.mkdir(parents=True)
    if subprocess.run([*command, folder]).returncode != 0:
        pytest.skip("needs btrfs and FUSE in the kernel")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_no_disk_is_claimed_if_the_disks_are_subvolumes_of_one_btrfs(rig):
    with (image := rig.folder / "image").open("w") as file:
        file.truncate(8_000_000_000)
    subprocess.run(["mkfs.btrfs", "--quiet", image], check=True)
    drive = rig.stack.enter_context(mounted(rig.folder / "drive", "mount", "-o", "loop", image))
    (rig.folder / "hall").mkdir(exist_ok=True)
    for disk in "abc":
        subprocess.run(["btrfs", "--quiet", "subvolume", "create", drive / disk], check=True)
        (rig.folder / "hall" / disk).symlink_to(drive / disk)
    hall = start_on(rig, "abc")
    wait_for("the count", lambda: any(figures(hall, "ranges_on_shared_disks")), 30)
    wait_for("only a node to be claimed", lambda: survives(hall) == ONLY_A_NODE, 30)


@pytest.mark.parametrize("server", [None, "one", "two"])
def test_no_node_gives_up_a_file_that_another_has_through_its_own_mount_of_one_server(rig, server):
    hall = rig.start(light(rig, storage=3, trains_per_file=64))
    run = recorded(hall)
    hall.cli("down").ok()
    file = hall.stored_files(run.run)[0]
    other = next(it for it in hall.spec.nodes("storage") if it != file.parts[-4])
    name = f"module{file.name.split('-')[2][-2:]}-S00000.sealed"
    (served := rig.folder / "served").mkdir()
    only_copy = file.rename(served / name)
    # As on two machines, the two mounts have different device numbers.
    for mount, link in ("one", file), ("two", hall.folders[other] / "runs/r0002" / name):
        if mount == server:
            link.symlink_to(only_copy)
            continue
        rig.stack.enter_context(mounted(rig.folder / mount, "bindfs", served))
        link.symlink_to(rig.folder / mount / name)
    hall.start()
    expect.warning(hall, "a link or mount shows its files of run 2", other, timeout_s=60)
    expect.at_rest(hall)
    assert only_copy.exists()
    expect.reads_back(hall, run)


def move_behind_an_overlay(rig, file, name):
    """Its new path, and the one through a mount that shows it with another device."""
    served = rig.stack.enter_context(mounted(rig.folder / "served", "mount", "-t", "tmpfs", "none"))
    for layer in "lower", "upper", "work":
        (served / layer).mkdir()
    only_copy = Path(shutil.move(file, served / "upper" / name))
    layers = f"lowerdir={served}/lower,upperdir={served}/upper,workdir={served}/work"
    command = "mount", "-t", "overlay", "-o", layers, "none"
    return only_copy, rig.stack.enter_context(mounted(rig.folder / "mount", *command)) / name


@pytest.mark.parametrize("keys", [{}, {"disks": list("abc")}], ids=["one disk", "several"])
@pytest.mark.parametrize("server", ["keeper", "other"])
def test_no_node_gives_up_a_file_that_a_mount_disguises(rig, server, keys):
    """An overlay stands for a mount that shows a file with another device, or inode, or time."""
    hall = rig.start(light(rig, storage=3, trains_per_file=64, hall_keys=keys))
    run = recorded(hall)
    expect.at_rest(hall)
    hall.cli("down").ok()
    file = paths_in(hall.folder, "*/storage-0/runs/r0002/*.h5")[0]
    other = paths_in(hall.folder, "*/storage-1/runs/r0002/*.sealed")[0].parent
    name = f"module{file.name.split('-')[2][-2:]}-S00000.sealed"
    only_copy, disguised = move_behind_an_overlay(rig, file, name)
    file.symlink_to(only_copy if server == "keeper" else disguised)
    (other / name).symlink_to(disguised if server == "keeper" else only_copy)
    hall.start()
    expect.warning(hall, "a link or mount shows its files of run 2", "storage-1", timeout_s=30)
    assert (other / name).exists()
    expect.reads_back(hall, run)

    # A true copy, however alike, goes. So does what was made to tell the two apart.
    shutil.copy2(only_copy, other / "copy")
    hall.cli("down").ok()
    (other / "copy").replace(other / name)
    left_by_the_stop = paths_in(other, ".handover-*")
    hall.start()
    wait_for("the spare to go", lambda: not (other / name).exists())
    assert paths_in(other, ".handover-*") == left_by_the_stop
    expect.reads_back(hall, run)
    hall.cli("run", "delete", run.run, "--yes").ok()
    wait_for("the run's folder to go", lambda: not other.exists())


def use_up_inodes(tmpfs):
    counts = os.statvfs(tmpfs)
    option = f"remount,nr_inodes={counts.f_files - counts.f_ffree}"
    subprocess.run(["mount", "-o", option, tmpfs], check=True)
    assert os.statvfs(tmpfs).f_ffree == 0


@pytest.mark.parametrize("folder", ["takes no new file", "is hidden"])
def test_no_node_gives_up_a_disguised_file_whose_folder_tells_nothing(rig, folder):
    """A mount of one file stands for a link that a file server follows for its clients."""
    hall = rig.start(light(rig, storage=3, trains_per_file=64))
    recorded(hall)
    expect.at_rest(hall)
    hall.cli("down").ok()
    file = paths_in(hall.folder, "*/storage-0/runs/r0002/*.h5")[0]
    name = f"module{file.name.split('-')[2][-2:]}-S00000.sealed"
    spare = hall.folders["storage-1"] / "runs/r0002" / name
    only_copy, disguised = move_behind_an_overlay(rig, file, name)
    spare.symlink_to(only_copy)
    if folder == "is hidden":
        file.touch()
        subprocess.run(["mount", "--bind", disguised, file], check=True)
        rig.stack.callback(subprocess.run, ["umount", "--lazy", file], check=True)
    else:
        file.symlink_to(disguised)
        use_up_inodes(only_copy.parents[1])
    hall.start()

    def is_decided():
        return not spare.is_symlink() or "a link or mount shows" in str(expect.warnings(hall))

    wait_for("storage-1 to keep the file or give it up", is_decided)
    assert spare.is_symlink()
