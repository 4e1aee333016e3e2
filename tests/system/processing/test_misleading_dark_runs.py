"""A dark run renews only what it has really measured, and a deletion changes nothing else."""

import gain_stages as stages
import numpy as np
import pytest
import science
from device_halls import trainline
from udp_scenes import HIGH_GAIN, SIDE, STAGE_BITS, Scenes, level, planes

SETTINGS = "[processing]\ncommon_mode = false\nadu_per_photon = {}\n"


def frames(count, adu, stage=0, noise=10):
    values = np.random.default_rng(1).normal(adu, noise, (count, SIDE, SIDE))
    return np.rint(values).astype("u2") | STAGE_BITS[stage]


class Replayed:
    def __init__(self, rig, kind, first, adu_per_photon=500):
        self.rig = rig
        self.hall = stages.start(rig, kind, first[None], 1, SETTINGS.format(adu_per_photon))

    def dark(self, *parts, options=()):
        shown = np.concatenate(parts)
        stages.replay(self.rig, self.hall, shown[None])
        return science.record(self.hall, len(shown), "--dark", *options)

    def in_use(self):
        return self.hall.cli("constants", "show").one()["dark_run"]

    def count(self, frame):
        stages.replay(self.rig, self.hall, frame[None])
        run = trainline.connect(self.hall.cli.config).start_run(1, processing="photons").wait()
        fetched = trainline.open_run(run.fetch(self.rig.folder / f"run{run.number}"))
        return np.median(fetched.frames(run.first_train))


def test_stray_frames_of_another_stage_renew_nothing(rig):
    detector = Replayed(rig, "jungfrau", frames(1, 3000))
    detector.dark(frames(10, 3000), frames(10, 14000, 1), frames(10, 15000, 2))
    lit = frames(1, 14000 - 700 * 500 * 1.439 / 41, 1, noise=1)
    detector.dark(frames(15, 3000), lit)
    assert abs(detector.count(lit) - 700) < 2
    detector.dark(frames(1, 3000), frames(15, 14000, 1))
    assert detector.dark(frames(16, 3000))["run"] == detector.in_use()


def test_a_dark_run_of_one_stage_keeps_imported_thresholds(rig, tmp_path):
    def agipd(count, adc, signal):
        return np.stack([frames(count, adc, noise=1), frames(count, signal)], 1)

    detector = Replayed(rig, "agipd", agipd(1, 5000, 5000), adu_per_photon=70)
    for stage in range(3):
        detector.dark(agipd(10, 5000, 5000 + 1000 * stage), options=("--gain-stage", stage))
    file = stages.write(
        tmp_path / "c.h5", pedestal=planes(5000, 5000, 5000), threshold=planes(6000, 8000)
    )
    detector.hall.cli("constants", "import", file).ok()
    assert detector.dark(agipd(10, 5000, 5000))["run"] == detector.in_use()
    assert abs(detector.count(agipd(1, 5200, 7000)) - 100) < 2


def test_a_lit_dark_run_is_not_used_after_one_in_the_other_mode(rig):
    detector = Scenes(rig, level(3000), toml=SETTINGS.format(500))
    for flags in (0, HIGH_GAIN, HIGH_GAIN):
        assert detector.dark(level(3000, flags=flags))["constants"]["in_use"]
    assert not detector.dark(level(3000, noise=160))["constants"]["in_use"]


def test_deleting_a_dark_run_that_is_not_in_use_leaves_the_constants_alone(rig):
    detector = Replayed(rig, "none", frames(1, 5000))
    detector.dark(frames(10, 5000, noise=3))
    detector.dark(frames(10, 5330))
    detector.hall.cli("constants", "use", 2).ok()
    detector.dark(frames(10, 5330))
    detector.hall.cli("run", "delete", 2, "--yes").ok()
    assert detector.in_use() == 3
    assert detector.dark(frames(10, 5330))["run"] == detector.in_use()


@pytest.mark.parametrize("kind", ["none", "jungfrau"])
def test_light_in_one_cell_of_many_shows_beside_a_cell_that_is_always_noisy(rig, kind):
    def trains(lit_noise):
        noise = np.full((8, 64, 1, 1), 10)
        noise[:, 0], noise[:, 5] = 80, lit_noise
        return frames(8 * 64, 3000, noise=noise.reshape(-1, 1, 1))[None]

    hall = stages.start(rig, kind, trains(10), 64, SETTINGS.format(500))

    def dark(lit_noise):
        stages.replay(rig, hall, trains(lit_noise))
        return science.record(hall, 8, "--dark")["constants"]

    science.record(hall, 4, "--dark")  # Too short to show the noise of single cells.
    assert dark(10)["in_use"] and dark(12)["in_use"]
    assert "module 0 in cell 5" in dark(60)["why_unused"]
