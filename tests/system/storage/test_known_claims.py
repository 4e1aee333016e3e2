"""Open bugs: `status` claims that runs survive, and they do not. See docs/known-issues.md."""

import re

import expect
from catalog.small_halls import happens
from recording.test_known_requests import known

from storage.test_survival import light, on, recorded, restart
from trainline_check.rig import faults


@known("the claim goes by the file's `redundancy`, and not by the stored runs'")
def test_status_does_not_claim_that_a_run_without_parity_survives_a_machine(rig):
    spec = light(rig, modules=2, hall_keys={"redundancy": False}, **on(0, 1, 2))
    run = recorded(hall := rig.start(spec, dark=False), 5)
    restart(rig, hall, hall_keys={})

    def is_claimed():
        warned = re.search("parity|redundancy", " ".join(expect.warnings(hall)))
        return hall.cli("status").one()["survives"]["machine"] and not warned

    if happens(is_claimed, 60):
        faults.kill(hall, "storage-0")
        assert hall.cli("fetch", run.run, rig.folder / "out").code == 0
