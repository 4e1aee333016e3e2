"""`fetch --no-frames` takes all that a run has but its frames and constants."""

import numpy as np
import pytest
import science
from device_halls import trainline
from extra_data import RunDirectory
from sources.instrument import XGM, measured
from sources.test_program_sources import start, trains_of


def test_the_folder_has_the_tables_and_sources_of_a_whole_fetch(rig):
    hall, connection = start(rig)
    hall.take_dark()
    run = connection.start_run(12, sources=[XGM])
    with connection.source(XGM) as xgm:
        for train in trains_of(run):
            xgm.send(train, measured(XGM, train))
        live = run.fetch(rig.folder / "live", follow=True, frames=False)
    whole = RunDirectory(run.wait().fetch(rig.folder / "whole"))
    folder = rig.folder / "small"
    for _ in range(2):
        answer = hall.cli("fetch", run.number, folder, "--no-frames").ok().one()
        assert answer["complete"] and answer["trains"] == answer["sources"][XGM] == 12
    hall.cli("verify", folder).ok()

    for it in (folder, live):
        assert not (it / "calibration").exists()
        data = RunDirectory(it)
        assert data.all_sources == {name for name in whole.all_sources if "/DET/" not in name}
        assert np.array_equal(science.result(data, "intensity"), science.result(whole, "intensity"))
        opened = trainline.open_run(it)
        assert (opened.trains, opened.processing) == (tuple(trains_of(run)), "offset")
        with pytest.raises(trainline.Invalid, match="without frames"):
            opened.frames(run.first_train)
    arrays = trainline.open_run(folder).arrays(XGM, run.first_train)
    np.testing.assert_equal(arrays, measured(XGM, run.first_train))

    assert hall.cli("fetch", run.number, folder).code == 2
    assert hall.cli("fetch", run.number, rig.folder / "no", "--no-frames", "--modules", 0).code == 2
    with pytest.raises(trainline.Invalid, match="frames=False"):
        run.fetch(rig.folder / "no", modules=[])
