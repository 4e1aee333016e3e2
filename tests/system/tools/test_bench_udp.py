"""`bench/udp` records emulated JUNGFRAU modules, and checks what they sent."""

import json
import os
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest

ROWS, COLS = 8, 1024


@pytest.fixture
def frames(tmp_path):
    random = np.random.default_rng(1)
    stages = np.ones((3, ROWS, COLS), "f")
    with h5py.File(tmp_path / "frames.h5", "w") as file:
        stage_bits = random.choice([0, 1, 3], (5, ROWS, COLS), p=[0.98, 0.01, 0.01]) << 14
        file["raw"] = (stage_bits + random.integers(2900, 9000, stage_bits.shape)).astype("u2")
        file["pedestal"] = stages * np.reshape([3000, 14000, 15000], (3, 1, 1))
        file["gain"] = stages * np.reshape([510, -17.5, -1.3], (3, 1, 1))
    return tmp_path / "frames.h5"


@pytest.mark.parametrize("options", ["--processing photons", "--processing offset --kill"])
def test_it_checks_every_pixel_and_leaves_nothing(tmp_path, frames, options):
    sizes = "--modules 2 --rate 100 --seconds 2 --warm-up-s 0.1 --sender-cores 0"
    command = [sys.executable, "-m", "trainline_check.bench.udp", frames, "--json"]
    command += [*sizes.split(), *options.split(), "--data-dir", tmp_path / "data"]
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[3] / "python")}
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    assert done.stdout, done.stderr
    result = json.loads(done.stdout)
    figures = result["figures"]
    assert (figures["complete"], figures["violations"]) == (200, [])
    assert figures["pixels_checked"] == 2 * 200 * ROWS * COLS
    assert set(figures["roles"]) == {"intake", "frontend", "builder", "storage", "control"}
    assert done.returncode == (0 if result["sent_hz"] >= 99 else 1)
    assert not list((tmp_path / "data").iterdir())
