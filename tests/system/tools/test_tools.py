"""`trainline chaos` and `bench/record` work, and say so when a hall is not well."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from trainline_check.rig import faults

COUNTERS = """
[[devices]]
name = "HLS_EXP/LOAD/{n}"
class = "counter"
count = 4
updates_per_s = 40
"""


def test_the_drill_finds_every_promise_held_and_leaves_the_hall_as_it_was(rig):
    hall = rig.configure(rig.spec(hall_keys={"device_servers": 1}, extra_toml=COUNTERS))
    hall.cli("up", "--detach").ok()
    hall.take_dark()
    verdicts = hall.cli("chaos", "--yes", timeout_s=900).lines()
    assert [line["verdict"] for line in verdicts] == ["held"] * 8
    assert {node["state"] for node in hall.cli.status().values()} == {"up"}


def test_the_drill_touches_no_hall_that_is_busy_or_unwell_and_asks_first(rig):
    hall = rig.start()
    before = dict(hall.pids)
    assert hall.cli("chaos").code == 2
    hall.record()
    assert hall.cli("chaos", "--yes").code == 3
    hall.cli("run", "stop").ok()
    hall.await_up()
    assert hall.pids == before
    faults.kill(hall, "storage-0")
    assert hall.cli("chaos", "--yes").code == 3


@pytest.mark.parametrize("options", ["--source synthetic", "--source replay --fault kill-storage"])
def test_the_benchmark_checks_every_pixel_and_leaves_nothing(tmp_path, options):
    size = "--modules 3 --frames 8 --rows 64 --cols 64 --builders 2 --storage 3 --seconds 3"
    command = [sys.executable, "-m", "trainline_check.bench.record", "--json"]
    done = subprocess.run(
        [*command, "--data-dir", tmp_path, *size.split(), *options.split()],
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[3] / "python")},
        stdout=subprocess.PIPE,
        check=True,
    )
    figures = json.loads(done.stdout)
    assert (figures["complete"], figures["pixels_checked"]) == (30, 30 * 3 * 8 * 64 * 64)
    assert sorted(figures["roles"]) == ["builder", "control", "frontend", "storage"]
    assert figures["source_cpu_s"] > 0 and figures["cpu_s_per_gb"] > 0
    assert list(tmp_path.iterdir()) == []
