"""Known faults: trains whose pieces are all on storage, but which are not saved whole."""

import time

import expect
import pytest
from halls import need_privileges
from test_salvage import crash_before_parity
from test_unreadable_disks import OBEYS_FILE_MODES


@pytest.mark.xfail(reason="a train that gets no parity within patience_s is lost", strict=False)
def test_a_readable_train_is_saved_once_its_parity_can_be_written(rig):
    need_privileges()
    spec = rig.spec(trains_per_file=256, extra_toml="[recovery]\npatience_s = 5")
    hall = rig.start(spec, wrappers=dict.fromkeys(spec.nodes("storage"), OBEYS_FILE_MODES))
    run = crash_before_parity(hall)
    folders = list((hall.folder / "data").glob(f"storage-*/runs/r{run.run:04}"))
    for folder in folders:
        folder.chmod(0o555)
    hall.launch(*spec.nodes())
    time.sleep(20)  # The fault's length.
    for folder in folders:
        folder.chmod(0o755)
    run.wait()
    expect.complete(run)


@pytest.mark.xfail(reason="trains stay partial when the node with the module returns", strict=False)
def test_trains_get_their_module_back_with_the_node_that_has_it(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    run = crash_before_parity(hall)
    hall.launch(*(node for node in hall.spec.nodes() if node != "storage-1"))
    run.finishes_by(time.time() + 20)
    hall.revive("storage-1")
    run.wait()
    expect.repaired(hall, run)
    expect.complete(run)
