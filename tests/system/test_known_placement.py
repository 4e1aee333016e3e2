"""Open bugs in where pieces lie, and in draining. The README lists them."""

import pytest
from test_maintenance import await_trains
from test_shared_disks import shared, start_on
from test_survival import light, on

from trainline_check.rig import faults


@pytest.mark.xfail(reason="a node with no disk of its own left falls back on a neighbour's")
def test_open_files_share_no_disk_after_one_has_gone(rig):
    hall = start_on(rig, "abc", trains_per_file=1024)
    run = hall.record()
    await_trains(run)
    (hall.folder / "a").rename(hall.folder / "away")
    (hall.folder / "a").touch()
    await_trains(run, 30)
    assert not shared(hall)


@pytest.mark.xfail(reason="a silent machine is taken for a lost one, which must cost no train")
def test_no_train_is_saved_on_one_machine_while_the_other_pauses(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)), dark=False)
    run = hall.record()
    await_trains(run)
    began, ended = faults.pause(hall, 4, "storage-2", "storage-3")
    rows = run.history.heard().items()
    during = [row for train, row in rows if run.trigger_of(train) > began and row.heard_at < ended]
    assert not any(row.saved for row in during)
