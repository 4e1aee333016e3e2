"""The hall advises to empty a written-off folder only once it can do without it."""

import expect
from membership.test_maintenance import await_trains

from storage.test_survival import light, recorded
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def test_a_written_off_folder_is_to_be_kept_until_its_trains_have_been_copied(rig):
    toml = "[recovery]\nrepair_after_s = 2\npatience_s = 25\n"
    hall = rig.start(light(rig, storage=5, extra_toml=toml), dark=False)
    run = recorded(hall, 10)
    gone = ("storage-3", "storage-4")
    faults.kill(hall, *gone)
    order = ("recover", "--without", ",".join(gone), "--yes")
    wait_for("the write-off", lambda: hall.cli(*order).code == 0)
    hall.launch(*gone)
    expect.warning(hall, "written off", "last copies")
    expect.warning(hall, "written off", "give it an empty folder", timeout_s=90)
    faults.kill(hall, *gone)
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()


def test_a_written_off_folder_is_to_be_kept_while_it_has_trains_of_an_open_range(rig):
    hall = rig.start(light(rig, storage=5, trains_per_file=4096), dark=False)
    await_trains(hall.record(), 10)
    gone = ("storage-0", "storage-1")
    faults.kill(hall, *gone)
    order = ("recover", "--without", ",".join(gone), "--yes")
    wait_for("the write-off", lambda: hall.cli(*order).code == 0)
    hall.launch(*gone)
    expect.warning(hall, "storage-0", "written off", "last copies", timeout_s=60)
