"""Open bugs of repair and of full ports. See docs/known-issues.md."""

import time
from contextlib import ExitStack

import pytest
from membership.test_maintenance import await_trains

from storage.test_survival import recorded
from trainline_check.rig import faults
from trainline_check.rig.limps import share_bytes_per_s
from trainline_check.rig.waiting import paths_in, wait_for

TRIALS = 6  # These bugs show in most trials but not in all, so one trial can pass by chance.


@pytest.mark.xfail(reason="a port's speed is only estimated, so repair leaves a wide margin")
def test_repair_gets_most_of_what_a_run_leaves_of_a_link(rig):
    spec, node = rig.spec(rows=128, modules=6, storage=4), "storage-1"
    hall = rig.start(spec, apart=spec.nodes("storage"))
    share = share_bytes_per_s(spec, recorded(hall, 50))

    def held():
        return sum(path.stat().st_size for path in paths_in(hall.folders[node], "runs/r0002/*"))

    for _ in range(TRIALS):
        faults.kill(hall, node)
        hall.wipe(node)
        await_trains(run := hall.record())
        with ExitStack() as caps:
            for each in spec.nodes("storage"):
                caps.enter_context(rig.network.capped(each, 1.2 * share))
            hall.revive(node)
            wait_for("repair to begin", lambda: held() > share / 10)
            before, began = held(), time.monotonic()
            time.sleep(5)
            assert (held() - before) / (0.2 * share * (time.monotonic() - began)) > 0.75
        hall.cli("run", "stop").ok()
        run.wait()
        hall.cli("run", "delete", run.run, "--yes").ok()


@pytest.mark.xfail(reason="a queue of seconds looks like a dead machine")
def test_no_link_is_dropped_behind_a_port_whose_queue_takes_seconds(rig):
    hall = rig.start(rig.spec(rows=128), apart=["storage-1"])
    run = hall.record()
    for _ in range(TRIALS):
        await_trains(run)
        with rig.network.capped("storage-1", 30_000):
            time.sleep(10)
        logs = [path.read_text() for path in paths_in(hall.folder, "data/*/*.log")]
        assert logs and not any("link to storage-1 is down" in log for log in logs)
