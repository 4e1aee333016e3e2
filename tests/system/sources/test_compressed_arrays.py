"""A source's large arrays take less room, and read back the same."""

import numpy as np
from device_halls import trainline
from extra_data import RunDirectory

CAMERA = "HLS_EXP_CAM/1:output"
TOML = f"""
[[sources]]
name = "{CAMERA}"
late_s = 60

[sources.arrays]
"data.image" = {{ type = "uint16", shape = [200, 300], unit = "µV" }}
"data.noise" = {{ type = "uint8", shape = [5000] }}
"data.trace" = {{ type = "float64", shape = [100], compress = false }}
"hits.time" = {{ type = "uint32", shape = [-1], unit = "ns" }}
"""


def test_arrays_are_compressed_and_have_their_units(rig, tmp_path):
    hall = rig.start(rig.spec(extra_toml=TOML), dark=False)
    client, dice = trainline.connect(hall.cli.config), np.random.default_rng(1)
    sent = [
        {
            "data.image": dice.poisson(100, (200, 300)).astype("u2"),
            "data.noise": dice.integers(256, size=5000, dtype="u1"),
            "data.trace": dice.random(100),
            "hits.time": np.arange(300 * it, dtype="u4"),
        }
        for it in range(4)
    ]
    with client.source(CAMERA) as source:
        run = client.start_run(trains=4)
        for at, arrays in enumerate(sent):
            source.send(run.first_train + at, arrays)
    folder = run.wait().fetch(tmp_path / "run")

    assert next(folder.glob("*-DA03-S*")).stat().st_size < 0.7 * 4 * sent[0]["data.image"].nbytes
    data, fetched = RunDirectory(folder), trainline.open_run(folder)
    for key in sent[0]:
        assert data[CAMERA, key].ndarray().tobytes() == b"".join(it[key].tobytes() for it in sent)
    for at, arrays in enumerate(sent):
        np.testing.assert_equal(fetched.arrays(CAMERA, run.first_train + at), arrays)
    assert [data[CAMERA, key].units for key in sent[0]] == ["µV", None, None, "ns"]
