"""This release opens the spots and the further sources that 0.5.0 stored."""

import shutil

import numpy as np
from disks.test_salvage import datasets
from science import fetch, result
from sources.instrument import EVENTS, due, expect_in
from stored_accounts import moved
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
        if not isinstance(key, tuple):
            continue
        if "dataSources" in key[1] and "AGIPD" in key[0]:
            then = then[:1]  # The others were the groups of the notes.
        np.testing.assert_equal(now[key[0], moved(key[1])], then, err_msg=str(key))


def test_sources_are_rebuilt_from_parity_that_is_no_plain_copy(rig):
    shutil.unpack_archive(ARCHIVES / "0.5.0-spots.tar.xz", home := rig.folder / "hall")
    files = list(home.glob("data/storage-*/runs/r0002-DA*/RAW-*.h5"))
    assert files
    for path in files:
        path.unlink()
    hall = rig.start(spec(), dark=False)
    data = fetch(hall, {"run": RUN}, folder := rig.folder / "fetched")
    expect_in(folder, {name: due(name, data.train_ids) for name in FED} | {EVENTS: []})


def test_a_folder_of_an_earlier_release_gets_its_notes_moved_by_the_next_fetch(rig):
    shutil.unpack_archive(ARCHIVES / "0.5.0-spots.tar.xz", home := rig.folder / "hall")
    hall = rig.start(spec(), dark=False)
    data = fetch(hall, {"run": RUN}, folder := home / "fetched")
    hall.cli("verify", folder).ok()

    assert not [source for source in data.all_sources if "KEEP" in source]
    assert len(data.auxiliary.reduction_sources) == hall.spec.shape.modules
    written = {path: path.stat().st_mtime_ns for path in folder.glob("*.h5")}
    hall.cli("fetch", RUN, folder).ok()
    assert written == {path: path.stat().st_mtime_ns for path in folder.glob("*.h5")}
