"""A JUNGFRAU's photons are right from the files that PSI delivers, or the run is refused."""

import gain_stages as stages
import h5py
import numpy as np
import pytest
import science
from device_halls import trainline
from gain_stages import JUNGFRAU_BITS, UNKNOWN, write
from halls import await_fresh_trains
from science import result, stored

KEV_ANGSTROM = 12.398419843
# In ADU a keV: the three stages, and then those of high gain.
GAINS = np.array([41, -1.439, -0.1145, 100, -1.5, -0.118])
PEDESTALS = np.array([3000, 14500, 15000, 3400, 14400, 14900])
SATURATED, INVALID = 0xC000, [0xFFFF, 0x4000, 0x8123]


def geometry(wavelength):
    return f"[geometry]\ndistance_mm = 100\nwavelength_angstrom = {wavelength}\n"


def set_wavelength(hall, old, new):
    config = hall.cli.config
    config.write_text(config.read_text().replace(f"angstrom = {old}", f"angstrom = {new}"))


class Modules:
    """Constants as PSI lays them out: (6, modules x rows, cols)."""

    def __init__(self, modules, rows, cols, spread=0.05):
        self.random = np.random.default_rng(5)
        self.modules, self.size = modules, (modules * rows, cols)
        noise = self.random.uniform(-1, 1, (2, 6, *self.size))
        self.gains = GAINS[:, None, None] * (1 + spread * noise[0])
        self.pedestals = np.rint(PEDESTALS[:, None, None] + 200 * noise[1])

    def _of(self, stage, high):
        planes = (stage + 3 * high)[None]
        return (np.take_along_axis(it, planes, 0)[0] for it in (self.pedestals, self.gains))

    def frame(self, kev, stage=None, high=False):
        kev = np.broadcast_to(kev, self.size)
        stage = np.digitize(kev, [110, 8000]) if stage is None else np.full(self.size, stage)
        pedestal, gain = self._of(stage, high)
        return np.rint(pedestal + kev * gain).astype("u2") | JUNGFRAU_BITS[stage]

    def scene(self, high=False):
        return self.frame(np.exp(self.random.uniform(0, 11.6, self.size)), high=high)

    def photons(self, raw, wavelength, high=False):
        pedestal, gain = self._of(np.array([0, 1, 0, 2])[raw >> 14], high)
        photons = ((raw & 0x3FFF) - pedestal) / gain * wavelength / KEV_ANGSTROM
        return np.where(np.isin(raw, [SATURATED, *INVALID, *[0x3FFF] * high]), np.nan, photons)

    def by_module(self, *frames):
        """(modules, frames, rows, cols)"""
        return np.stack([np.split(frame, self.modules) for frame in frames], axis=1)


def read(hall, run, folder, calibrated=True):
    """The first frame, with the modules one under the other."""
    hall.cli("fetch", run["run"], folder).ok()
    frames = trainline.open_run(folder).frames(run["first_train"], calibrated=calibrated)
    return np.concatenate(frames[0])


def assert_counts(counts, photons):
    known = ~np.isnan(photons)
    assert np.array_equal(counts == UNKNOWN, ~known)
    assert np.abs(counts - photons.clip(0))[known].max() < 0.51


def refusal(hall, *words):
    answer = hall.cli(*words)
    assert answer.code in (2, 3), answer
    return answer.err


def refused_photons(hall):
    return refusal(hall, "run", "start", "--trains", 1, "--processing", "photons")


def parts(hall, kind):
    shown = hall.cli("constants", "show").one()["parts"]
    return [part for part in shown if part["kind"] == kind]


class Emulated:
    """A hall whose detector can be given other frames and modes."""

    def __init__(self, rig, frames, toml):
        self.rig, self.process = rig, None
        keys = {"source": "udp", "udp_port": rig.base_port}
        self.hall = stages.start(rig, "jungfrau", frames, frames.shape[1], toml, **keys)

    def play(self, frames, *options):
        if self.process:
            self.process.kill()
            self.process.wait()
        for module, images in enumerate(frames):
            write(self.rig.folder / f"staged{module}.h5", data=images)
        self.process = self.rig.emulate(self.hall, *options)
        await_fresh_trains(self.hall, 0)


def test_psis_files_give_the_photons_of_any_wavelength(rig, tmp_path):
    detector = Modules(2, 64, 64)
    raw = detector.scene()
    raw[70, :5] = [SATURATED, SATURATED, *INVALID]
    mask = np.zeros(detector.size, "i8")
    mask[3, 4] = mask[100, 9] = 2
    hall = stages.start(rig, "jungfrau", detector.by_module(raw), 1, geometry(1.0))
    binaries = [tmp_path / f"gainMaps_M{module:03}.bin" for module in range(2)]
    for file, planes in zip(binaries, np.split(detector.gains, 2, axis=1), strict=True):
        planes.tofile(file)
    assert "2 of them are needed" in refusal(hall, "constants", "import", binaries[0])
    hall.cli("constants", "import", *binaries).ok()
    assert science.record(hall, 1)["processing"] == "raw"
    assert "no pedestals of stages 0, 1, 2" in refused_photons(hall)
    pedestals = write(tmp_path / "res.h5", gains=detector.pedestals[:3], pixel_mask=mask)
    hall.cli("constants", "import", pedestals).ok()
    assert [(it["file"], it["mode"], it["unit"]) for it in parts(hall, "gains")] == [
        (file.name, mode, "ADU a keV") for file in binaries for mode in ("normal", "high")
    ]

    runs = {}
    for wavelength in (1.0, 2.0):
        set_wavelength(hall, 1.0, wavelength)
        expected = np.where(mask, np.nan, detector.photons(raw, wavelength))
        runs[wavelength] = science.record(hall, 1), expected
        run = science.record(hall, 1, "--processing", "photons")
        assert_counts(read(hall, run, tmp_path / f"counts{wavelength}", False), expected)
        assert (run["clipped"], run["invalid"], run["uncalibrated"]) == (5, 3, 0)
        assert [it[:19] for it in run["warnings"]] == ["2 values reached th", "3 values came from "]
    for wavelength, (run, expected) in runs.items():
        photons = read(hall, run, tmp_path / f"offset{wavelength}")
        np.testing.assert_allclose(photons, expected, atol=0.01, rtol=0)


def test_imports_at_the_same_time_all_take_effect(rig, tmp_path):
    detector = Modules(4, 64, 64)
    hall = stages.start(rig, "jungfrau", detector.by_module(detector.scene()), 1, geometry(1.0))
    names = [f"gainMaps_M{module}.bin" for module in range(4)]
    for name, planes in zip(names, np.split(detector.gains[:3], 4, axis=1), strict=True):
        planes.tofile(tmp_path / name)
    imports = [
        science.begin(rig, hall, "constants", "import", "--module", module, tmp_path / name)
        for module, name in enumerate(names)
    ]
    runs = [science.answer_of(it)["dark_run"] for it in imports]
    assert sorted(part["file"] or "nominal" for part in parts(hall, "gains")) == names
    assert [run["run"] for run in hall.cli("run", "list").lines()] == sorted(runs)


def test_darks_must_cover_every_stage_and_cell_and_each_part_is_renewed_alone(rig, tmp_path):
    detector = Modules(1, 64, 64, spread=0)
    detector.pedestals[0, 7, 7] = 9000  # The darks find it bad.
    raw = detector.scene()
    frames = detector.by_module(raw, raw)
    nominal = f"[processing]\nadu_per_photon = {41 * KEV_ANGSTROM / 2.0}\n"
    emulated = Emulated(rig, frames, geometry(2.0) + nominal)
    hall = emulated.hall

    def take_dark(stage, *options):
        dark = detector.frame(0, stage)
        emulated.play(detector.by_module(dark, dark), *options)
        return science.record(hall, 8, "--dark")

    def check(name, *masked):
        expected = detector.photons(raw, 2.0)
        for pixel in masked:
            expected[pixel] = np.nan
        run = science.record(hall, 1, "--processing", "photons")
        assert_counts(read(hall, run, tmp_path / name, False), expected)

    third = take_dark(2, "--gain-mode", "forceswitchg2")
    assert third["constants"]["weaknesses"] == [] and "gain stage 0" in third["warnings"][0]
    first = take_dark(0)
    emulated.play(frames)
    assert "no pedestals of stage 1 in cells 0-1" in refused_photons(hall)
    run = science.record(hall, 1)
    assert run["uncalibrated"] == run["clipped"] > 0
    assert "no constants" in run["warnings"][0] and "ceiling" not in str(run["warnings"])
    assert "fixed gain" in take_dark(1, "--gain-mode", "fixg1")["constants"]["why_unused"]
    assert "fixg1" in refused_photons(hall)
    second = take_dark(1, "--gain-mode", "forceswitchg1")
    assert [(it["stage"], it["cells"], it["run"]) for it in parts(hall, "pedestals")] == [
        (stage, [0, 1], run["run"]) for stage, run in enumerate([first, second, third])
    ]

    emulated.play(frames, "--first-cell", 12)
    assert "no pedestals of stages 0, 1, 2 in cells 12-13" in refused_photons(hall)
    hall.state_thresholds()
    run = science.record(hall, 1, "--keep", "hits")
    data = science.fetch(hall, run, tmp_path / "other_cells")
    assert list(result(data, "hits")) == [0] and len(stored(data, 0, "data")[0]) == 2
    assert np.isnan(read(hall, run, tmp_path / "other_cells")).all()

    emulated.play(frames)
    check("nominal", (7, 7))
    masks = np.zeros((2, 64, 64), bool)
    masks[0, 1, 1] = masks[1, 2, 2] = True
    hall.cli("constants", "import", write(tmp_path / "m.h5", pixel_mask=masks[0])).ok()
    detector.gains *= 1.1
    hall.cli("constants", "import", write(tmp_path / "g.h5", gains=detector.gains[:4])).ok()
    check("gains", (7, 7), (1, 1))
    hall.cli("constants", "import", write(tmp_path / "m.h5", pixel_mask=masks[1])).ok()
    detector.pedestals[1] += 100
    pedestal = np.where(np.arange(3)[:, None, None] == 1, detector.pedestals[:3], np.nan)
    hall.cli("constants", "import", write(tmp_path / "p.h5", pedestal=pedestal[None])).ok()
    check("mask_and_pedestals", (7, 7), (2, 2))


def test_high_gain_has_constants_of_its_own(rig, tmp_path):
    detector = Modules(1, 64, 64)
    raw = detector.scene(high=True)
    emulated = Emulated(rig, detector.by_module(raw), geometry(1.0))
    hall = emulated.hall
    gains = write(tmp_path / "gains.h5", gains=detector.gains)
    normal = write(tmp_path / "normal.h5", gains=detector.pedestals[:3])
    hall.cli("constants", "import", gains, normal).ok()
    emulated.play(detector.by_module(raw), "--high-gain")
    assert "in high gain, and for that it has no pedestals" in refused_photons(hall)
    assert np.isnan(read(hall, science.record(hall, 1), tmp_path / "unknown")).all()

    darks = [detector.frame(0, stage, high=True) for stage in range(3)]
    emulated.play(detector.by_module(*darks), "--high-gain")
    science.record(hall, 9, "--dark")
    for high in (True, False):
        raw = detector.scene(high)
        raw[9, 9] = 0x3FFF
        emulated.play(detector.by_module(raw), *["--high-gain"] * high)
        expected, folder = detector.photons(raw, 1.0, high), tmp_path / f"offset{high}"
        run = science.record(hall, 1)
        np.testing.assert_allclose(read(hall, run, folder), expected, atol=0.01, rtol=0)
        np.testing.assert_allclose(stages.live_frames(hall)[0, 0], expected, atol=0.01, rtol=0)
        assert list(stored(science.RunDirectory(folder), 0, "gainMode")[0]) == [high]
        run = science.record(hall, 1, "--processing", "photons")
        assert_counts(read(hall, run, tmp_path / f"counts{high}", False), expected)


def test_three_planes_and_a_blank_one_can_be_imported_for_high_gain(rig, tmp_path):
    detector = Modules(1, 16, 16)
    hall = stages.start(rig, "jungfrau", detector.by_module(detector.scene()), 1)
    planes = np.concatenate([detector.pedestals[3:], np.zeros((1, 16, 16))])
    hall.cli("constants", "import", "--high-gain", write(tmp_path / "high.h5", gains=planes)).ok()
    parts = hall.cli("constants", "show").one()["parts"]
    assert {it["mode"] for it in parts if it["kind"] == "pedestals"} == {"high"}


def test_constants_that_cannot_be_true_are_refused(rig, tmp_path):
    detector = Modules(1, 16, 16)
    hall = stages.start(rig, "jungfrau", detector.by_module(detector.scene()), 1)
    per_kev, pedestal = detector.gains[None, :3], detector.pedestals[None, :3]
    gain = 12.4 * per_kev
    with h5py.File(tmp_path / "unwritten.h5", "w") as file:
        file.create_dataset("gain", gain.shape, "f4")
    with h5py.File(tmp_path / "lzf.h5", "w") as file:
        file.create_dataset("gain", data=gain, compression="lzf")
    with h5py.File(tmp_path / "latest.h5", "w", libver="latest") as file:
        file.create_dataset("pedestal", data=pedestal, compression="gzip")
    (tmp_path / "short.bin").write_bytes(per_kev.tobytes()[:-8])
    causes = {
        "unwritten.h5": "never written",
        "lzf.h5": "(lzf)",
        "short.bin": "not 3, 4 or 6 planes",
    }
    for number, (cause, datasets) in enumerate(
        [
            ("looks like ADU a keV", {"pedestal": pedestal, "gain": per_kev}),
            ("geometry.wavelength_angstrom", {"gains": per_kev[0]}),
            ("--gain-unit photon", {"gains": gain[0]}),
            ("add --high-gain", {"gains": detector.gains[3:]}),
            ("magnitudes", {"gain": np.abs(gain)}),
            ("magnitudes", {"gains": np.abs(per_kev[0])}),
            ("swapped", {"pedestal": gain, "gain": pedestal}),
            ("should be near", {"gain": gain[:, [0, 2, 1]]}),
            ("never written", {"pedestal": pedestal * 0, "gain": gain}),
            ("14-bit", {"pedestal": gain}),
            ("/badPixelMask", {"gain": gain, "badPixelMask": np.zeros((16, 16))}),
            ("every pixel", {"mask": np.ones((1, 16, 16))}),
        ]
    ):
        causes[write(tmp_path / f"{number}.h5", **datasets).name] = cause
    for name, cause in causes.items():
        assert cause in refusal(hall, "constants", "import", tmp_path / name), name
    assert hall.cli("run", "list").lines() == []

    latest = hall.cli("constants", "import", tmp_path / "latest.h5")
    assert latest.code == 0 or 'without libver="latest"' in latest.err
    hall.cli("constants", "import", write(tmp_path / "p.h5", pedestal=pedestal)).ok()
    assert "processing.adu_per_photon" in refused_photons(hall)
    hall.cli.config.write_text(hall.cli.config.read_text() + "\n" + geometry(1.0))
    hall.cli("constants", "import", write(tmp_path / "g.h5", gain=gain)).ok()
    set_wavelength(hall, 1.0, 2.0)
    assert "a photon of 1 angstrom" in refused_photons(hall)
    in_kev = write(tmp_path / "g.h5", gain=per_kev)
    hall.cli("constants", "import", in_kev, "--gain-unit", "keV").ok()
    science.record(hall, 1, "--processing", "photons")


def test_jungfrau_utils_finds_the_same_photons(rig, tmp_path, record_property):
    """PSI's own program reads the same two files. It is in no registry, and CI does not have it."""
    theirs = pytest.importorskip("jungfrau_utils").JFDataHandler("JF03T01V02")
    detector = Modules(1, 512, 1024)
    detector.pedestals += detector.random.uniform(0, 1, detector.pedestals.shape)
    mask = (detector.random.random(detector.size) < 0.001).astype("i8")
    emulated = Emulated(rig, detector.by_module(detector.scene()), geometry(1.0))
    hall, wavelength = emulated.hall, 1.0
    theirs.gain_file = str(write(tmp_path / "gains.h5", gains=detector.gains))
    hall.cli("constants", "import", theirs.gain_file).ok()
    for high in (False, True):
        planes = detector.pedestals[3 * high :][:3]
        file = write(tmp_path / f"pedestal{high}.res.h5", gains=planes, pixel_mask=mask)
        hall.cli("constants", "import", file, *["--high-gain"] * high).ok()
        theirs.pedestal_file, theirs.highgain = str(file), high
        raw = detector.scene(high)
        emulated.play(detector.by_module(raw), *["--high-gain"] * high)
        kev = theirs.process(raw, gap_pixels=False, geometry=False)
        good = theirs.get_pixel_mask(gap_pixels=False, geometry=False)
        for new in (1.0, 2.0):
            set_wavelength(hall, wavelength, wavelength := new)
            expected = np.where(good, kev.astype(float) / (KEV_ANGSTROM / new), np.nan)
            ours = read(hall, science.record(hall, 1), tmp_path / f"offset{high}{new}")
            np.testing.assert_allclose(ours, expected, atol=0.01, rtol=0)
            worst = [np.nanmax(abs(ours - expected)[raw >> 14 == bits]) for bits in (0, 1, 3)]
            record_property(f"worst by stage, high gain {high}, {new} A", str(np.array(worst)))
            run = science.record(hall, 1, "--processing", "photons")
            assert_counts(read(hall, run, tmp_path / f"counts{high}{new}", False), expected)
