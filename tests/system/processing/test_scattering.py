"""`--integrate` stores and streams the I(q) that a NumPy model gives."""

import numpy as np
import pytest
import reference
import science
from detector.test_pixel_types import replay_spec
from device_halls import trainline
from science import ADU_PER_PHOTON, result, stored

from processing.test_spots import calibrated
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

DISTANCE_MM, PIXEL_MM, WAVELENGTH, POLARISATION = 30, 0.2, 1.3, 0.9
GEOMETRY = f"""
[geometry]
distance_mm = {DISTANCE_MM}
pixel_mm = {PIXEL_MM}
wavelength_angstrom = {WAVELENGTH}
polarisation = {POLARISATION}
orientation = "psi"
chips = "none"
"""
BINS = ("--q-min", 0.1, "--q-max", 3, "--q-bins", 50)


def modelled(photons, edges):
    """Of (modules, frames, rows, cols), stacked around the beam. NaN has no value."""
    modules, _, rows, cols = photons.shape
    y, x = np.indices((modules * rows, cols)) + 0.5
    x, y = (x - cols / 2) * PIXEL_MM, (y - modules * rows / 2) * PIXEL_MM
    angle, azimuth = np.arctan(np.hypot(x, y) / DISTANCE_MM), np.arctan2(y, x)
    q = 4 * np.pi * np.sin(angle / 2) / WAVELENGTH
    beam = (1 + np.cos(angle) ** 2 - POLARISATION * np.cos(2 * azimuth) * np.sin(angle) ** 2) / 2
    weight = np.cos(angle) ** 3 * beam

    def curve(frame):
        known = ~np.isnan(frame)
        total, weights = (
            np.histogram(q[known], edges, weights=it[known])[0] for it in (frame, weight)
        )
        return total / np.where(weights > 0, weights, np.nan)

    return np.array([curve(np.concatenate(frame)) for frame in photons.swapaxes(0, 1)])


def true_curves(hall, run, constants, without=()):
    curves = []
    for raw in science.true_frames(hall, run):
        adu, saturated = reference.correct(raw, constants, common_mode=True)
        counts = reference.photons(adu, ADU_PER_PHOTON, saturated).astype(float)
        counts[counts == 65535] = counts[list(without)] = np.nan
        curves.append(modelled(counts, np.linspace(0.1, 3, 51)))
    return np.array(curves)


@pytest.mark.parametrize(
    ("options", "sizes"),
    [
        ((), {}),
        (("--keep", "none", "--processing", "photons"), {}),
        (("--keep", "hits", "--processing", "raw"), {"frames": 2, "rate_hz": 100}),
    ],
)
def test_each_frame_has_its_curve_in_files_and_streams(rig, tmp_path, options, sizes):
    hall = science.start(rig, GEOMETRY, **sizes)
    constants = calibrated(hall)
    with trainline.connect(hall.cli.config).stream(max_lag=60) as stream:
        run = science.record(hall, 20, "--integrate", *BINS, *options)
        streamed = sorted((stream.poll(60) for _ in range(20)), key=lambda it: it.id)
    data = science.fetch(hall, run, tmp_path / "run")
    curves = result(data, "frames.iq")
    assert np.nansum(curves) > 0
    np.testing.assert_allclose(curves, true_curves(hall, run, constants), rtol=1e-5)
    np.testing.assert_array_equal([it.iq for it in streamed], curves)
    if "none" in options:
        assert sum(map(len, stored(data, 0, "pulseId"))) == 0

    hall.cli("fetch", run["run"], tmp_path / "small", "--no-frames").ok()
    hall.cli("export", run["run"], tmp_path / "exported").ok()
    for name in ("run", "small", "exported"):
        fetched = trainline.open_run(tmp_path / name)
        np.testing.assert_array_equal([fetched.iq(it.id) for it in streamed], curves)
        np.testing.assert_allclose(fetched.q, np.linspace(0.129, 2.971, 50))
    np.testing.assert_array_equal(streamed[0].q, fetched.q)


def test_curves_outlast_the_first_module_and_a_storage_node(rig, tmp_path):
    hall = science.start(rig, GEOMETRY)
    constants = calibrated(hall)
    faults.kill(hall, "frontend-0")
    words = ("run", "start", "--trains", 5, "--wait", "--integrate", *BINS, "--keep", "none")
    words += ("--meta", "pump=on")
    run, summary = hall.cli(*words).ok().lines()
    assert summary["partial"] == 5
    faults.kill(hall, "storage-1")
    hall.cli("fetch", run["run"], tmp_path / "run", "--no-frames").ok()
    fetched = trainline.open_run(tmp_path / "run")
    assert fetched.metadata == {"pump": "on"}
    curves = [fetched.iq(run["first_train"] + it) for it in range(5)]
    np.testing.assert_allclose(curves, true_curves(hall, run, constants, [0]), rtol=1e-5)

    hall.kill_everything()
    folders = [hall.folders[node] for node in hall.spec.nodes("storage")]
    for copy in [copy for folder in folders for copy in folder.glob("catalog*")]:
        copy.unlink()
    hall.cli("salvage", *folders, "--to", tmp_path / "out").ok()
    salvaged = trainline.open_run(tmp_path / f"out/r{run['run']:04}")
    np.testing.assert_array_equal([salvaged.iq(it) for it in salvaged.trains], curves)


def test_a_fetch_without_frames_fails_if_curves_have_been_destroyed(rig, tmp_path):
    hall = science.start(rig, GEOMETRY, dark=True, modules=1, trains_per_file=4)
    run = science.record(hall, 24, "--integrate", *BINS, "--keep", "none")
    faults.kill(hall, *(gone := ["storage-0", "storage-1", "storage-2"]))
    for node in gone:
        hall.wipe(node)
    hall.revive(*gone)
    wait_for("the loss", lambda: hall.cli("run", "show", run["run"]).one()["damaged_trains"])
    reply = hall.cli("fetch", run["run"], tmp_path / "run", "--no-frames")
    assert reply.code == 1 and "I(q)" in reply.err


@pytest.mark.parametrize(("pixel", "brightest"), [("int32", 10**6), ("float32", 0.25)])
def test_a_counters_curves_have_all_its_photons(rig, tmp_path, pixel, brightest):
    photons = np.random.default_rng(1).poisson(3, (2, 96, 80)).astype(pixel)
    photons[1, 40, 30], photons[:, 50, 20:60] = brightest, -1
    spec = replay_spec(rig, photons[None], GEOMETRY, pixel=pixel, counts_photons=True)
    hall = rig.start(spec, dark=False)
    for refused in (("--keep", "none"), ("--q-bins", 9), ("--integrate", "--q-min", 50)):
        assert hall.cli("run", "start", *refused).code == 2
    run = science.record(hall, 1, "--integrate", *BINS)
    expected = modelled(np.where(photons < 0, np.nan, photons)[None], np.linspace(0.1, 3, 51))
    curves = result(science.fetch(hall, run, tmp_path / "run"), "frames.iq")
    np.testing.assert_allclose(curves[0], expected, rtol=1e-5)
