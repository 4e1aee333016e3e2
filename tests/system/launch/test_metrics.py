"""Every node serves metrics that Prometheus can read, and that the example alerts use."""

import re
from pathlib import Path

import device_halls

from trainline_check.rig import faults, viewers

ALERTS = Path(__file__).parents[3] / "examples/prometheus/alerts.yml"


def test_every_node_has_metrics_and_the_alerts_name_only_real_ones(rig):
    hall, _ = device_halls.start(rig, noise=True)  # Frames that cannot be packed for the wire.
    hall.record("--trains", 10).wait()
    nodes = viewers.scrape(hall)

    assert set(nodes) == {*hall.spec.nodes(), *device_halls.SERVERS}
    assert all(it["trainline_ready"] == it["trainline_responsive"] == 1 for it in nodes.values())
    received = sum(it.get("trainline_received_bytes_total", 0) for it in nodes.values())
    assert received >= 10 * hall.spec.shape.train_bytes
    served = {name for samples in nodes.values() for name in samples}
    assert set(re.findall(r"trainline_\w+", ALERTS.read_text())) - served == set()


def test_outcome_counters_follow_the_ledger_and_outlast_a_deleted_run(rig):
    hall = rig.start(dark=False)
    whole = hall.record("--trains", 7)
    whole.wait()
    faults.kill(hall, "frontend-1")
    totals = hall.record("--trains", 5).wait()
    hall.revive("frontend-1")
    hall.cli("run", "delete", whole.run, "--yes").ok()

    assert totals["partial"] == 5
    nodes = viewers.scrape(hall)
    for node in hall.spec.nodes("control"):
        counts = [
            nodes[node][f"trainline_{it}_trains_total"] for it in ("complete", "partial", "lost")
        ]
        assert counts == [7, 5, 0]
