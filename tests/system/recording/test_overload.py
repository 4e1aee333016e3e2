"""At 150% of capacity the hall sheds whole trains, and keeps saving the rest."""

import math
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import expect
import pytest

from trainline_check.bench.usage import UsageMeter
from trainline_check.rig.waiting import sleep_until

CAPACITY_HZ = 10 / 1.5
PAYLOAD_SHARE = 0.99  # Of the bytes on a link, with jumbo frames.
OVERLOAD_S = 60


def builder_memory(spec):
    """Little, or the builders would absorb the whole overload."""
    return max(3, 32 // spec.builders) * spec.shape.train_bytes


def overloadable(rig, role):
    """A hall, and the rate of its `role`'s links at which they carry CAPACITY_HZ trains."""
    changes = {
        "frontend": {},
        # Four links at this rate take 0.6 s a train, as the real ones do.
        "builder": {"builders": 4},
        # Fewer frames keep it within a test's disk.
        "storage": {"frames": min(88, rig.base.shape.frames)},
    }[role]
    spec = rig.spec(noise=True, **changes)  # Noise has a known size on the wire.
    spec = replace(spec, hall_keys={"builder_memory_gb": builder_memory(spec) / 1e9})
    nodes, pieces = spec.nodes(role), spec.shape.modules
    if role == "storage":
        pieces += math.ceil(pieces / (spec.storage - 1))
    link = CAPACITY_HZ * pieces * spec.shape.fragment_bytes / len(nodes) / PAYLOAD_SHARE
    return rig.start(spec, apart=nodes), link


@contextmanager
def overloaded(rig, hall, role, link):
    # A builder's intake is to be the limit, though noise with its parity is larger on the way out.
    outward = 6 if role == "builder" else 1
    with ExitStack() as stack:
        for node in hall.spec.nodes(role):
            stack.enter_context(rig.network.capped(node, link, outward))
        yield hall.cli.note("overload")


@pytest.mark.parametrize("role", ["frontend", "builder", "storage"])
def test_150_percent_of_capacity_for_60_s(rig, role, record_property):
    hall, link = overloadable(rig, role)
    run = hall.record(seconds=OVERLOAD_S + 8)
    run.await_trigger(run.first + 10)
    with UsageMeter(hall.pids) as meter, overloaded(rig, hall, role, link) as began:
        sleep_until(began + OVERLOAD_S / 2)
        assert hall.cli("run", "start").code == 3
        sleep_until(began + OVERLOAD_S)
    ended = time.time()
    status = hall.cli.status().values()
    for figure in ("parkings", "takeovers", "accepted_trains"):
        record_property(figure, sum(node.get(figure, 0) for node in status))
    expect.reads_back(hall, run)
    expect.repaired(hall, run)

    heard = run.history.heard().values()
    saved = [r for r in heard if r.outcome == "complete" and 0 < r.heard_at - began <= OVERLOAD_S]
    record_property("share_of_capacity", share := len(saved) / (CAPACITY_HZ * OVERLOAD_S))
    assert share < 1.05, "the links were not the limit"
    assert share >= 0.9
    assert run.history.with_outcome("lost"), "nothing had to be shed"
    assert len(run.history.with_outcome("partial")) < 0.02 * 10 * OVERLOAD_S
    expect.complete(run, run.triggered_between(ended + 3, float("inf")))

    # A process's own code and buffers, and the constants, come on top of what it may reserve.
    shape, spare = hall.spec.shape, 100e6
    bounds = {
        "builder": builder_memory(hall.spec) + shape.train_bytes,
        "frontend": 20 * shape.fragment_bytes,
    }
    for node, usage in meter.totals().items():
        assert usage.peak_bytes < bounds.get(node.partition("-")[0], 1e9) + spare, node


def test_one_slow_front_end_costs_only_what_its_link_cannot_carry(rig, record_property):
    seconds = 30
    hall = rig.start(rig.spec(noise=True), apart=["frontend-0"])
    link = CAPACITY_HZ * hall.spec.shape.fragment_bytes / PAYLOAD_SHARE
    with rig.network.capped("frontend-0", link):
        run = hall.record(seconds=seconds)
        run.wait()
    expect.sound(hall, run)
    spoiled = run.history.with_outcome("partial", "lost")
    assert {(row.outcome, row.missing_modules) for row in spoiled} == {("partial", (0,))}
    share = len(run.history.with_outcome("complete")) / (CAPACITY_HZ * seconds)
    record_property("share_of_capacity", share)
    assert share >= 0.9


def test_a_start_is_refused_while_an_overload_drains(rig):
    hall, link = overloadable(rig, "storage")
    with overloaded(rig, hall, "storage", link / 10):
        run = hall.record(seconds=8)
        run.await_trigger(run.last, plus_s=0.2)
        reply = hall.cli("run", "start", "--trains", 1)
        assert reply.code == 3 and "overloaded" in reply.text, reply
    expect.reads_back(hall, run)
    expect.flawless(hall, hall.record(seconds=1))
