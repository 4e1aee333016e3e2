"""Nothing calls a run safe while it needs folders that the operator is about to empty."""

import expect
from storage.test_survival import light, recorded

from trainline_check.rig.waiting import wait_for


def test_verify_passes_only_once_written_off_folders_can_be_emptied(rig):
    hall = rig.start(light(rig, storage=5, extra_toml="[recovery]\npatience_s = 15"))
    run = recorded(hall)
    expect.at_rest(hall)
    hall.cli("down", *(gone := ["storage-3", "storage-4"])).ok()
    write_off = ("recover", "--without", ",".join(gone), "--yes")
    wait_for("the write-off", lambda: hall.cli(*write_off).code == 0)
    hall.launch(*gone)
    for node in gone:
        expect.warning(hall, "its folder was written off", node)
    wait_for("verify to pass", lambda: hall.cli("verify", run.run).code == 0, 120, 1)
    hall.cli("down", *gone).ok()
    for node in gone:
        hall.wipe(node)
    expect.reads_back(hall, run)
