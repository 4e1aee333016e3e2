"""`--keep spots` decides as a NumPy model does, and its files say why."""

import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import h5py
import karabo_bridge
import numpy as np
import pytest
import reference
import science
from device_halls import trainline
from measured import MEASURED, needs_measured
from science import ADU_PER_PHOTON, result, stored

from trainline_check.judge import spots as model
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

REASONS = np.array(
    [
        "unknown",
        "blank",
        "hit",
        "audit",
        "module missing",
        "no constants",
        "crowded",
        "tuning in doubt",
        "bad readout",
        "shed",
    ]
)
JUNGFRAU = {"gain_stages": "jungfrau", "name": "HLS_DET_AGIPD1M-1"}
LINK_TO_RAW = 2.2 / 3.69  # A link of 2.2 Gbit/s, and the raw frames of an AGIPD module.
GEOMETRY = "[geometry]\ndistance_mm = 120\nwavelength_angstrom = 1.3\n"


def crystals(burst_in_s):
    """The scene, with a seed that brings its burst of hits at about that time."""
    return {"scene": "crystals", "seed": 20 - int(time.time() + burst_in_s) // 3 % 20}


def calibrated(hall, trains=16):
    return reference.calibrate(science.true_frames(hall, science.record(hall, trains, "--dark")))


def noted(data, module, key):
    return data.auxiliary[f"KEEP/HLS_DET_AGIPD1M-1/DET/{module}CH0:xtdf", key].ndarray()


def settings_at(run, train):
    *_, it = (tuning for tuning in run["tunings"] if tuning["from_train"] <= train)
    return model.Settings(
        it["min_spots"], it["spot_pixels"], it["spot_sigma"], it["spot_dispersion"]
    )


def modelled_spots(raw, constants, settings):
    """Of one train, by module and frame."""
    adu, saturated = reference.correct(raw, constants, common_mode=True)
    counts = np.minimum(reference.photons(adu, ADU_PER_PHOTON, saturated), 65534)
    return [
        [model.find_spots(*frame, settings) for frame in zip(*module, strict=True)]
        for module in zip(counts, ~np.isnan(adu), strict=True)
    ]


def check_decisions(hall, run, data, constants, modules=None, mapper=map):
    """Compares all that the files say with the model. Returns the reasons, as (trains, frames)."""
    shape = hall.spec.shape
    modules = modules or range(shape.modules)
    reasons, counts, lists = [], [], {module: [] for module in modules}
    for first in range(run["first_train"], run["last_train"] + 1, 16):
        trains = range(first, min(first + 16, run["last_train"] + 1))
        raw = science.true_frames(hall, run | {"first_train": first, "last_train": trains[-1]})
        settings = [settings_at(run, train) for train in trains]
        found = mapper(modelled_spots, raw, [constants] * len(raw), settings)
        for train, spots, tuning in zip(trains, found, settings, strict=True):
            for at in range(shape.frames):
                seen = [spots[module][at] for module in modules]
                audited = model.is_audited(train, at, run["also_keep"])
                reasons.append(model.decide(seen, len(seen) < shape.modules, audited, tuning))
                counts.append(sum(len(it.spots) for it in seen))
                for module in modules:
                    lists[module] += [
                        [train, at, *spot] for spot in np.float32(spots[module][at].spots).tolist()
                    ]
    reasons = np.array(reasons).reshape(-1, shape.frames)
    for module in modules:
        assert np.array_equal(REASONS[noted(data, module, "frames.reason")], reasons.ravel())
        assert np.array_equal(noted(data, module, "frames.kept"), reasons.ravel() != "blank")
        assert np.array_equal(noted(data, module, "frames.spots"), counts)
        keys = ("trainId", "pulseId", "row", "col", "photons", "pixels")
        listed = np.column_stack([noted(data, module, f"spots.{key}") for key in keys])
        np.testing.assert_allclose(listed, lists[module], rtol=0, atol=0.01)
        kept = np.concatenate(stored(data, module, "pulseId"))
        assert np.array_equal(kept, np.nonzero(reasons != "blank")[1])
    return reasons


def true_hits(hall, run):
    count = run["last_train"] - run["first_train"] + 1
    lines = hall.cli("frames", "--first-train", run["first_train"], "--trains", count).lines()
    return np.array([np.isin(range(hall.spec.shape.frames), line["hits"]) for line in lines])


def sent_by_front_ends(hall):
    nodes = hall.cli.status()
    return sum(nodes[node]["sent_bytes"] for node in hall.spec.nodes("frontend"))


def record_through_deaths_and_tunings(hall, seconds, *options):
    """The run lasts so long, and also until the last tuning holds."""
    recording = hall.record("--keep", "spots", *options)
    for step, tuning in enumerate([("--spots", 12), ("--spot-sigma", 3.5, "--spot-dispersion", 7)]):
        recording.await_trigger(recording.first + 5 + 20 * step, plus_s=0.01)
        faults.kill(hall, victim := faults.working_builder(hall))
        tuned_from = hall.cli("tune", *tuning).ok().one()["from_train"]
        hall.revive(victim)
    recording.await_trigger(last := max(recording.first + 10 * seconds - 1, tuned_from), plus_s=0.1)
    hall.cli("run", "stop").ok()
    run = recording.history.started | recording.wait()
    assert run["last_train"] >= last and len(run["tunings"]) == 3
    assert run["complete"] == run["last_train"] - run["first_train"] + 1
    return run


def test_decisions_equal_the_models_while_builders_die_and_settings_change(rig, tmp_path):
    hall = science.start(rig, detector_keys=crystals(10))
    constants = calibrated(hall)
    before = sent_by_front_ends(hall)
    run = record_through_deaths_and_tunings(hall, 8)
    sent = (sent_by_front_ends(hall) - before) / (run["complete"] * hall.spec.shape.train_bytes)
    data = science.fetch(hall, run, tmp_path / "run")
    reasons = check_decisions(hall, run, data, constants)
    assert run["also_keep"] == 1 and set(reasons.ravel()) == {"blank", "hit", "audit"}
    assert np.array_equal(reasons == "hit", true_hits(hall, run))
    assert sent < np.mean(reasons != "blank") + 0.1

    known = result(data, "known") == 1
    assert np.array_equal(REASONS[result(data, "frames.reason")][known], reasons[known])
    assert np.array_equal(result(data, "frames.hit")[known], reasons[known] == "hit")
    assert list(result(data, "minSpots")[[0, -1]]) == [16, 12]
    raw = science.true_frames(hall, run)[:, 2] - constants.offset[2]
    kept = np.concatenate(stored(data, 2, "data"))
    assert np.array_equal(kept.view("u2"), raw[reasons != "blank"])

    faults.kill(hall, "storage-1")
    hall.cli("fetch", run["run"], tmp_path / "rebuilt", "--as", "photons").ok()
    check_decisions(hall, run, data := science.RunDirectory(tmp_path / "rebuilt"), constants)
    audited = noted(data, 2, "frames.audited").reshape(reasons.shape) == 1
    assert np.array_equal(noted(data, 2, "audit.data"), (raw + constants.offset[2])[audited])


def test_viewers_are_shown_blanks_too(rig, tmp_path):
    hall = science.start(rig, detector_keys=crystals(40))
    constants = calibrated(hall)
    hall.cli("tune", "--spots", 5000).ok()
    run = hall.cli("run", "start", "--keep", "spots", "--also-keep", 0).ok().one()

    def corrected(train, position):
        (raw,) = science.true_frames(hall, run | {"first_train": train, "last_train": train})
        adu, saturated = reference.correct(raw, constants, False)
        return np.where(saturated, np.nan, adu)[:, position] / ADU_PER_PHOTON

    def judged_train():
        """Now and then a crystal's spots lie too close together to be counted."""
        seen = hall.cli("live", "--image", tmp_path / "image.npy").ok().one()
        assert set(seen["reasons"]) <= {"blank", "crowded"}
        return "crowded" not in seen["reasons"] and seen

    wait_for("the run", lambda: hall.cli("live", "--trains", 1).one()["run"] == run["run"])
    seen = wait_for("a train with no crowded frame", judged_train)
    assert set(seen["reasons"]) == {"blank"}
    wanted = corrected(seen["train_id"], seen["position"])
    np.testing.assert_allclose(np.load(tmp_path / "image.npy"), wanted, rtol=1e-6)
    with (
        viewers.bridge(hall, "--frames", 7) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=20) as reader,
    ):
        data, meta = (it[viewers.BRIDGE_SOURCE] for it in reader.next())
    wanted = corrected(meta["timestamp.tid"], 7)
    np.testing.assert_allclose(data["image.data"][0], wanted, rtol=1e-6)


def test_salvage_without_a_catalog_gives_the_same_record(rig, tmp_path):
    hall = science.start(rig, dark=True, detector_keys=crystals(40), frames=16)
    options = ["--keep", "spots", "--also-keep", 20, "--processing", "photons"]
    run = science.record(hall, 2, *options, "--pulses", "100-128/4", "--cells", "3-10")
    fetched = science.fetch(hall, run, tmp_path / "run")
    hall.kill_everything()
    folders = [hall.folders[node] for node in hall.spec.nodes("storage")]
    for copy in [copy for folder in folders for copy in folder.glob("catalog*")]:
        copy.unlink()
    hall.cli("salvage", *folders, "--to", tmp_path / "saved").ok()
    salvaged = science.RunDirectory(tmp_path / "saved/r0002")
    assert len(noted(fetched, 0, "audit.data")) > 0
    for key in ("frames.pulseId", "frames.audited", "frames.reason", "audit.pulseId", "audit.data"):
        assert np.array_equal(noted(salvaged, 0, key), noted(fetched, 0, key)), key


def test_a_photons_run_keeps_each_bit_of_its_audit_and_lists_peaks_for_crystfel(rig, tmp_path):
    hall = science.start(rig, GEOMETRY, detector_keys=crystals(7), frames=32)
    constants = calibrated(hall)
    run = science.record(hall, 30, "--keep", "spots", "--also-keep", 10, "--processing", "photons")
    data = science.fetch(hall, run, tmp_path / "run")
    reasons = check_decisions(hall, run, data, constants)
    audited = noted(data, 1, "frames.audited").reshape(reasons.shape) == 1
    assert 0.09 < audited.mean() < 0.11
    assert np.array_equal(
        noted(data, 1, "audit.data"), science.true_frames(hall, run)[:, 1][audited]
    )

    geometry = (tmp_path / "run/r0002.geom").read_text()
    assert "peak_list = /entry/result_1\npeak_list_type = cxi\n" in geometry
    with h5py.File(tmp_path / "run/r0002.nxs") as master:
        peaks, images = master["entry/result_1"], master["entry/data/data"][:]
        counts = noted(data, 0, "frames.spots")[reasons.ravel() != "blank"]
        assert np.array_equal(peaks["nPeaks"], counts) and counts.max() >= 16
        listed = np.arange(peaks["peakXPosRaw"].shape[1]) < counts[:, None]
        rows, cols = (np.rint(peaks[f"peak{it}PosRaw"][:][listed]).astype(int) for it in "YX")
        assert np.mean(images[np.nonzero(listed)[0], rows, cols] > 5) > 0.97


def test_frames_that_cannot_be_judged_are_kept_and_marked(rig, tmp_path):
    hall = science.start(rig, detector_keys=crystals(7))
    constants = calibrated(hall)
    faults.kill(hall, "frontend-0")
    started, summary = hall.cli("run", "start", "--trains", 60, "--keep", "spots", "--wait").lines()
    data = science.fetch(hall, summary, tmp_path / "run")
    reasons = check_decisions(hall, started | summary, data, constants, modules=[1, 2, 3])
    assert set(reasons.ravel()) == {"hit", "module missing"}


def test_frames_without_a_background_are_kept_and_marked(rig, tmp_path):
    hall = science.start(rig, dark=True, bright=True)
    data = science.fetch(hall, science.record(hall, 3, "--keep", "spots"), tmp_path / "run")
    assert set(REASONS[noted(data, 0, "frames.reason")]) == {"crowded"}
    assert [len(frames) for frames in stored(data, 0, "pulseId")] == [10] * 3


def test_a_run_that_keeps_hits_can_keep_a_share_too(rig, tmp_path):
    hall = science.start(rig, dark=True)
    started = trainline.connect(hall.cli.config).start_run(20, keep="hits", also_keep=25)
    run = hall.cli("run", "wait", started.number).one()
    data = science.fetch(hall, run, tmp_path / "run")
    hits, audited = result(data, "frames.hit").ravel(), noted(data, 3, "frames.audited")
    assert 45 <= audited.sum() <= 55
    assert np.array_equal(noted(data, 3, "frames.kept"), hits | audited)


def test_spots_are_counted_between_runs_and_bad_settings_are_refused(rig):
    hall = science.start(rig, detector_keys=crystals(7))
    assert hall.cli("run", "start", "--keep", "spots").code == 3
    hall.take_dark()
    for line in hall.cli("live", "--trains", 20).lines():
        train = dict.fromkeys(["first_train", "last_train"], line["train_id"])
        assert np.array_equal(np.array(line["spots"]) >= 16, true_hits(hall, train)[0])
    for share in (-1, 101, "nan", 1e-9):
        assert hall.cli("run", "start", "--keep", "spots", "--also-keep", share).code == 2
    assert hall.cli("run", "start", "--also-keep", 1).code == 2
    for option in ("--spots", "--spot-pixels", "--spot-sigma", "--spot-dispersion"):
        for value in (0, -1, 10**6, "nan"):
            assert hall.cli("tune", option, value).code == 2


@pytest.mark.hall_only
@pytest.mark.parametrize(("processing", "shrinks"), [("offset", 10), ("photons", 20)])
def test_links_that_cannot_carry_the_blanks_lose_no_train(
    rig, tmp_path, record_property, processing, shrinks
):
    spec = rig.spec(
        synthetic=True, rows=32, cols=32, detector_keys=crystals(35), fixed_buffer=False
    )
    nodes = spec.nodes("frontend", "builder", "storage")
    hall = rig.start(spec, dark=False, apart=nodes)
    constants = calibrated(hall, 32)
    quarter = spec.shape.train_bytes * spec.rate_hz / 4 / spec.storage
    link = spec.shape.train_bytes * spec.rate_hz / spec.shape.modules * LINK_TO_RAW
    for node in nodes:
        speed = min(quarter, link) if node.startswith("storage") else link
        rig.stack.enter_context(rig.network.capped(node, speed))
    before = sent_by_front_ends(hall)
    run = record_through_deaths_and_tunings(hall, 60, "--processing", processing)
    sent = (sent_by_front_ends(hall) - before) / (run["complete"] * spec.shape.train_bytes)
    files = hall.cli.config.parent.glob(f"data/storage-*/runs/r{run['run']:04}/**/*")
    share = sum(file.stat().st_size for file in files) / (run["complete"] * spec.shape.train_bytes)
    data = science.fetch(hall, run, tmp_path / "run")
    hall.cli("down").ok()
    with ProcessPoolExecutor(4, get_context("fork")) as pool:
        reasons = check_decisions(hall, run, data, constants, mapper=pool.map)
    hits = true_hits(hall, run)
    kept = np.mean(reasons[hits] == "hit")
    record_property("spots", f"{hits.mean():.2%} hits, {kept:.2%} kept")
    record_property("bytes", f"{sent:.2%} sent, {share:.2%} stored")
    assert kept >= 0.99 and 0 < share < 1 / shrinks and sent < 0.1


def judged_by_a_hall(rig, tmp_path, frames, constants, **detector):
    """The run of one train, given as uint16 (frames, modules, rows, cols)."""
    for module in range(frames.shape[1]):
        with h5py.File(tmp_path / f"module{module}.h5", "w") as file:
            file["data"] = frames[:, module]
    with h5py.File(tmp_path / "constants.h5", "w") as file:
        file.update(constants)
    sizes = dict(zip(("frames", "modules", "rows", "cols"), frames.shape, strict=True))
    replay = f"{tmp_path}/module{{module}}.h5"
    spec = rig.spec(
        replay_file=replay, rate_hz=0.5, buffer_s=8, builders=2, detector_keys=detector, **sizes
    )
    hall = rig.start(spec, dark=False)
    hall.cli("constants", "import", tmp_path / "constants.h5").ok()
    hall.state_thresholds()
    return science.fetch(hall, science.record(hall, 1, "--keep", "spots"), tmp_path / "run")


def test_a_bad_readout_is_kept_and_broad_spots_are_a_hit(rig, tmp_path):
    rows, cols = np.ogrid[:512, :512]
    broad = 6000 * np.exp(-((rows % 100 - 50) ** 2 + (cols % 100 - 50) ** 2) / 50)
    dice = np.random.default_rng(1)
    photons = dice.poisson([1 + broad, *[1 + 0 * broad] * 3])
    words = np.where(photons < 20, 3000 + 400 * photons, 0xC000 + 15000 - photons).astype("u2")
    words[1, 64:], words[2] = 0xFFFF, 0
    ones = np.ones((1, 3, 512, 512), "f4")
    by_stage = {"pedestal": [3000, 15000, 15000], "gain": [400, -14, -1]}
    constants = {name: ones * np.reshape(it, (3, 1, 1)) for name, it in by_stage.items()}
    data = judged_by_a_hall(rig, tmp_path, words[:, None], constants, **JUNGFRAU)
    last = "audit" if noted(data, 0, "frames.audited")[3] else "blank"
    assert list(REASONS[noted(data, 0, "frames.reason")]) == ["hit", *["bad readout"] * 2, last]


def test_close_spots_are_counted_and_too_few_of_them_do_not_prove_a_blank(rig, tmp_path):
    rows, cols = np.ogrid[:256, :256]
    peaks = 50 * np.exp(-((rows % 7 - 3) ** 2 + (cols % 7 - 3) ** 2) / 1.28)
    light = [3 + peaks * (np.maximum(rows, cols) < 7 * side) for side in (7, 3)]
    counts, good = np.random.default_rng(1).poisson(light), np.ones((256, 256), bool)
    frames = (1000 + 4 * counts[:, None]).astype("u2")
    data = judged_by_a_hall(rig, tmp_path, frames, flat_constants(1000, 4, ~good))
    assert list(REASONS[noted(data, 0, "frames.reason")]) == ["hit", "crowded"]
    assert list(noted(data, 0, "frames.spots")) == [49, 9]
    wanted = np.concatenate([model.find_spots(it, good, model.Settings()).spots for it in counts])
    np.testing.assert_allclose(noted(data, 0, "spots.photons"), wanted[:, 2], atol=0.01)


def share_found(data, frame, wanted):
    """Of spots that are given as DIALS's rows and columns in module 0."""
    own = noted(data, 0, "spots.pulseId") == frame
    found = np.column_stack([noted(data, 0, f"spots.{it}")[own] + 0.5 for it in ("row", "col")])
    return np.mean([np.hypot(*(found - spot).T).min() < 2 for spot in wanted])


def flat_constants(pedestal, gain, mask):
    ones = np.ones((1, 1, *mask.shape), "f4")
    return {"pedestal": pedestal * ones, "gain": gain * ones, "mask": mask[None].astype("u1")}


@needs_measured
def test_jungfrau_frames_have_about_as_many_spots_as_dials_finds(rig, tmp_path):
    with h5py.File(MEASURED / "jungfrau.h5") as file:
        raw, constants = file["raw"][:], {it: file[it][:][None] for it in ("pedestal", "gain")}
    data = judged_by_a_hall(rig, tmp_path, raw[:, None], constants, **JUNGFRAU)
    np.testing.assert_allclose(noted(data, 0, "frames.spots"), [154, 159, 165, 162], rtol=0.1)


@needs_measured
def test_pilatus_frames_get_the_verdicts_of_dials(rig, tmp_path):
    images, wanted = [], []
    for name in ("01", "15", "thin_14_x0.1", "16", "17"):
        with h5py.File(MEASURED / f"diffraction/thaumatin_{name}.h5") as file:
            images.append(file["data"][:])
            wanted.append(file["spots"][:])
    images.append(images[-2] + images[-1])
    frames = np.clip(np.array(images) + 1000, 0, 65535).astype("u2")[:, None]
    data = judged_by_a_hall(rig, tmp_path, frames, flat_constants(1000, 1, images[0] < 0))
    assert list(REASONS[noted(data, 0, "frames.reason")]) == ["hit"] * 3 + [
        "audit" if it else "blank" for it in noted(data, 0, "frames.audited")[3:]
    ]
    assert all(share_found(data, at, wanted[at][:, :2]) > 0.98 for at in range(3))


@needs_measured
def test_the_strong_spots_of_cspad_frames_are_found(rig, tmp_path):
    with h5py.File(MEASURED / "diffraction/cspad.h5") as file:
        panels, spots = file["data"][:], [file[f"spots/{at}"][:] for at in range(2)]

    def tiled(values):
        """Eight by eight panels, each in a square of 200 pixels."""
        padded = np.pad(values, ((0, 0), (0, 0), (0, 15), (0, 6)))
        return padded.reshape(-1, 8, 8, 200, 200).swapaxes(2, 3).reshape(-1, 1, 1600, 1600)

    constants = flat_constants(6000, 10, tiled(np.ones_like(panels))[0, 0] == 0)
    data = judged_by_a_hall(rig, tmp_path, (tiled(panels) + 6000).astype("u2"), constants)
    for at, strong in enumerate([193, 130]):
        panel, row, col, _ = spots[at][np.argsort(-spots[at][:, 3])[:strong]].T
        wanted = np.column_stack([panel // 8 * 200 + row, panel % 8 * 200 + col])
        assert share_found(data, at, wanted) > 0.9
