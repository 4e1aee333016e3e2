"""A new node can take the whole share of one that leaves."""

from storage.test_full_disks import MB, on_small_disks
from storage.test_survival import recorded

from membership.test_membership import add
from trainline_check.rig.disks import leave_free
from trainline_check.rig.waiting import wait_for


def test_a_node_is_drained_into_a_large_new_one_while_the_others_are_nearly_full(rig):
    spec = rig.spec(noise=True, modules=2, builders=2, storage=3, rate_hz=20)
    *old, _ = on_small_disks(rig, [*spec.nodes("storage"), "storage-3"], 1000 * MB)
    hall = rig.start(spec, dark=False)
    recorded(hall, 150)
    add(rig, hall, "storage")
    for disk in old:
        leave_free(disk, 4 * MB)
    for node in spec.nodes("storage"):
        wait_for("it to measure", lambda it=node: hall.cli.status()[it]["free_bytes"] < 5 * MB)
    drained = hall.cli("drain", "storage-2")
    assert drained.code == 0, drained.err
