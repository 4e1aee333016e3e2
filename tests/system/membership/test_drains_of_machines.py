"""A drain never leaves runs on one machine, and does not wait in silence for what cannot be."""

import glob
import time
from concurrent.futures import ThreadPoolExecutor

import archives
import expect
from halls import need_privileges
from storage.test_survival import light, on, recorded, restart

from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.waiting import wait_for

NEIGHBOUR, NODE = "storage-2", "storage-3"


def test_two_drains_at_once_leave_a_node_on_the_second_machine(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)), dark=False)
    for _ in range(10):
        with ThreadPoolExecutor() as pool:
            assert any(list(pool.map(lambda it: hall.cli("drain", it).code, (NEIGHBOUR, NODE))))
        for node in (NEIGHBOUR, NODE):
            hall.cli("drain", node, "--cancel").ok()


def test_a_node_keeps_its_files_while_its_only_neighbour_is_dead(rig):
    toml = "[recovery]\nrepair_after_s = 2"
    hall = rig.start(light(rig, modules=4, extra_toml=toml, **on(0, 0, 1, 1)), dark=False)
    run = recorded(hall)
    faults.kill(hall, NEIGHBOUR, NODE)
    (hall.folders[NODE] / "drain").touch()  # As if it had been admitted just before.
    hall.launch(NODE)
    wait_for("its share to move", lambda: not glob.glob(f"{hall.folders[NODE]}/runs/*/*.h5"))
    until = time.monotonic() + 4
    while time.monotonic() < until:
        assert not hall.cli.status()[NODE].get("drained")
    hall.revive(NEIGHBOUR)
    hall.cli("drain", NODE).ok()
    faults.kill(hall, "storage-0", "storage-1", NODE)
    expect.reads_back(hall, run)


def test_a_drain_is_refused_if_the_neighbour_cannot_take_a_whole_copy(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(rig.folder / "hall/data" / NEIGHBOUR, 2000 * archives.MB))
    hall = rig.start(light(rig, noise=True, **on(0, 0, 1, 1)), dark=False)
    stored = listed(hall, recorded(hall).run)["stored_bytes"]
    leave_free(hall.folders[NEIGHBOUR], stored // 3)
    wait_for(
        "it to notice", lambda: hall.cli.status()[NEIGHBOUR].get("free_bytes", stored) < stored / 2
    )
    reply = hall.cli("drain", NODE)
    assert (reply.code, "not enough room" in reply.text) == (3, True), reply.text


def test_a_deleted_dark_run_keeps_no_machine_that_its_users_can_do_without(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)))
    hall.cli("drain", NODE).ok()
    restart(rig, hall, **on(0, 0, 1))  # New runs are no longer to survive a machine.
    run = recorded(hall, 4).run
    hall.cli("run", "delete", 1, "--yes").ok()
    hall.cli("drain", NEIGHBOUR, timeout_s=60).ok()
    faults.kill(hall, NEIGHBOUR)
    wait_for("the run to be whole", lambda: hall.cli("verify", run).code == 0)
