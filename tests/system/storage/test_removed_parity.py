"""A file of parity comes back once `verify` has missed it, however many files its node has."""

import expect

from storage.test_survival import light, recorded
from trainline_check.rig.waiting import wait_for


def test_parity_that_its_node_has_forgotten_is_restored_after_verify(rig):
    quiet = "[recovery]\nscrub_mb_per_s = 0\n"
    hall = rig.start(light(rig, storage=3, trains_per_file=1, extra_toml=quiet), dark=False)
    run = recorded(hall, 60)
    expect.at_rest(hall)
    min(hall.folder.glob("data/storage-*/runs/r0001/parity-S00000*")).unlink()
    wait_for("its repair", run.verified)
