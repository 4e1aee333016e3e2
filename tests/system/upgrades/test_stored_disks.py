"""Files that 0.4.0 spread over all disks move to their nodes' own, and are safe meanwhile."""

import itertools
import re
import shutil
from collections import defaultdict

import expect
import pytest
from disks.test_owned_disks import owners, users
from disks.test_salvage import right_fragments
from stored_disks import spec_in
from stored_halls import ARCHIVES, RUN, SHAPE, TRAINS

from trainline_check.rig.archive import FileFaults
from trainline_check.rig.waiting import paths_in, wait_for


def assert_no_disk_counts_for_two_nodes(hall):
    copies = defaultdict(set)
    for path in paths_in(hall.folder, "?/storage-*/runs/*/*-S*"):
        disk, node, _, run, name = path.parts[-5:]
        part, index = re.search(r"(\d\d|parity|ledger)-S(\d+)", name).groups()
        copies[run, index, node, part] |= set() if path.suffix == ".log" else {disk}
    for lost in itertools.product("abc", repeat=2):
        harmed = defaultdict(set)
        for (run, index, node, _), disks in copies.items():
            if disks <= set(lost):
                harmed[run, index].add(node)
        assert max(map(len, harmed.values())) <= len(set(lost))


@pytest.mark.parametrize("steps", [(20, 67, 100), (51, 133, 34)], ids=str)
def test_the_power_may_fail_at_any_step_of_the_move(rig, steps):
    shutil.unpack_archive(ARCHIVES / "0.4.0-disks.tar.xz", folder := rig.folder / "hall")
    faults, spec = FileFaults(rig.folder), spec_in(folder)
    hall = rig.configure(spec, wrappers=dict.fromkeys(spec.nodes("storage"), faults.wrapper))
    assert len(users(hall)) == 9
    for step in steps:
        with faults.at("stop", step, folder / "b/storage-1/runs"):
            hall.launch(*spec.nodes())
            wait_for("that step", lambda: faults.operations() >= step, every_s=0.01)  # noqa: B023
            hall.kill_everything()
        assert_no_disk_counts_for_two_nodes(hall)
        for disks in itertools.combinations("abc", 2):
            left = [folder / disk for disk in disks]
            salvaged = hall.cli("salvage", *left, "--to", folder / "out").lines()
            assert salvaged[RUN - 1]["complete"] == TRAINS
            shutil.rmtree(folder / "out")

    hall.start()
    wait_for("the move", lambda: users(hall) == set(owners(hall).items()))
    expect.at_rest(hall)
    hall.cli("verify", RUN).ok()
    assert len(hall.stored_files(RUN)) == TRAINS * SHAPE.modules
    hall.cli("fetch", RUN, folder / "out/r0002").ok()
    assert right_fragments(hall) == TRAINS * SHAPE.modules
