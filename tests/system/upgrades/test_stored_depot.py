"""This release opens the depot and the given-up trains that 0.6.0 stored (stored_depot.py)."""

import json
import shutil

from stored_depot import SPEED, spec_in
from stored_halls import ARCHIVES, MOTOR
from stored_outages import outcomes

from trainline_check.rig.waiting import wait_for


def test_the_verdicts_stay_and_a_server_with_no_disk_gets_its_setting(rig):
    shutil.unpack_archive(ARCHIVES / "0.6.0-depot.tar.xz", folder := rig.folder / "hall")
    then = json.loads((folder / "account.json").read_text())
    hall = rig.start(spec_in(folder), dark=False)

    assert hall.cli("get", MOTOR, "speed").one()["value"] == SPEED
    wait_for("the run to finish", lambda: hall.cli("run", "list").one()["state"] == "finished", 90)
    assert "lost" in then["1"].values()
    assert outcomes(hall) == then
