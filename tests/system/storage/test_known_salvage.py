"""Open bugs: trains whose modules are all on storage, but which are not saved whole."""

import time

import expect
import pytest

from storage.test_salvage import crash_before_parity
from storage.test_survival import light


def impatient(rig):
    return light(rig, trains_per_file=256, extra_toml="[recovery]\npatience_s = 5")


@pytest.mark.xfail(reason="a late node is waited for only for patience_s")
def test_trains_get_their_module_back_with_a_very_late_node(rig):
    run = crash_before_parity(hall := rig.start(impatient(rig), dark=False))
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-1"))
    run.finishes_by(time.time() + 30)
    hall.revive("storage-1")
    run.wait()
    expect.complete(run)
