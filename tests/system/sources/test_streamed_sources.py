"""A stream gives all sources of a train together, and says which are missing."""

import numpy as np
import pytest
import science
from device_halls import trainline

from sources.test_further_detectors import ITS_KEYS, SECOND, start

XGM, ABSENT = "HLS_EXP_XGM/MAIN:output", "HLS_EXP_TDC/1:output"
TOML = f"""{ITS_KEYS}source = "synthetic"

[[sources]]
name = "{XGM}"
arrays = {{ "data.trace" = {{ type = "float64", shape = [100] }} }}

[[sources]]
name = "{ABSENT}"
late_s = 0.2
arrays = {{ "hits.time" = {{ type = "uint32", shape = [-1] }} }}
"""


def test_each_train_has_its_own_arrays_and_frames(rig, tmp_path):
    hall = start(rig, TOML)
    science.record(hall, 20, "--dark")
    client = trainline.connect(hall.cli.config)
    with pytest.raises(trainline.Invalid, match="no source"):
        client.stream(sources=["HLS_EXP_XGM"])
    with (
        client.stream(sources="all", max_lag=60) as stream,
        client.stream(max_lag=60) as plain,
        client.source(XGM) as xgm,
    ):
        run = client.start_run(trains=10)
        for train in range(run.first_train, run.last_train + 1):
            xgm.send(train, {"data.trace": np.full(100, train)})
        trains = [stream.poll(60) for _ in range(3)]
        fetched = trainline.open_run(run.wait().fetch(tmp_path / "run"))
        trains += [stream.poll(60) for _ in range(7)]  # Their verdicts have left the catalog.
        assert not (alone := plain.poll(60)).sources and not alone.missing_sources

    assert tuple(sorted(it.id for it in trains)) == fetched.trains
    for train in trains:
        assert set(train.sources) == ({XGM, SECOND} if train.id % 2 == 0 else {XGM})
        assert list(train.missing_sources) == [ABSENT]
        assert "max_lag" not in train.missing_sources[ABSENT]
        assert (train.sources[XGM]["data.trace"] == train.id).all()
        if train.id % 2 == 0:
            photons = fetched.frames(train.id, calibrated=True, detector=SECOND)
            np.testing.assert_array_equal(train.sources[SECOND], photons)
