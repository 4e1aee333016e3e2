"""A drive stops answering while nothing is written to it."""

import expect
from storage.test_declared_survival import SOON
from storage.test_survival import light, recorded

from trainline_check.rig import faults
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import paths_in, wait_for


def test_a_drive_that_hangs_between_runs_is_named_and_loses_its_share(rig):
    spec, disks = light(rig, storage=4, extra_toml=SOON), SlowDisks(rig.folder)
    hall = rig.start(spec, wrappers={"storage-1": disks.wrapper("storage-1")})
    run = recorded(hall, 5)
    expect.at_rest(hall)
    others = "data/storage-[023]/runs/r0002/*.h5"
    files = len(paths_in(hall.folder, "data/*/runs/r0002/*.h5"))
    assert len(paths_in(hall.folder, others)) < files
    with disks.capped("storage-1", 1):
        expect.warning(hall, "storage-1", "does not finish its reads", timeout_s=60)
        wait_for("the repair", lambda: len(paths_in(hall.folder, others)) == files)
        faults.kill(hall, "storage-1", "storage-2")
    hall.cli("fetch", run.run, rig.folder / "fetched").ok()
