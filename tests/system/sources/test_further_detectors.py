"""Several detectors in one run, from the configuration to the fetched folder."""

import shutil
import subprocess

import h5py
import numpy as np
import pytest
import science
from dectris_sender import Detector, counts
from device_halls import trainline

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

SECOND = "HLS_XTL_JF1M"
ITS_NODES = ["frontend-1000", "frontend-1001", "builder-1000", "builder-1001"]
ITS_FRAME = (3, 32, 128)
ITS_KEYS = f"""
[[sources]]
name = "{SECOND}"
modules = 2
frames_per_train = 3
rows = 32
cols = 128
seed = 5
train_rate_hz = 5
"""


def start(rig, toml):
    hall = science.start(rig, toml, modules=2, builders=2, storage=3, trains_per_file=4)
    hall.await_up(ITS_NODES)
    return hall


def true_frames(hall, train):
    """The second detector's, as (frames, modules, rows, cols)."""

    def of_module(module):
        words = ["--detector", SECOND, "--module", module, "--first-train", train]
        pixels = subprocess.check_output(hall.cli.argv("frames", *words, as_json=False))
        return np.frombuffer(pixels, "<u2").reshape(ITS_FRAME)

    return np.stack([of_module(0), of_module(1)], axis=1)


def test_two_detectors_have_their_own_constants_and_tuning_and_share_one_folder(rig, tmp_path):
    geometry = "[sources.geometry]\ndistance_mm = 120\nwavelength_angstrom = 1.3\n"
    hall = start(rig, ITS_KEYS + 'source = "synthetic"\n' + geometry)
    warnings = science.record(hall, 8, "--dark")["warnings"]
    assert any(it.startswith(SECOND) and "only 4 trains" in it for it in warnings)
    dark = science.record(hall, 20, "--dark")
    assert hall.cli("constants", "show", "--detector", SECOND).one()["dark_run"] == dark["run"]
    hall.cli("constants", "use", dark["run"], "--detector", SECOND).ok()
    assert hall.cli("tune", "--detector", SECOND, "--hit", 50).one()["hit_percent"] == 50
    assert hall.cli("tune").one()["hit_percent"] != 50

    run = science.record(hall, 12, "--processing", "raw")
    own = run["sources"][SECOND]
    assert (own["stored"], own["missing"], own["processing"]) == (6, 0, "offset")
    due = [it for it in range(run["first_train"], run["last_train"] + 1) if it % 2 == 0]
    ledger = hall.cli("ledger", run["run"]).lines()
    assert [it["train_id"] for it in ledger if it["sources"][SECOND]["outcome"] == "stored"] == due

    folder = tmp_path / "fetched"
    data = science.fetch(hall, run, folder)
    hall.cli("verify", folder).ok()
    assert (folder / f"r{run['run']:04}-DA03.nxs").exists()
    assert data[f"{SECOND}/DET/1CH0:xtdf", "image.data"].shape == (18, *ITS_FRAME[1:])
    assert data[f"HLS_DAQ/RESULTS_OF/{SECOND}:output", "results.trainId"].ndarray().tolist() == due
    with h5py.File(folder / "calibration-DA03/offset.h5") as file:
        offsets = file["offset"][:].swapaxes(0, 1)
    fetched = trainline.open_run(folder)
    assert fetched.detectors[SECOND].trains == tuple(due)
    assert np.array_equal(
        fetched.frames(due[0]),
        science.true_frames(hall, run)[due[0] - run["first_train"]].swapaxes(0, 1),
    )
    for train in due:
        expected = (true_frames(hall, train) - offsets).astype("int16")
        assert np.array_equal(fetched.frames(train, detector=SECOND), expected)
    assert fetched.frames(due[0], calibrated=True, detector=SECOND).dtype == "float32"
    with pytest.raises(trainline.Invalid, match="no further detector"):
        fetched.frames(due[0], detector="OTHER")

    hall.cli("export", run["run"], tmp_path / "exported").ok()
    hall.cli("verify", tmp_path / "exported").ok()
    assert "sources" not in science.record(hall, 2, "--sources", "none")
    hits = science.record(hall, 4, "--keep", f"{SECOND}=hits")
    assert (hits["keep"], hits["sources"][SECOND]["keep"]) == ("all", "hits")

    with h5py.File(tmp_path / "gains.h5", "w") as file:
        file["gain"] = np.full((2, 1, *ITS_FRAME[1:]), 66.0)
    imported = hall.cli("constants", "import", tmp_path / "gains.h5", "--detector", SECOND).one()
    renewed = science.record(hall, 2)
    assert renewed["dark_run"] == dark["run"]
    assert renewed["sources"][SECOND]["dark_run"] == imported["dark_run"] != dark["run"]

    hall.cli("run", "delete", imported["dark_run"], "--yes").ok()
    hall.cli("run", "delete", dark["run"], "--yes").ok()
    hall.cli("down").ok()
    stores = [hall.folders[node] for node in hall.spec.nodes("storage")]
    shutil.rmtree(stores.pop())
    for name in ("with_catalog", "without"):
        hall.cli("salvage", *stores, "--to", tmp_path / name).ok()
        salvaged = trainline.open_run(tmp_path / name / f"r{run['run']:04}")
        assert np.array_equal(salvaged.frames(due[-1], detector=SECOND), expected)
        for copy in [copy for store in stores for copy in store.glob("catalog*")]:
            copy.unlink()


def test_a_train_that_lacks_a_required_detector_is_partial(rig):
    hall = start(rig, ITS_KEYS + 'source = "synthetic"\nrequired = true\n')
    faults.kill(hall, "frontend-1001", "builder-1000")
    _, summary = hall.cli("run", "start", "--trains", 10, "--wait").ok().lines()
    assert (summary["complete"], summary["partial"], summary["lost"]) == (5, 5, 0)
    assert summary["sources"][SECOND]["missing_by_module"] == [0, 5]
    rows = hall.cli("ledger", summary["run"]).lines()
    run = trainline.connect(hall.cli.config).run(summary["run"])
    assert [it.outcome for it in run.ledger()] == [it["outcome"] for it in rows]
    for row in rows:
        is_due = row["train_id"] % 2 == 0
        assert row["outcome"] == ("partial" if is_due else "complete")
        assert row["sources"][SECOND].get("missing_modules") == ([1] if is_due else None)


def test_a_jungfrau_and_an_eiger_are_recorded_beside_the_main_detector(rig, tmp_path):
    eiger = Detector(rig)
    hall = start(
        rig,
        ITS_KEYS
        + f"""
source = "udp"
udp_port = {rig.base_port}
gain_stages = "none"

[[sources]]
name = "EIGER"
source = "dectris"
dectris_address = "{eiger.address}"
rows = 62
cols = 70
builders = 1
""",
    )
    science.begin(rig, hall, "emulate", "--detector", SECOND)
    now = wait_for("train IDs", lambda: hall.cli.status()["frontend-1001"].get("newest_train_id"))
    refused = hall.cli("run", "start", "--trains", 10)
    assert refused.code == 2
    assert "--first-train" in refused.err

    first = hall.cli.status()["frontend-1001"]["newest_train_id"] + 50
    run = hall.cli("run", "start", "--trains", 10, "--first-train", first).one()
    assert run["first_train"] == first > now
    images = counts((10, 1, 62, 70))
    eiger.series("A", images)
    summary = hall.cli("run", "wait", run["run"]).one()
    assert summary["complete"] == 10
    assert {name: it["stored"] for name, it in summary["sources"].items()} == {
        SECOND: 5,
        "EIGER": 10,
    }

    science.fetch(hall, run, tmp_path / "fetched")
    fetched = trainline.open_run(tmp_path / "fetched")
    for number, image in enumerate(images):
        assert np.array_equal(fetched.frames(first + number, detector="EIGER")[:, 0], image)
    assert np.array_equal(fetched.frames(first + 2, detector=SECOND), true_frames(hall, first + 2))
