"""Which constants a run gets: one version of them, from a dark run that is fit for use."""

from dataclasses import replace

import h5py
import numpy as np
import science
from exposures import Exposures
from science import result, stored

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until


def dark_run_in_use(hall):
    """By all accounts: the hall's, a new run's, and that of the builders' results."""
    shown = hall.cli("constants", "show").one()["dark_run"]
    assert science.record(hall, 1)["dark_run"] == shown
    assert hall.cli("live", "--trains", 1).one()["dark_run"] == shown
    return shown


def warnings_of(run):
    return " ".join(run["warnings"])


def write_gains(path, value):
    with h5py.File(path, "w") as file:
        file["gain"] = np.full((4, 96, 80), value, np.float32)


def gains_of_a_new_run(hall, folder):
    run = science.record(hall, 1)
    science.fetch(hall, run, folder)
    return list(science.constants_in(folder, "gain").max(axis=(1, 2))), run["constants"]


def test_all_modules_get_the_gains_that_the_file_has_now(rig, tmp_path):
    write_gains(tmp_path / "gain.h5", 1)
    hall = science.start(rig, f'[processing]\ngain_file = "{tmp_path}/gain.h5"', storage=3)
    first = science.record(hall, 8, "--dark")["constants"]

    write_gains(tmp_path / "gain.h5", 2)
    hall.cli("down", "storage-0", "storage-1").ok()
    hall.revive("storage-0", "storage-1")
    second = science.record(hall, 8, "--dark")["constants"]
    assert gains_of_a_new_run(hall, tmp_path / "doubled") == ([2] * 4, second)
    assert first["gain_crc32c"] != second["gain_crc32c"]

    (tmp_path / "gain.h5").unlink()
    unread = science.record(hall, 8, "--dark")
    assert "not used" in warnings_of(unread) and "no such file" in warnings_of(unread)
    assert hall.cli("constants", "use", unread["run"]).code == 2
    assert gains_of_a_new_run(hall, tmp_path / "still") == ([2] * 4, second)


def test_modules_never_get_their_gains_from_different_files(rig, tmp_path):
    def naming(file):
        return f'[processing]\ngain_file = "{tmp_path}/{file}"'

    write_gains(tmp_path / "old.h5", 1)
    write_gains(tmp_path / "new.h5", 2)
    hall = science.start(rig, naming("old.h5"))
    science.record(hall, 8, "--dark")
    replace(hall.spec, extra_toml=naming("new.h5")).write(hall.cli.config, rig.base_port)
    hall.cli("down", "storage-0", "storage-1").ok()
    hall.revive("storage-0", "storage-1")

    # Two nodes compute each module's constants, and the quicker one's count.
    dark = science.record(hall, 8, "--dark")
    gains, constants = gains_of_a_new_run(hall, tmp_path / "run")
    assert len(set(gains)) == 1
    if not dark["constants"]["in_use"]:
        assert "different files" in warnings_of(dark) and constants["dark_run"] == 1


def test_a_short_dark_run_replaces_only_a_shorter_one_unless_it_is_chosen(rig):
    hall = science.start(rig)
    assert hall.cli("constants", "show").one() == {"dark_run": None}
    first = science.record(hall, 2, "--dark")
    assert "looks poor" in warnings_of(first) and dark_run_in_use(hall) == first["run"]
    good = science.record(hall, 8, "--dark")
    assert not good["warnings"]
    short = science.record(hall, 1, "--dark")
    assert "not used" in warnings_of(short) and "only 1 train" in warnings_of(short)
    assert dark_run_in_use(hall) == good["run"]

    for chosen in (short, first):
        assert hall.cli("constants", "use", chosen["run"]).one()["in_use"]
        assert dark_run_in_use(hall) == chosen["run"]
    hall.cli("down").ok()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    hall.start()
    assert dark_run_in_use(hall) == first["run"]
    assert science.record(hall, 8, "--dark")["run"] == dark_run_in_use(hall)

    reply = hall.cli("constants", "use", first["run"] + 1)
    assert reply.code == 2 and "not a dark run" in reply.err
    assert hall.cli("constants", "use", 999).code != 0


def test_a_dark_run_with_light_on_the_detector_is_not_used(rig, tmp_path):
    exposures = Exposures(rig, 2, 4, 64, 128)
    science.record(exposures.play([0] * 8), 8, "--dark")
    hall = exposures.play(exposures.random.poisson(2, (8, 2, 4, 64, 128)))
    lit = science.record(hall, 8, "--dark")
    assert "not used" in warnings_of(lit) and "light" in warnings_of(lit)

    run = science.record(hall, 8, "--processing", "photons")
    counts = stored(science.fetch(hall, run, tmp_path / "run"), 1, "data")
    assert run["dark_run"] == 1 and abs(np.mean(counts) - 2) < 0.02


def test_a_module_without_constants_is_never_stored_as_zeros(rig, tmp_path):
    hall = science.start(rig)
    science.record(hall, 8, "--dark")
    faults.kill(hall, "frontend-2")
    lacking = hall.cli("run", "start", "--dark", "--trains", 8, "--wait").lines()[1]
    assert "not used" in warnings_of(lacking) and "module 2" in warnings_of(lacking)
    hall.cli("constants", "use", lacking["run"]).ok()

    # The other modules can still be recorded, also if this one comes back during the run.
    run = hall.cli("run", "start", "--processing", "photons").one()
    hall.revive("frontend-2")
    hall.cli("live", "--trains", 10).ok()
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", run["run"]).ok()
    ledger = hall.cli("ledger", run["run"]).lines()
    assert all(row["missing_modules"] == [2] for row in ledger)
    assert "dark run lacks" in ledger[-1]["reason"]

    reply = hall.cli("run", "start", "--processing", "photons")
    assert reply.code == 3 and "module 2" in reply.err
    data = science.fetch(hall, science.record(hall, 2, "--keep", "hits"), tmp_path / "run")
    assert list(result(data, "missingModules")) == [1 << 2] * 2
    assert [len(frames) for frames in stored(data, 2, "data")] == [10, 10]


def test_a_run_waits_for_the_dark_run_before_it(rig):
    hall = science.start(rig)
    science.record(hall, 8, "--dark")
    dark = hall.record("--dark", "--trains", 8)
    dark.await_trigger(dark.last, plus_s=0.02)
    assert science.record(hall, 1)["dark_run"] == dark.run

    # Also for longer than a control node waits by itself.
    dark = hall.record("--dark", "--trains", 8)
    with faults.paused(hall, *hall.spec.nodes("storage")):
        dark.await_trigger(dark.last, plus_s=0.1)
        start = science.begin(rig, hall, "run", "start", "--trains", 1)
        sleep_until(dark.trigger_of(dark.last) + 3.5)
        assert start.poll() is None
    assert science.answer_of(start)["dark_run"] == dark.run
