"""A module that was not recorded has no count, and 0 is one."""

import numpy as np
import science
from device_halls import trainline

from trainline_check.rig import faults


def test_a_missing_modules_counts_are_unknown(rig, tmp_path):
    hall = science.start(rig, modules=3, frames=4, rows=64, cols=64)
    science.record(hall, 8, "--dark")
    faults.kill(hall, "frontend-1")
    run = trainline.connect(hall.cli.config).start_run(10, processing="offset").wait()
    train = next(it.train_id for it in run.ledger() if tuple(it.missing_modules) == (1,))

    counts = trainline.open_run(run.fetch(tmp_path / "counts", as_photons=True))
    frames = counts.frames(train)
    assert frames.shape == (4, 3, 64, 64) and (frames[:, 1] == 65535).all()
    assert (frames[:, ::2] == counts.frames(train, modules=[0, 2])).all()
    assert (trainline.open_run(run.fetch(tmp_path / "adu")).frames(train)[:, 1] == -32768).all()
    alone = trainline.open_run(run.fetch(tmp_path / "alone", modules=[1], as_photons=True))
    assert np.array_equal(alone.frames(train), frames[:, 1:2])
