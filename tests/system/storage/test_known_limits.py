"""Open bugs of nodes with slow disks or little memory. See docs/known-issues.md."""

from recording.test_known_requests import known

from storage.test_full_disks import MB


@known("a node holds all dark trains of all its modules at once")
def test_a_dark_runs_constants_are_computed_within_storage_memory(rig):
    keys = {"hall_keys": {"storage_memory_gb": 0.005}, "detector_keys": {"gain_stages": "jungfrau"}}
    sizes = {"frames": 1, "rows": 256, "cols": 256, "builders": 2, "storage": 3, "rate_hz": 50}
    hall = rig.start(rig.spec(synthetic=True, trains_per_file=256, **sizes, **keys), dark=False)

    def peak_bytes():
        pids = [hall.pids[node] for node in hall.spec.nodes("storage")]
        return max(it.peak_bytes() for it in hall.processes() if it.pid in pids)

    hall.take_dark(20)
    before = peak_bytes()
    hall.record_when_ready("--dark", "--trains", 200).wait()
    assert peak_bytes() - before < 15 * MB
