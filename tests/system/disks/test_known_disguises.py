"""Open bugs of files that links give to two storage nodes. See docs/known-issues.md."""

import os
import shutil
import subprocess
from pathlib import Path

import expect
from storage.test_known_survival import known, require
from storage.test_survival import light, recorded

from disks.test_alike_file_systems import mounted
from trainline_check.rig.waiting import paths_in, wait_for


def use_up_inodes(tmpfs):
    counts = os.statvfs(tmpfs)
    option = f"remount,nr_inodes={counts.f_files - counts.f_ffree}"
    subprocess.run(["mount", "-o", option, tmpfs], check=True)
    assert os.statvfs(tmpfs).f_ffree == 0


@known("only a new file beside it tells a disguised file from a copy")
def test_no_node_gives_up_a_disguised_file_whose_folder_takes_no_new_one(rig):
    hall = rig.start(light(rig, storage=3, trains_per_file=64))
    recorded(hall)
    expect.at_rest(hall)
    hall.cli("down").ok()
    file = paths_in(hall.folder, "*/storage-0/runs/r0002/*.h5")[0]
    name = f"module{file.name.split('-')[2][-2:]}-S00000.sealed"
    spare = hall.folders["storage-1"] / "runs/r0002" / name
    served = rig.stack.enter_context(mounted(rig.folder / "served", "mount", "-t", "tmpfs", "none"))
    for layer in "lower", "upper", "work":
        (served / layer).mkdir()
    only_copy = Path(shutil.move(file, served / "upper" / name))
    layers = f"lowerdir={served}/lower,upperdir={served}/upper,workdir={served}/work"
    command = "mount", "-t", "overlay", "-o", layers, "none"
    file.symlink_to(rig.stack.enter_context(mounted(rig.folder / "mount", *command)) / name)
    spare.symlink_to(only_copy)
    use_up_inodes(served)
    hall.start()

    def is_decided():
        return not spare.is_symlink() or "a link or mount shows" in str(expect.warnings(hall))

    wait_for("storage-1 to keep the file or give it up", is_decided)
    require(spare.is_symlink(), f"it was given up; the only copy exists: {only_copy.exists()}")
