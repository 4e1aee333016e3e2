"""A running hall keeps the [processing] that it started with, and says so when that matters."""

import json

import gain_stages as stages
import numpy as np
import science
from udp_scenes import beam

from processing.test_stated_keys import (
    KEYS,
    LOSSY,
    calibrated_hall,
    first_counts,
    refusal,
    spec_with,
)


def halve_gain(hall):
    hall.cli.config.write_text(hall.cli.config.read_text().replace("photon = 100", "photon = 50"))


def test_a_run_that_cannot_be_undone_needs_the_keys_of_the_file(rig):
    hall = calibrated_hall(rig, KEYS)
    hall.state_thresholds()
    original = hall.cli.config.read_text()
    halve_gain(hall)
    for options in LOSSY:
        said = refusal(hall, *options)
        assert "processing.adu_per_photon" in said and "ceiling" not in said
    science.record(hall, 1)
    hall.cli.config.write_text(original)
    science.record(hall, 1, "--processing", "photons")


def test_reload_names_the_nodes_and_keys_that_need_a_restart(rig):
    hall = calibrated_hall(rig, KEYS)
    halve_gain(hall)
    reply = hall.cli("reload")
    assert reply.code == 1 and "ceiling" not in reply.text
    for node in ("control-0", "builder-0", "storage-0"):
        assert f"{node}: it differs from this file in processing.adu_per_photon" in reply.text


def test_an_export_keeps_descriptions_that_it_cannot_renew(rig, tmp_path):
    hall = calibrated_hall(rig, [], beam(1.0))
    run, folder = science.record(hall, 1)["run"], tmp_path / "run"
    geometry = beam(1.0) + 'orientation = "psi"\npixel_mm = 0.05\n'
    spec_with(rig, KEYS, geometry).write(hall.cli.config, rig.base_port)
    hall.cli("fetch", run, folder).ok()
    before = {path.name: path.read_bytes() for path in folder.glob(f"r{run:04}.*")}
    assert len(before) == 2
    assert "could not be renewed" in hall.cli("export", run, folder, as_json=False).ok().out
    assert {name: (folder / "changed" / name).read_bytes() for name in before} == before
    hall.cli("verify", folder).ok()


def test_a_detector_whose_signal_falls_with_light_has_negative_gains(rig, tmp_path):
    hall = calibrated_hall(rig, KEYS)
    frames = np.full((1, 16, 64, 64), 5000, "u2")
    frames[:, :, 0, :2] = 4700, 4000
    stages.replay(rig, hall, frames)
    file = stages.write(tmp_path / "gain.h5", gain=np.full((1, 1, 1, 64, 64), -100, "f4"))
    hall.cli("constants", "import", file).ok()
    run = science.record(hall, 1, "--processing", "photons")
    assert first_counts(hall, run, tmp_path / "run") == [3, 10, 0]


def test_only_the_nodes_that_use_a_key_need_a_restart(rig):
    hall = calibrated_hall(rig, KEYS)
    text = hall.cli.config.read_text()
    hall.cli.config.write_text(text.replace("[processing]", "[processing]\nstage_deadline_s = 0.1"))
    failures = json.loads(hall.cli("reload").out)["failures"]
    assert [it.split(":")[0] for it in failures] == list(hall.spec.nodes("builder"))
    science.record(hall, 1, "--processing", "photons")
