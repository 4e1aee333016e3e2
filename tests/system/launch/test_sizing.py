"""What `size` works out, beside what a hall's links and disks then carry."""

import json
import subprocess
from dataclasses import replace

import pytest

from trainline_check.rig import faults
from trainline_check.rig.network import HOME

HOST = "storage-0"


def carried(hall):
    """Into the host's link, and onto its disk."""
    (port,) = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "dev", HOST]))
    return port["stats64"]["tx"]["bytes"], hall.cli.status()[HOST]["written_bytes"]


def test_a_storage_machine_carries_what_was_worked_out_before_and_after_a_loss(rig):
    spec = rig.spec(noise=True, modules=6, cols=128, trains_per_file=256)
    hall = rig.start(spec, dark=False, apart=spec.nodes("storage"))
    sizes = {it["host"]: it for it in hall.cli("size", "--shrink", 1).ok().lines()}
    for state in ("healthy", "after_loss"):
        before = carried(hall)
        hall.record("--processing", "raw", seconds=3).wait()
        needs = sizes[rig.network.addresses[HOST]][state]
        measured = [(after - it) / 3 for after, it in zip(carried(hall), before, strict=True)]
        assert measured == pytest.approx(
            [needs["in_bytes_per_s"], needs["disk_bytes_per_s"]], rel=0.25
        )
        if state == "healthy":
            hall.cli("run", "delete", hall.recordings[-1].run, "--yes").ok()
            faults.kill(hall, "storage-3")


def test_doctor_warns_of_a_link_that_only_the_loss_would_overload(rig):
    spec = rig.spec(synthetic=True, modules=6, frames=300, rows=512, cols=256)
    spec = replace(spec, hall_keys={"builder_memory_gb": 4})
    hall = rig.configure(spec, apart=spec.nodes("storage"))
    assert HOME in hall.cli("size", as_json=False).ok().out
    argv = [*rig.network.prefix(HOST), *hall.cli.argv("doctor")]
    checks = json.loads(subprocess.run(argv, capture_output=True, check=False).stdout)["checks"]
    (link,) = [check for check in checks if check["check"] == "link"]
    assert link["level"] == "warning"
    assert "99% of its 10 Gbit/s" in link["found"]
    assert "149% after the loss" in link["found"]
