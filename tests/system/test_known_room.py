"""An open bug in how storage nodes reckon their room. The README lists it."""

import pytest
from halls import need_privileges
from test_survival import on

from trainline_check.rig.disks import small_disk


@pytest.mark.xfail(reason="of disks that are smaller than a whole file, only one counts as room")
def test_a_run_whose_files_each_fit_on_a_disk_is_accepted(rig):
    need_privileges()
    keys = {"hall_keys": {"disks": list("abc")}, **on(0, 1, 2)}
    spec = rig.spec(noise=True, modules=6, builders=2, trains_per_file=1024, **keys)
    for node in spec.nodes("storage"):
        for disk in "abc":
            rig.stack.enter_context(small_disk(rig.folder / "hall" / disk / node, 80_000_000))
    hall = rig.start(spec, dark=False)
    assert hall.cli("run", "start", "--trains", 400).code == 0
