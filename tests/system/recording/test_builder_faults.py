"""A builder that dies, pauses, crawls or is cut off costs no train."""

from contextlib import ExitStack
from itertools import product

import expect
import pytest
from halls import MOMENTS, at_each_moment_in_turn, moment, scale_link

from trainline_check.rig import faults, viewers
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import sleep_until, wait_for


def working_builder_at(hall, run, when):
    if when == "run-start":
        run.await_trigger(run.first)
        return "builder-0"
    run.await_trigger(moment(hall, run, when) - 2, plus_s=-0.02)
    return faults.working_builder(hall)


@pytest.mark.parametrize(("seconds", "when"), [*((3, when) for when in MOMENTS), (30, "hit-burst")])
def test_a_paused_builder_delays_no_train_past_2500_ms(rig, seconds, when):
    hall = rig.start()
    run = hall.record(seconds=seconds + 6)
    faults.pause(hall, seconds, working_builder_at(hall, run, when))
    hall.await_up()
    expect.flawless(hall, run)
    expect.saved_within(run, 2.5)


@pytest.mark.parametrize("when", MOMENTS)
def test_a_killed_builder_costs_no_train(rig, when):
    hall = rig.start()
    run = hall.record(seconds=8)
    faults.kill(hall, working_builder_at(hall, run, when))
    expect.flawless(hall, run)


def holding(hall, figure, least):
    def find():
        status = hall.cli.status()
        return next((n for n in hall.spec.nodes("builder") if status[n][figure] >= least), None)

    return wait_for(f"a builder with {least} {figure}", find, 20, every_s=0.01)


def test_a_builder_killed_with_20_half_assembled_trains_costs_none(rig):
    """Trains pile up half assembled while one front-end's bytes reach no builder."""
    frames = rig.base.shape.frames // 10
    spec = rig.spec(builders=2, rate_hz=100, frames=frames, trains_per_file=128)
    hall = rig.start(spec, apart=["frontend-0", "builder-0", "builder-1"])
    run = hall.record(seconds=6)
    run.await_trigger(run.first + 100)
    with rig.network.cuts(product(["frontend-0"], spec.nodes("builder"))):
        faults.kill(hall, holding(hall, "assembling_trains", 20))
    expect.flawless(hall, run)


@pytest.mark.hall_only
def test_a_builder_killed_with_20_half_assembled_whole_size_trains_costs_none(rig):
    """That is 4.6 GB/s, which needs more builders and no virtual switch. A front-end pauses."""
    hall = rig.start(rig.spec(builders=5, rate_hz=100, trains_per_file=128))
    run = hall.record(seconds=5)
    run.await_trigger(run.first + 100)

    def holds_20():
        return viewers.scrape(hall, "builder-1")["builder-1"]["trainline_assembling_trains"] >= 20

    with faults.paused(hall, "frontend-0"):
        wait_for("a builder with 20 assembling trains", holds_20, 20, every_s=0.01)
        faults.kill(hall, "builder-1")
    expect.flawless(hall, run)


def kill_a_builder_that_waits_for_packets(rig):
    """Packets obey no clock of ours. They can be late only in their intake, and for `buffer_s`."""
    hall = rig.start(rig.spec(builders=2, noise=True, buffer_s=8))
    run = hall.record(seconds=10)
    run.await_trigger(run.first)

    def holder():
        for name in hall.spec.nodes("builder"):
            if viewers.scrape(hall, name)[name]["trainline_assembling_trains"] >= 20:
                return name

    with faults.paused(hall, "frontend-0"):
        faults.kill(hall, wait_for("a builder with 20 assembling trains", holder, 7, every_s=0.01))
    expect.flawless(hall, run)


def test_a_builder_killed_with_20_half_assembled_trains_at_10_hz_costs_none(rig):
    """One front-end reads out 5 s late, so the others have let go of the oldest trains."""
    if rig.emulated:
        return kill_a_builder_that_waits_for_packets(rig)
    clock = WrongClock(rig.folder, 0)
    spec, controls = rig.spec(builders=2, noise=True), rig.base.nodes("control")
    hall = rig.start(spec, wrappers={"frontend-0": clock.wrapper}, apart=["frontend-0", *controls])
    run = hall.record(seconds=10)
    run.await_trigger(run.first)
    with rig.network.cuts(product(["frontend-0"], controls)):  # They would tell it the time.
        clock.step_to(-5)
        faults.kill(hall, holding(hall, "assembling_trains", 30))
        run.wait()
    expect.flawless(hall, run)


@pytest.mark.parametrize(("seconds", "noise"), [(4, True), (15, False)])
def test_a_builder_killed_while_storage_stalls_costs_no_train(rig, seconds, noise):
    storage = rig.base.nodes("storage")
    hall = rig.start(rig.spec(builders=2, noise=noise), apart=["builder-0", "builder-1", *storage])
    run = hall.record(seconds=seconds + 5)
    run.await_trigger(run.first + 10)
    with rig.network.cuts(product(hall.spec.nodes("builder"), storage)):
        sleep_until(hall.cli.note("storage stalls") + seconds)
        faults.kill(hall, holding(hall, "open_trains", 20))
    expect.flawless(hall, run)


def test_a_builder_with_a_tenth_of_its_cpu_costs_no_train(rig):
    hall = rig.start()
    run = hall.record(seconds=12)
    with faults.slowed(hall, "builder-1"):
        run.await_trigger(run.last, plus_s=1)
    expect.flawless(hall, run)


def test_a_builder_with_a_tenth_of_its_link_costs_no_train(rig):
    hall = rig.start(apart=["builder-1"])
    with rig.network.capped("builder-1", scale_link(hall.spec) / 10):
        run = hall.record(seconds=12)
        run.wait()
    expect.flawless(hall, run)


CUTS = {
    "it hears nobody": [(None, "builder-1")],
    "nobody hears it": [("builder-1", None)],
    "from one front-end": [("frontend-2", "builder-1")],
    "towards one front-end": [("builder-1", "frontend-2")],
    "from one storage node": [("builder-1", "storage-2")],
    "from all storage": [("builder-1", "storage")],
    "from all control": [("builder-1", "control")],
}


@pytest.mark.parametrize(("cuts", "when"), at_each_moment_in_turn(CUTS))
def test_a_builder_that_is_cut_off_costs_no_train(rig, cuts, when):
    def named(end):
        return rig.base.nodes(end) if end in ("storage", "control") else [end]

    pairs = [(sender, receiver) for sender, end in cuts for receiver in named(end)]
    hall = rig.start(apart=sorted({node for pair in pairs for node in pair if node}))
    run = hall.record(seconds=15)
    run.await_trigger(moment(hall, run, when))
    with rig.network.cuts(pairs):
        sleep_until(hall.cli.note(f"cut {pairs}") + 10)
    expect.flawless(hall, run)


def test_stored_trains_of_a_builder_that_cannot_reach_control_are_saved_within_seconds(rig):
    """Storage is out of reach until the front-ends have let go of the oldest trains."""
    storage, control = rig.base.nodes("storage"), rig.base.nodes("control")
    hall = rig.start(rig.spec(builders=1, noise=True), apart=["builder-0", *storage, *control])
    run = hall.record(seconds=5)
    run.await_trigger(run.first + 5)
    with ExitStack() as cut:
        with faults.paused(hall, *storage):
            run.await_trigger(run.last, plus_s=0.2)
            cut.enter_context(rig.network.cuts(product(["builder-0"], control)))
        trains = run.last - run.first + 1
        wait_for("every verdict", lambda: len(run.history.heard()) == trains, 10)
    expect.flawless(hall, run)


def test_four_builders_that_cannot_reach_control_strand_no_train_and_do_not_stop_takeover(rig):
    """The other two builders are down at first, so that they can hold no copy of a train."""
    spec = rig.spec(builders=6, noise=True)
    storage, control = spec.nodes("storage"), spec.nodes("control")
    cut_off, others = spec.nodes("builder")[:4], spec.nodes("builder")[4:]
    hall = rig.start(spec, apart=[*cut_off, *control])
    faults.kill(hall, *others)

    def await_verdicts(run):
        trains = run.last - run.first + 1
        wait_for("every verdict", lambda: len(run.history.heard()) == trains, 10)

    stranded = hall.record(seconds=5)
    stranded.await_trigger(stranded.first + 5)
    with ExitStack() as cut:
        with faults.paused(hall, *storage):
            stranded.await_trigger(stranded.last, plus_s=0.2)
            status = hall.cli.status()
            assert all(status[builder]["open_trains"] > 0 for builder in cut_off)
            cut.enter_context(rig.network.cuts(product(cut_off, control)))
        await_verdicts(stranded)
        stranded.wait()

        hall.revive(*others)
        later = hall.record(seconds=3)
        with faults.paused(hall, working_builder_at(hall, later, "hit-burst")):
            later.await_trigger(later.last)
            await_verdicts(later)
    expect.flawless(hall, stranded)
    expect.flawless(hall, later)


def test_trace_tells_why_a_train_was_late(rig):
    hall = rig.start()
    run = hall.record(seconds=5)
    builder = working_builder_at(hall, run, "hit-burst")
    faults.pause(hall, 2, builder)
    expect.flawless(hall, run)
    late = max(run.history.heard().values(), key=lambda row: row.decided_at - row.triggered_at)

    number = run.history.started["run"]
    text = hall.cli("trace", number, late.train_id, as_json=False).text
    assert f"because {builder} " in text and "had it on storage" in text, text
    trace = hall.cli("trace", number, late.train_id).one()
    assert (trace["outcome"], trace["silent_nodes"]) == ("complete", [])
    assert [event["at"] for event in trace["events"]] == sorted(e["at"] for e in trace["events"])
    assert hall.cli("trace", number, run.last + 1).code == 2
