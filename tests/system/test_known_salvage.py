"""Open bugs: trains whose modules are all on storage, but which are not saved whole."""

import time

import expect
import pytest
from halls import need_privileges
from test_salvage import crash_before_parity
from test_survival import light

from trainline_check.rig import disks
from trainline_check.rig.waiting import wait_for


def impatient(rig):
    return light(rig, trains_per_file=256, extra_toml="[recovery]\npatience_s = 5")


@pytest.mark.xfail(reason="a run must close on full disks, so that it can be deleted")
def test_a_readable_train_is_saved_once_there_is_room_for_its_parity(rig):
    need_privileges()
    spec = impatient(rig)
    folders = [rig.folder / "hall/data" / node for node in spec.nodes("storage")]
    for folder in folders:
        rig.stack.enter_context(disks.small_disk(folder, 4 << 30))
    run = crash_before_parity(hall := rig.start(spec, dark=False))
    for folder in folders:
        disks.leave_free(folder, 500_000)
    hall.launch(*spec.nodes())
    wait_for("the verdicts", lambda: run.last in run.history.heard())
    assert all(row.saved for row in run.history.heard().values())


@pytest.mark.xfail(reason="a late node is waited for only for patience_s")
def test_trains_get_their_module_back_with_a_very_late_node(rig):
    run = crash_before_parity(hall := rig.start(impatient(rig), dark=False))
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-1"))
    run.finishes_by(time.time() + 30)
    hall.revive("storage-1")
    run.wait()
    expect.complete(run)
