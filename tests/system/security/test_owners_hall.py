"""A hall on one machine stays its owner's as nodes restart and disks come."""

import shutil
import stat

from catalog.small_halls import record, tiny
from halls import need_privileges

from security.test_local_users import OWNER, STRANGER, ClientOf
from trainline_check.rig.archive import unmounted
from trainline_check.rig.namespaces import own_mounts
from trainline_check.rig.waiting import paths_in, wait_for


def test_a_front_end_that_root_starts_serves_the_owners_hall(rig):
    need_privileges()
    hall = rig.configure(tiny(rig, modules=2, synthetic=True))
    (owner := ClientOf(OWNER, hall))("up", "--detach").ok()
    hall.cli("down", "frontend-0").ok()
    hall.cli("up", "frontend-0", "--detach").ok()
    summary = wait_for("a run", lambda: run_of(owner))
    assert summary["complete"] == 5, summary["reasons"]
    assert ClientOf(STRANGER, hall)("run", "list").code == 2


def run_of(client):
    started = client("run", "start", "--trains", 5)
    return started.code == 0 and client("run", "wait", started.one()["run"]).one()


def test_a_disk_that_is_mounted_on_a_running_nodes_folder_is_closed_to_others(rig):
    need_privileges()
    own_mounts()
    hall = rig.start(tiny(rig, storage=3, modules=2), dark=False)
    record(hall)
    folder = hall.folders["storage-0"]
    rig.stack.enter_context(unmounted(folder))
    folder.chmod(0o755)
    wait_for("the node to label it", lambda: any(folder.iterdir()))
    record(hall)
    wait_for("frames on it", lambda: paths_in(folder, "runs/*/*"))
    assert stat.S_IMODE(folder.stat().st_mode) == 0o700


def test_whoever_has_only_a_nodes_folder_is_not_the_owner_of_roots_hall(rig):
    need_privileges()
    hall = rig.start(tiny(rig), dark=False)
    shutil.chown(hall.folders["builder-0"], STRANGER)
    assert ClientOf(STRANGER, hall)("run", "list").code == 2
