"""Source plugins that throw, mix the frames of their trains, or name high cells."""

import expect
import numpy as np
import pytest
from device_halls import trainline
from gain_stages import write
from halls import await_train_ids
from tagged_detector import start_raw_run

from trainline_check.rig.client import default_program

FICKLE = default_program().parents[1] / "tests/source_plugins/libfickle.so"


def fickle_hall(rig, options):
    keys = {"source": "plugin", "plugin": str(FICKLE)}
    sizes = {"modules": 1, "frames": 4, "rows": 64, "cols": 64, "buffer_s": 8}
    toml = f"[detector.plugin_options]\n{options}\n"
    return rig.start(rig.spec(detector_keys=keys, extra_toml=toml, **sizes), dark=False)


def test_an_exception_of_any_type_is_shown_and_the_source_is_made_anew(rig):
    hall = fickle_hall(rig, "breaks_in = 1\nthrows_own_type = true")
    expect.warning(hall, "frontend-0", "source plugin failed", timeout_s=30)
    await_train_ids(hall)


def test_frames_from_before_an_exception_do_not_enter_the_next_acquisition(rig, tmp_path):
    hall = fickle_hall(rig, "breaks_in = 70")
    await_train_ids(hall)
    run = start_raw_run(hall, "--trains", 70)["run"]
    hall.cli("run", "wait", run).ok()
    hall.cli("fetch", run, tmp_path / "run").ok()
    fetched = trainline.open_run(tmp_path / "run")
    assert {int(fetched.frames(train).min()) for train in fetched.trains} == {2}


def test_a_train_may_be_finished_after_the_next(rig):
    hall = fickle_hall(rig, "mixes = true")
    await_train_ids(hall)
    run = start_raw_run(hall, "--trains", 40)["run"]
    hall.cli("run", "wait", run).ok()
    rows = hall.cli("ledger", run).lines()
    assert {row["train_id"] % 10 for row in rows if row["outcome"] == "complete"} == set(range(10))


@pytest.mark.parametrize("first_cell", [254, 1019])
def test_a_frame_has_the_id_and_the_constants_of_a_high_cell(rig, tmp_path, first_cell):
    hall = fickle_hall(rig, f"first_cell = {first_cell}\n[processing]\ncommon_mode = false")
    await_train_ids(hall)
    pedestal = np.maximum(np.arange(1024) + 1 - 3 * 66, 1).astype("u2")
    by_cell = np.broadcast_to(pedestal[:, None, None], (1, 1, 1024, 64, 64))
    hall.cli("constants", "import", write(tmp_path / "c.h5", pedestal=by_cell)).ok()
    run = trainline.connect(hall.cli.config).start_run(20, processing="photons").wait()
    fetched = trainline.open_run(run.fetch(tmp_path / "run"))
    assert fetched.cells(fetched.trains[-1]) == tuple(range(first_cell, first_cell + 4))
    assert (fetched.frames(fetched.trains[-1]) == 3).all()


def test_a_cell_that_no_frame_can_carry_fails_its_train(rig):
    hall = fickle_hall(rig, "first_cell = 1020")
    expect.warning(hall, "frontend-0", "named cell 1023", timeout_s=30)
