"""What a run, a reader or a deletion does with constants that do not fit, or no longer do."""

import expect
import numpy as np
import pytest
import science
from device_halls import trainline
from gain_stages import UNKNOWN, write
from udp_scenes import HIGH_GAIN, SIDE, Scenes, beam, level, planes

from trainline_check.rig.waiting import wait_for

PEDESTAL, GAIN = planes(3000, 14000, 15000), planes(508, -17.8, -1.42)


def counting_in_two_cells(rig):
    detector = Scenes(rig, level(3000 + 2 * 508), cells=(0, 1))
    detector.take(pedestal=PEDESTAL[:, :, None].repeat(2, 2), gain=GAIN)
    run = detector.hall.cli("run", "start", "--processing", "photons").one()
    wait_for("a train", lambda: detector.hall.cli("run", "show", run["run"]).one()["complete"])
    return detector, run


@pytest.mark.parametrize(("flags", "cells"), [(HIGH_GAIN, (0, 1)), (0, (2, 3))])
def test_no_complete_train_has_only_unknown_counts(rig, flags, cells):
    detector, run = counting_in_two_cells(rig)
    detector.cells = cells
    detector.show(level(3800, flags=flags))
    detector.hall.cli("run", "stop").ok()
    detector.hall.cli("run", "wait", run["run"])
    assert UNKNOWN not in detector.medians(run)
    assert "has no constants for" in detector.hall.cli("ledger", run["run"]).text


def test_a_train_with_one_cell_that_has_no_constants_keeps_its_other_counts(rig):
    detector, run = counting_in_two_cells(rig)
    detector.cells = (1, 2)
    expect.warning(detector.hall, "has no constants for", "cell 2", timeout_s=30)
    detector.show(level(3000 + 3 * 508))
    detector.hall.cli("run", "stop").ok()
    detector.hall.cli("run", "wait", run["run"])
    assert detector.medians(run) == {2, 3, UNKNOWN}


def test_no_reader_counts_photons_of_an_unknown_energy(rig, tmp_path):
    detector = Scenes(rig, level(4000))
    detector.take(pedestal=PEDESTAL)
    run = detector.record()
    refusal = detector.hall.cli("fetch", run["run"], tmp_path / "out", "--as", "photons")
    assert refusal.code == 2 and "wavelength_angstrom" in refusal.text
    detector.hall.cli("fetch", run["run"], tmp_path / "plain").ok()
    with pytest.raises(ValueError, match="wavelength"):
        trainline.open_run(tmp_path / "plain").frames(run["last_train"], calibrated=True)


def test_a_deleted_import_does_not_come_back_with_a_later_dark_run(rig, tmp_path):
    hall = science.start(rig, dark=True, modules=1, frames=1, rows=SIDE, cols=SIDE)
    hall.cli("constants", "import", write(tmp_path / "mask.h5", mask=np.eye(SIDE)[None])).ok()
    hall.take_dark()
    hall.cli("constants", "use", 1).ok()
    hall.cli("run", "delete", 2, "--yes").ok()
    refusal = hall.cli("constants", "use", 3)
    assert refusal.code != 0 and "run 2, which was deleted" in refusal.text
    hall.cli("run", "delete", 1, "--yes").ok()
    assert hall.cli("run", "start", "--trains", 1, "--processing", "offset").code == 3


def test_live_photons_between_runs_follow_a_new_wavelength(rig):
    device = '[[devices]]\nname = "D"\nclass = "detector"\n'
    detector = Scenes(rig, level(3000 + 10 * 254), toml=beam(1.0) + device)
    detector.take("--gain-unit", "kev", pedestal=PEDESTAL, gain=planes(41, -1.439, -0.1145))
    config = detector.hall.cli.config
    live = trainline.connect(config)["D"]

    def photons():
        live.measure(3).wait(30)
        return round((live.meanIntensity or 0) / SIDE**2)

    config.write_text(config.read_text().replace(beam(1.0), beam(2.0)))
    detector.hall.cli("reload").ok()
    wait_for("the reloaded wavelength", lambda: photons() == 10)
    config.write_text(config.read_text().replace(beam(2.0), beam(1.0)))
    detector.record()
    wait_for("the run's wavelength", lambda: photons() == 5)


def test_a_dark_run_that_was_given_up_gives_no_constants_even_when_all_nodes_are_back(rig):
    hall = rig.start(rig.spec(builders=2, storage=4), dark=False)
    hall.cli("run", "start", "--dark").ok()
    wait_for("dark trains", lambda: hall.cli("run", "list").one()["complete"] >= 10)
    hall.kill_everything()
    late = ["storage-0", "storage-1"]
    hall.launch(*(node for node in hall.spec.nodes() if node not in late))
    expect.warning(hall, f"--without {','.join(late)}`", timeout_s=60)
    hall.cli("recover", "--without", ",".join(late), "--yes").ok()
    wait_for("trains to be given up", lambda: hall.cli("run", "list").one()["lost"])
    hall.launch(*late)
    hall.cli("run", "wait", 1).ok()
    assert "trains were given up" in hall.cli("constants", "use", 1).err
    assert not hall.cli("constants", "show").one()["dark_run"]
    hall.cli("run", "start", "--dark", "--trains", 5, "--wait").ok()
    assert hall.cli("constants", "show").one()["dark_run"] == 1002


def test_hits_are_kept_by_a_stated_gain_with_no_wavelength(rig):
    detector = Scenes(rig, level(4000), toml="[processing]\nadu_per_photon = 508")
    detector.hall.state_thresholds()
    detector.take(pedestal=PEDESTAL)
    assert len(detector.frames(detector.record("--keep", "hits"))) > 0
