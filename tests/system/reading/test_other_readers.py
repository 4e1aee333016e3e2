"""Fetched files suit the habits and limits of EXtra-data, CrystFEL and XDS's plugin."""

import re

import h5py
import numpy as np
import pytest
import science

GEOMETRY = '[geometry]\ndistance_mm = 100\nwavelength_angstrom = 1.3\nchips = "{}"\n'


def test_require_all_leaves_every_train_with_frames_in_a_run_that_keeps_spots(rig, tmp_path):
    keys = {"scene": "crystals"}
    hall = science.start(rig, modules=2, frames=8, rows=512, cols=128, detector_keys=keys)
    science.record(hall, 16, "--dark")
    hall.cli("tune", "--spots", 10).ok()
    run = science.record(hall, 20, "--processing", "photons", "--keep", "spots")
    data = science.fetch(hall, run, tmp_path / "out")

    counts = data["HLS_DET_AGIPD1M-1/DET/0CH0:xtdf", "image.data"].data_counts()
    having = list(counts.index[counts > 0])
    assert having and data.select("HLS_DET_AGIPD1M-1/*", require_all=True).train_ids == having
    assert [train for train, _ in data.trains(require_all=True)] == having
    kept = data.auxiliary["KEEP/HLS_DET_AGIPD1M-1/DET/0CH0:xtdf", "frames.kept"].ndarray()
    assert np.array_equal(kept.reshape(20, 8).sum(axis=1), counts)


@pytest.mark.parametrize(
    ("modules", "rows", "said"),
    [
        (9, 55 * 64, None),
        (12, 42 * 64, "cannot refine it:"),
        (20, 25 * 64, "cannot refine it by module"),
        (9, 57 * 64, "cannot read"),
    ],
)
def test_a_geometry_is_within_the_limits_of_crystfel_or_says_so(rig, tmp_path, modules, rows, said):
    sizes = {"modules": modules, "frames": 1, "rows": rows, "cols": 8}
    hall = science.start(rig, GEOMETRY.format("agipd"), **sizes)
    science.record(hall, 3, "--dark")
    run = science.record(hall, 1, "--processing", "photons")["run"]
    answer = hall.cli("fetch", run, tmp_path / "out").one()
    notes = [it for it in answer.get("notes", []) if "CrystFEL" in it]
    assert [said in it for it in notes] == [True] * bool(said)

    text = (tmp_path / "out/r0002.geom").read_text()
    known = re.findall(r"(?m)^(\w+)/corner_x", text)
    assert len(known) == modules * rows // 64
    panels = list(known)
    free = set(known)
    for name, listed in re.findall(r"(?m)^group_(\w+) = (.*)", text):
        members = listed.split(",")
        assert len(members) <= 64 and free.issuperset(members)
        free = free - set(members) | {name}
        known.append(name)
    assert len(known) <= 512 or said == "cannot read"
    assert free == (set(panels) if said in ("cannot read", "cannot refine it:") else {"all"})

    with h5py.File(tmp_path / "out/r0002.nxs") as master:
        for axis in "xy":
            size = master[f"entry/instrument/detector/{axis}_pixel_size"]
            assert (size[()], size.attrs["units"]) in ((0.2, "mm"), (0.2, b"mm"))
