"""Fragments of many TCP windows move without a stall, whatever the size of a packet."""

import os
import subprocess

import expect
import pytest
from halls import need_privileges

pytestmark = pytest.mark.alone


@pytest.mark.parametrize(
    ("mtu", "cores"), [(65536, "all"), (65536, "one"), (9000, "one"), (1500, "one")]
)
def test_no_train_stalls_or_is_built_twice(rig, mtu, cores):
    need_privileges()
    subprocess.run(["ip", "link", "set", "lo", "mtu", str(mtu)], check=True)
    size = {"modules": 16, "frames": 16, "rows": 512, "cols": 128}
    spec = rig.spec(synthetic=True, builders=8, rate_hz=4, **size)
    pin = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    pinned = spec.nodes("builder", "storage") if cores == "one" else []
    hall = rig.start(spec, wrappers=dict.fromkeys(pinned, pin), dark=False)
    hall.take_dark(trains=4)

    def attempts():
        status = hall.cli.status()
        return sum(status[node]["accepted_trains"] for node in spec.nodes("builder"))

    before = attempts()
    run = hall.record("--trains", 16)
    expect.flawless(hall, run)
    expect.saved_within(run, 1.5)
    assert attempts() - before == 16
