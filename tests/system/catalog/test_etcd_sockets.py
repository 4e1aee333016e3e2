"""A hall on one machine outlasts what becomes of the temporary folder with etcd's sockets."""

import glob
import os

from trainline_check.rig.waiting import wait_for


def start(rig):
    hall = rig.configure(rig.spec(synthetic=True))
    (temporary := rig.folder / "tmp").mkdir()
    hall.cli.env["TMPDIR"] = str(temporary)
    hall.start()
    return hall, temporary


def etcd_pids(hall):
    folders = [hall.folder / "data" / node for node in hall.spec.nodes("control")]
    return {(folder / "etcd.pid").read_text() for folder in folders}


def expect_a_run_with_new_members(hall, old):
    wait_for("new etcd processes", lambda: not etcd_pids(hall) & old)
    wait_for("a run", lambda: hall.cli("run", "start", "--trains", 2, "--wait").code == 0, 120)


def test_a_hall_outlasts_its_temporary_folder(rig):
    hall, temporary = start(rig)
    old = etcd_pids(hall)
    temporary.rename(rig.folder / "gone")
    expect_a_run_with_new_members(hall, old)


def test_a_hall_outlasts_a_cleaner_that_leaves_folders(rig):
    hall, temporary = start(rig)
    old = etcd_pids(hall)
    for path in glob.glob(f"{temporary}/*/*"):
        os.unlink(path)
    expect_a_run_with_new_members(hall, old)
