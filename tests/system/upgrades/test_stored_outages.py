"""This release opens the halls that 0.4.0 left after its outages (stored_outages.py)."""

import json
import shutil

import expect
import pytest
from stored_halls import ARCHIVES
from stored_outages import outcomes, spec_in

from trainline_check.rig.waiting import wait_for


@pytest.mark.parametrize("control_disks", ["kept", "lost"])
@pytest.mark.parametrize("name", ["merged", "power-cut", "given-up"])
def test_every_verdict_stays_and_the_hall_records_on(rig, name, control_disks):
    folder = rig.folder / "hall"
    shutil.unpack_archive(ARCHIVES / f"0.4.0-{name}.tar.xz", folder)
    then = json.loads((folder / "account.json").read_text())
    for node in folder.glob("data/control-*") if control_disks == "lost" else ():
        shutil.rmtree(node)
    hall = rig.start(spec_in(folder), dark=False)

    def are_finished():
        return all(run["state"] == "finished" for run in hall.cli("run", "list").lines())

    wait_for("the runs to finish", are_finished, 90)
    now = outcomes(hall)
    assert now.keys() == then.keys()
    for run, trains in then.items():
        assert trains and trains.items() <= now[run].items()
        wait_for("the run to be whole", lambda run=run: hall.cli("verify", run).code == 0, 60)
    run = hall.record("--trains", 10)
    assert run.run == max(map(int, then)) + 1
    expect.flawless(hall, run)
