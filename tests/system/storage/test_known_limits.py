"""Open bugs of nodes with slow disks or little memory. See docs/known-issues.md."""

from recording.test_known_requests import known

from storage.test_calibration_memory import memory_for_a_dark_run
from storage.test_full_disks import MB


@known("a node holds the sums and the renewed constants of a module")
def test_a_dark_runs_constants_are_computed_within_storage_memory(rig):
    assert memory_for_a_dark_run(rig, rows=1024, trains=200) < 15 * MB
