"""Sealed and fetched files, as plain h5py and EXtra-data see them.

Runs 1 (raw) and 2 (offset) have three modules and five ranges: an ordinary one in which module 1
lacks a train, then one with no trains, one with no frames, one with one frame, and one with one
train. Run 3 is one file of 256 trains of 352 frames. Pieces arrived in reverse, among losers.
"""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

import h5py
import numpy as np
import pytest
from extra_data import RunDirectory
from extra_data.components import AGIPD1M

BUILT = Path(__file__).parents[2] / "build" / "bin" / "trainline"
WRITER = Path(os.environ.get("TRAINLINE", BUILT)).with_name("write_sample_runs")
PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
FIRST = 17_000_000_000
FRAMES = {0: 4, 1: 4, 3: 4, 8: 0, 12: 1, 16: 4}
FRAGMENT = (4, 512, 128)


def source(module):
    return f"HLS_DET_AGIPD1M-1/DET/{module}CH0:xtdf"


def pattern(seed, shape=FRAGMENT):
    place = np.arange(np.prod(shape), dtype=np.uint64)
    return (seed * 1009 + place * place % 65521).astype(np.uint16).reshape(shape)


def frames_of(module, train):
    count = 0 if (module, train) == (1, 1) else FRAMES[train]
    return pattern(train * 16 + module)[:count]


def all_frames_of(module):
    return np.concatenate([frames_of(module, train) for train in FRAMES])


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("formats")
    subprocess.run([WRITER, folder], check=True)
    return folder


@pytest.fixture(params=["runs/r{:04}", "fetched/{}"], ids=["sealed", "fetched"])
def run_folder(request, written):
    return lambda run: written / request.param.format(run)


def test_names_and_attributes(run_folder):
    for run, prefix, processing, crc in [(1, "RAW", "raw", 0), (2, "CORR", "offset", 0xABCD)]:
        files = sorted(run_folder(run).glob("*.h5"))
        assert [file.name for file in files] == [
            f"{prefix}-R{run:04}-AGIPD{module:02}-S{sequence:05}.h5"
            for module in range(3)
            for sequence in range(5)
        ]
        with h5py.File(files[0]) as file:
            assert dict(file.attrs) == {
                "trainline_format": 1,
                "trainline_version": PROJECT["version"],
                "processing": processing,
                "keep": "all",
                "is_dark": 0,
                "adu_per_photon": 66,
                "common_mode": 0,
                "dark_run": run - 1,
                "constants_crc32c": crc,
                "identified_by": "clock",
                "checked_by": "nothing",
            }


def test_h5py_reads_a_module_that_lacks_a_train(run_folder):
    with h5py.File(run_folder(1) / "RAW-R0001-AGIPD01-S00000.h5") as file:
        assert list(file["INDEX/trainId"]) == [FIRST, FIRST + 1, FIRST + 3]
        assert file["INDEX/timestamp"][0] == FIRST * 100_000_000
        assert list(file[f"INDEX/{source(1)}/image/first"]) == [0, 4, 4]
        assert list(file[f"INDEX/{source(1)}/image/count"]) == [4, 0, 4]
        image = file[f"INSTRUMENT/{source(1)}/image"]
        assert list(image["trainId"]) == [FIRST] * 4 + [FIRST + 3] * 4
        assert list(image["pulseId"]) == list(image["cellId"]) == [0, 1, 2, 3] * 2
        data = image["data"]
        assert (data.dtype, data.chunks) == (np.uint16, (1, 512, 128))
        assert (data.compression, data.shuffle) == ("gzip", True)
        assert np.array_equal(data[:], all_frames_of(1)[:8])


def test_h5py_reads_a_full_length_file(run_folder):
    with h5py.File(run_folder(3) / "RAW-R0003-AGIPD00-S00000.h5") as file:
        expected = np.concatenate([pattern(train * 16, (352, 3, 5)) for train in range(256)])
        data = file[f"INSTRUMENT/{source(0)}/image/data"]
        for start in range(0, len(expected), 4096):
            assert np.array_equal(data[start : start + 4096], expected[start : start + 4096])


def test_run_directory_reads_every_frame_in_order(run_folder):
    run = RunDirectory(run_folder(1))
    assert run.train_ids == [FIRST + train for train in FRAMES]
    assert run.run_metadata()["runNumber"] == 1
    for module in range(3):
        assert np.array_equal(run[source(module), "image.data"].ndarray(), all_frames_of(module))


def test_agipd1m_stacks_the_modules(run_folder):
    detector = AGIPD1M(RunDirectory(run_folder(1)))
    stacked = detector["image.data"].ndarray()
    assert np.array_equal(stacked[2], all_frames_of(2))
    assert np.array_equal(stacked[1, 8:], all_frames_of(1)[4:])
    assert detector.get_array("image.data").sizes["module"] == 3


def test_offsets_undo_the_correction(written, run_folder):
    with h5py.File(written / "fetched/2/calibration/offset.h5") as file:
        offsets = file["offset"][:]
    assert (offsets.dtype, offsets.shape) == (np.uint16, (3, *FRAGMENT))
    run = RunDirectory(run_folder(2))
    for module in range(3):
        assert np.array_equal(offsets[module], pattern(7 + module))
        stored = run[source(module), "image.data"].ndarray()
        cells = run[source(module), "image.cellId"].ndarray()
        assert stored.dtype == np.int16
        assert np.array_equal(
            stored.view(np.uint16) + offsets[module, cells], all_frames_of(module)
        )


@pytest.mark.parametrize("run", [1, 2, 3])
def test_command_line_tools_accept_the_run(run_folder, run):
    def output(tool, *arguments):
        command = [Path(sys.executable).with_name(tool), *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    assert "No problems found" in output("extra-data-validate", run_folder(run))
    assert "AGIPD" in output("lsxfel", run_folder(run))
    if run == 1:
        assert "AGIPD" in output("lsxfel", *sorted(run_folder(run).glob("*AGIPD01*.h5")))
