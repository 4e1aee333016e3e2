"""A reader gives every saved train, or says what it lacks."""

import signal
import time
import warnings
from contextlib import suppress

import archives
import pytest
import science
from catalog.small_halls import happens
from device_halls import trainline
from membership.test_maintenance import await_trains

from reading.test_true_reading import SMALL
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for

FEW = SMALL | {"builders": 1, "storage": 2}


def test_a_changed_digit_in_a_manifest_hides_no_train_silently(rig, tmp_path):
    hall, folder = science.start(rig, trains_per_file=3, **FEW), tmp_path / "out"
    hall.cli("fetch", science.record(hall, 6)["run"], folder).ok()
    lines = archives.manifest_of(folder)
    [it for it in lines if "frames" in it.values()][-1]["sequence"] ^= 1
    archives.write_manifest(folder, lines)
    with warnings.catch_warnings(record=True) as said, suppress(trainline.Failed):
        warnings.simplefilter("ignore")
        warnings.simplefilter("always", UserWarning)
        assert len(trainline.open_run(folder).trains) == 6 or said


def test_no_changed_bit_of_a_manifest_changes_what_is_read(rig, tmp_path):
    hall, folder = science.start(rig, trains_per_file=3, **FEW), tmp_path / "out"
    hall.cli("fetch", science.record(hall, 6)["run"], folder).ok()
    hall.cli("down").ok()
    manifest, sound = folder / "manifest.jsonl", archives.manifest_of(folder)
    text, trains = manifest.read_bytes(), list(trainline.open_run(folder).trains)
    for at in range(len(text) - 1):
        manifest.write_bytes(text[:at] + bytes([text[at] ^ 1]) + text[at + 1 :])
        with suppress(trainline.Failed):
            assert list(trainline.open_run(folder).trains) == trains
            # Only the name of a checksum's key can change unnoticed.
            lines = zip(sound, archives.manifest_of(folder), strict=True)
            assert all(before.items() <= now.items() for before, now in lines), at


def test_a_fetch_from_python_warns_that_the_run_is_still_recording(rig, tmp_path):
    hall = science.start(rig, **FEW)
    await_trains(run := hall.record())
    with pytest.warns(UserWarning, match="still recording"):
        trainline.connect(hall.cli.config).run(run.run).fetch(tmp_path / "out")


def test_a_followed_folder_goes_on_after_a_stall_of_storage(rig, tmp_path):
    hall, folder = science.start(rig, trains_per_file=4096, **FEW), tmp_path / "out"
    run = hall.record()
    follower = science.begin(rig, hall, "fetch", run.run, folder, "--follow")
    wait_for("short files", lambda: paths_in(folder, archives.FRAMES))
    follower.send_signal(signal.SIGSTOP)  # So that it has trains to read in the stall.
    await_trains(run, 30)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        follower.send_signal(signal.SIGCONT)
        time.sleep(20)
    later = run.first + round((time.time() - run.trigger_of(run.first)) * hall.spec.rate_hz)
    wait_for("later trains", lambda: later in run.history.heard())
    assert happens(lambda: later in trainline.open_run(folder, partial=True).trains, 15)


def test_a_followed_fetch_outlasts_two_outages_that_hide_different_modules(rig, tmp_path):
    sizes = SMALL | {"builders": 1, "storage": 4, "modules": 4}
    hall, folder = science.start(rig, trains_per_file=4096, **sizes), tmp_path / "out"
    run = hall.record()
    follower = science.begin(rig, hall, "fetch", run.run, folder, "--follow")
    wait_for("short files", lambda: paths_in(folder, archives.FRAMES))
    follower.send_signal(signal.SIGSTOP)
    await_trains(run, 30)
    faults.kill(hall, "storage-2", "storage-3")
    time.sleep(5)
    follower.send_signal(signal.SIGCONT)
    time.sleep(18)  # It gives a batch up after 12 s.
    follower.send_signal(signal.SIGSTOP)
    faults.kill(hall, "storage-0", "storage-1")
    hall.launch("storage-2", "storage-3")
    time.sleep(3)
    follower.send_signal(signal.SIGCONT)
    time.sleep(25)
    hall.revive("storage-0", "storage-1")
    wait_for("the stop", lambda: hall.cli("run", "stop").code == 0)
    assert follower.wait(120) == 0
    hall.cli("verify", folder).ok()
    assert not (folder / "changed").exists()
