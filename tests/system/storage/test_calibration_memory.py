"""What a storage node holds while it computes constants."""

from storage.test_full_disks import MB


def memory_for_a_dark_run(rig, rows, earlier_runs):
    """How far the peak of any storage node rises, in bytes."""
    keys = {"hall_keys": {"storage_memory_gb": 0.005}, "detector_keys": {"gain_stages": "jungfrau"}}
    sizes = {"frames": 1, "rows": rows, "cols": 256, "builders": 2, "storage": 3, "rate_hz": 50}
    hall = rig.start(rig.spec(synthetic=True, trains_per_file=256, **sizes, **keys), dark=False)

    def peak_bytes():
        pids = [hall.pids[node] for node in hall.spec.nodes("storage")]
        return max(it.peak_bytes() for it in hall.processes() if it.pid in pids)

    for _ in range(earlier_runs):
        hall.take_dark(20)
    before = peak_bytes()
    hall.record_when_ready("--dark", "--trains", 200).wait()
    return peak_bytes() - before


def test_a_node_with_little_memory_holds_one_modules_dark_trains_at_a_time(rig):
    assert memory_for_a_dark_run(rig, rows=256, earlier_runs=1) < 40 * MB


def test_a_long_dark_run_takes_no_more_memory_than_a_short_one(rig):
    # From the second on, a dark run also holds the constants that it renews.
    assert memory_for_a_dark_run(rig, rows=1024, earlier_runs=2) < 15 * MB
