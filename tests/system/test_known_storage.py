"""Open bugs of drains, of repair and of full ports. See the README's known issues."""

import time

import archives
import pytest
from halls import need_privileges
from test_maintenance import await_trains
from test_survival import light, recorded

from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.limps import share_bytes_per_s
from trainline_check.rig.waiting import paths_in, wait_for


@pytest.mark.xfail(reason="a drain keeps no room for a run of unknown length")
def test_a_drain_that_would_take_most_of_an_endless_runs_room_is_refused(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(rig.folder / "hall/data/storage-0", 2000 * archives.MB))
    keys = {"redundancy": False}
    hall = rig.start(light(rig, storage=2, noise=True, hall_keys=keys), dark=False)
    stored = listed(hall, recorded(hall, 100).run)["stored_bytes"]
    heir = hall.cli.status()["storage-0"]
    leave_free(hall.folders["storage-0"], heir["free_bytes"] - heir["room_bytes"] + stored // 2)
    wait_for("it to notice", lambda: hall.cli.status()["storage-0"]["room_bytes"] < stored)
    await_trains(hall.record())
    assert hall.cli("drain", "storage-1", timeout_s=5).code == 3


@pytest.mark.xfail(reason="no heir can say that it holds its whole share")
def test_a_drain_ends_although_a_train_cannot_be_rebuilt(rig):
    hall = rig.start(light(rig, storage=3, modules=4, hall_keys={"redundancy": False}), dark=False)
    archives.damage_last_train(damaged := min(hall.stored_files(recorded(hall).run)))
    hall.cli("drain", damaged.parents[2].name, timeout_s=10).ok()


@pytest.mark.xfail(reason="a port's speed is only estimated, so repair leaves a wide margin")
def test_repair_gets_most_of_what_a_run_leaves_of_a_link(rig):
    spec, node = rig.spec(rows=128, modules=6, storage=4), "storage-1"
    hall = rig.start(spec, apart=spec.nodes("storage"))
    share = share_bytes_per_s(spec, recorded(hall, 50))
    faults.kill(hall, node)
    hall.wipe(node)
    await_trains(hall.record())
    for each in spec.nodes("storage"):
        rig.stack.enter_context(rig.network.capped(each, 1.2 * share))
    hall.revive(node)

    def held():
        return sum(path.stat().st_size for path in paths_in(hall.folders[node], "runs/r0002/*"))

    wait_for("repair to begin", lambda: held() > share / 10)
    before, began = held(), time.monotonic()
    time.sleep(5)
    assert (held() - before) / (0.2 * share * (time.monotonic() - began)) > 0.75


@pytest.mark.xfail(reason="a queue of seconds looks like a dead machine")
def test_no_link_is_dropped_behind_a_port_whose_queue_takes_seconds(rig):
    hall = rig.start(rig.spec(rows=128), apart=["storage-1"])
    await_trains(hall.record())
    with rig.network.capped("storage-1", 30_000):
        time.sleep(10)
    logs = [path.read_text() for path in paths_in(hall.folder, "data/*/*.log")]
    assert logs and not any("link to storage-1 is down" in log for log in logs)
