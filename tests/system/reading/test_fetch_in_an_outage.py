"""A fetch during a control outage."""

import subprocess

import h5py

from reading.test_fetch_in_mid_run import saved_in_a_row, with_recorded_motor
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def known_positions(folder):
    found = {}
    for path in folder.glob("*-DA01-*"):
        with h5py.File(path) as file:
            column = file["CONTROL/MOTOR/actualPosition/known"][:]
            found.update(zip(file["INDEX/trainId"][:], column, strict=True))
    return found


def test_a_fetch_calls_no_value_unknown_that_is_on_its_way_to_the_catalog(rig):
    hall = with_recorded_motor(rig)
    hall.record()
    for attempt in range(6):
        least = saved_in_a_row(hall) + 20
        wait_for("more trains", lambda least=least: saved_in_a_row(hall) > least)
        early, late = rig.folder / f"early-{attempt}", rig.folder / f"late-{attempt}"
        with subprocess.Popen(hall.cli.argv("fetch", 1, early)):
            wait_for("the fetch to begin", (early / "manifest.jsonl").exists, 60, 0.002)
            faults.pause(hall, 5, *hall.spec.nodes("control"))
        wait_for("another fetch", lambda late=late: hall.cli("fetch", 1, late).code == 0)
        later = known_positions(late)
        wrong = [train for train, it in known_positions(early).items() if later.get(train, 0) > it]
        assert not wrong, f"the run has the values of trains {wrong}"
