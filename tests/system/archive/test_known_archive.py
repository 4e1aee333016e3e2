"""Open bugs of the archive, export and fetch."""

import archives
import pytest

from trainline_check.rig.archive import FileFaults, listed
from trainline_check.rig.waiting import wait_for


@pytest.mark.xfail(reason="nobody may take a manifest's lock from a paused exporter")
def test_an_exporter_that_is_paused_with_a_manifests_lock_does_not_hold_up_its_run(rig):
    faults = FileFaults(rig.folder)
    hall, archive = archives.start(rig, wrapper=faults.wrapper)
    with faults.at("stop", 1, archive / "r0001/manifest.jsonl"):
        archives.record(hall)
        wait_for("the run to be archived", lambda: listed(hall, 1)["archived"], 10)
