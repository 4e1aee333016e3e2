"""Modules and storage nodes with numbers beyond 63 are like any others."""

import expect
import h5py
import pytest
from device_halls import trainline

from trainline_check.rig import faults


@pytest.mark.alone
@pytest.mark.parametrize(
    ("modules", "storage"), [(66, 3), pytest.param(128, 128, marks=pytest.mark.hall_only)]
)
def test_the_last_module_is_rebuilt_chosen_and_named_when_missing(rig, modules, storage):
    sizes = {"modules": modules, "frames": 1, "rows": 8, "cols": 8}
    spec = rig.spec(**sizes, builders=1, storage=storage, rate_hz=1, buffer_s=10)
    hall = rig.start(spec, dark=False)
    faults.kill(hall, "frontend-64")
    run = hall.record_when_ready("--trains", 3)
    run.wait()
    (last,) = (it for it in hall.stored_files(run.run) if f"AGIPD{modules - 1}-" in it.name)
    faults.kill(hall, last.parents[2].name)
    expect.reads_back(hall, run)

    folder = (
        trainline.connect(hall.cli.config)
        .run(run.run)
        .fetch(rig.folder / "last", modules=[modules - 1])
    )
    assert trainline.open_run(folder).frames(run.first).shape == (1, 1, 8, 8)
    with h5py.File(next(folder.glob("*DA02*"))) as file:
        file.visit((names := []).append)
        (missing,) = (file[it][:] for it in names if it.endswith("ledger/missingModules"))
    assert missing.tolist() == [[0, 1]] * 3
