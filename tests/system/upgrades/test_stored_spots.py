"""This release opens the spots and the further sources that 0.5.0 stored."""

import shutil

import numpy as np
from disks.test_salvage import datasets
from science import fetch, result
from sources.instrument import EVENTS, due, expect_in
from stored_halls import ARCHIVES, RUN
from stored_spots import FED, TRAINS, spec

BLANK, HIT, AUDIT, CROWDED = 1, 2, 3, 6


def test_a_run_with_spots_and_sources_is_fetched_as_its_release_fetched_it(rig):
    shutil.unpack_archive(ARCHIVES / "0.5.0-spots.tar.xz", home := rig.folder / "hall")
    hall = rig.start(spec(), dark=False)
    hall.cli("verify", home / "fetched").ok()
    data = fetch(hall, {"run": RUN}, folder := rig.folder / "fetched")

    assert len(data.train_ids) == TRAINS
    assert set(result(data, "frames.reason").ravel()) == {BLANK, HIT, AUDIT, CROWDED}
    expect_in(folder, {name: due(name, data.train_ids) for name in FED} | {EVENTS: []})

    # A release may add datasets, and writes its own version into the attributes.
    now = datasets(folder)
    for key, then in datasets(home / "fetched").items():
        if isinstance(key, tuple):
            np.testing.assert_equal(now[key], then, err_msg=str(key))
