"""A node that keeps a range, and has pieces to give up, asks itself for a promise too."""

import expect

from storage.test_survival import light, recorded
from trainline_check.rig import faults


def test_a_node_does_not_take_its_own_files_for_links(rig):
    soon = "[recovery]\nrepair_after_s = 2"
    hall = rig.start(light(rig, storage=4, modules=4, trains_per_file=4, extra_toml=soon))
    run = recorded(hall)
    faults.kill(hall, "storage-3")
    expect.repaired(hall, run, without=["storage-3"])
    expect.at_rest(hall)
    assert not [text for text in expect.warnings(hall) if "found damage" in text]
