"""A stream and the bridge give all sources of a train together, and say which are missing."""

import karabo_bridge
import numpy as np
import pytest
import science
from device_halls import trainline

from sources.test_further_detectors import ITS_KEYS, SECOND, start
from trainline_check.rig import viewers
from trainline_check.rig.viewers import BRIDGE_SOURCE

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
EVENTS = "HLS_EXP_TDC/2:output"
EVENTS_TOML = f"""
[[sources]]
name = "{EVENTS}"
late_s = 60
arrays."hits.xy" = {{ type = "uint16", shape = [-1, 2] }}
arrays."none.time" = {{ type = "float32", shape = [-1] }}
arrays."data.count" = {{ type = "int8" }}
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


def bridged_train(client, program, reader):
    """The first that the bridge gives of a short run, with that run. It may pass over all."""
    for _ in range(10):
        run = client.start_run(trains=10)
        for train in range(run.first_train, run.last_train + 1):
            xy = np.full((3, 2), train % 1000)
            program.send(train, {"hits.xy": xy, "none.time": [], "data.count": train % 100})
        train = 0
        while train < run.last_train:
            data, meta = reader.next()
            train = meta[BRIDGE_SOURCE]["timestamp.tid"]
            if data[BRIDGE_SOURCE]["run"] == run.number:
                return run, data, meta
        run.wait()
    raise AssertionError("no train of a run came")


def test_the_bridge_gives_them_under_their_names(rig, tmp_path):
    toml = TOML.replace("train_rate_hz = 5\n", "") + EVENTS_TOML
    hall = start(rig, toml)
    science.record(hall, 20, "--dark")
    client = trainline.connect(hall.cli.config)
    refusal = hall.cli("bridge", "--sources", "HLS_EXP_XGM")
    assert "no source" in refusal.err + refusal.out
    wanted = f"{EVENTS},{SECOND},{ABSENT}"
    with (
        viewers.bridge(hall, "--sources", wanted, "--max-lag", 60) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=90) as reader,
        client.source(EVENTS) as program,
    ):
        data, _ = reader.next()
        assert (list(data), data[BRIDGE_SOURCE]["missingSources"]) == ([BRIDGE_SOURCE], {})
        run, data, meta = bridged_train(client, program, reader)

    (train,) = {it["timestamp.tid"] for it in meta.values()}
    second = f"{SECOND}/CAL/APPEND_CORRECTED"
    assert set(data) == {BRIDGE_SOURCE, EVENTS, second}
    assert list(data[BRIDGE_SOURCE]["missingSources"]) == [ABSENT]
    assert "max_lag" not in data[BRIDGE_SOURCE]["missingSources"][ABSENT]
    assert data[EVENTS]["data.count"].tolist() == train % 100
    xy = data[EVENTS]["hits.xy"]
    assert (xy.dtype, xy.tolist()) == ("u2", [[train % 1000] * 2] * 3)
    assert data[EVENTS]["none.time"].shape == (0,)
    fetched = trainline.open_run(run.wait().fetch(tmp_path / "run"))
    photons = fetched.frames(train, calibrated=True, detector=SECOND)
    np.testing.assert_array_equal(data[second]["image.data"], photons)
