"""A storage node that dies, pauses, crawls or is cut off costs no train."""

import expect
import pytest
from halls import MOMENTS, at_each_moment_in_turn, moment, scale_link

from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until


@pytest.mark.parametrize("when", MOMENTS)
def test_a_storage_node_is_killed_and_comes_back(rig, when):
    hall = rig.start()
    run = hall.record(seconds=8)
    run.await_trigger(moment(hall, run, when), plus_s=0.03)
    sleep_until(faults.kill(hall, "storage-1") + 2)
    hall.revive("storage-1")
    expect.survives(hall, run)


@pytest.mark.parametrize("after_s", [0.08, 0.15, 0.3, 0.6])
def test_a_storage_node_dies_while_a_file_is_sealed(rig, after_s):
    hall = rig.start()
    run = hall.record(seconds=6)
    run.await_trigger(moment(hall, run, "file-end"), plus_s=after_s)
    faults.kill(hall, "storage-0")
    expect.survives(hall, run, without=["storage-0"])
    hall.revive("storage-0")
    expect.repaired(hall, run)


@pytest.mark.parametrize("when", MOMENTS)
def test_a_storage_node_pauses_for_3_s(rig, when):
    hall = rig.start()
    run = hall.record(seconds=8)
    run.await_trigger(moment(hall, run, when), plus_s=0.03)
    faults.pause(hall, 3, "storage-1")
    expect.survives(hall, run)


@pytest.mark.parametrize("nodes", [3, 9])
def test_of_3_or_9_storage_nodes_one_pauses_and_later_another_is_killed(rig, nodes):
    hall = rig.start(rig.spec(storage=nodes))
    first = hall.record(seconds=7)
    first.await_trigger(moment(hall, first, "file-end"), plus_s=0.03)
    faults.pause(hall, 3, "storage-1")
    expect.survives(hall, first)

    second = hall.record(seconds=6)
    second.await_trigger(moment(hall, second, "hit-burst"), plus_s=0.03)
    sleep_until(faults.kill(hall, "storage-2") + 2)
    hall.revive("storage-2")
    expect.survives(hall, second)


@pytest.mark.parametrize("nodes", [None, 3, 9])
def test_a_storage_node_is_gone_for_good_and_after_repair_another(rig, nodes):
    hall = rig.start(rig.spec(storage=nodes or rig.base.storage))
    first = hall.record(seconds=6)
    first.await_trigger(moment(hall, first, "hit-burst"), plus_s=0.03)
    faults.kill(hall, "storage-0")
    hall.wipe("storage-0")
    expect.survives(hall, first)
    expect.stored_pixels_right(hall, first)

    # With one node left, nothing new can be saved. All that was saved must still read back.
    second = hall.record(seconds=6) if hall.spec.storage > 3 else None
    if second:
        second.await_trigger(moment(hall, second, "file-end"), plus_s=0.03)
    faults.kill(hall, "storage-2")
    hall.wipe("storage-2")
    if second:
        expect.survives(hall, second)
    expect.reads_back(hall, first)


def test_a_storage_node_with_a_tenth_of_its_cpu_costs_no_train(rig):
    hall = rig.start()
    run = hall.record(seconds=12)
    with faults.slowed(hall, "storage-1"):
        run.await_trigger(run.last, plus_s=1)
    expect.survives(hall, run)


def test_a_storage_node_with_a_tenth_of_its_link_costs_no_train(rig):
    hall = rig.start(apart=["storage-1"])
    with rig.network.capped("storage-1", scale_link(hall.spec) / 10):
        run = hall.record(seconds=12)
        run.await_trigger(run.last, plus_s=1)
    expect.survives(hall, run)


CUTS = {
    "it hears nobody": [(None, "storage-1")],
    "nobody hears it": [("storage-1", None)],
    "from one builder": [("storage-1", "builder-2")],
    "from one storage node": [("storage-1", "storage-2")],
    "from all control": [("storage-1", f"control-{index}") for index in range(3)],
}


@pytest.mark.parametrize(("pairs", "when"), at_each_moment_in_turn(CUTS))
def test_a_storage_node_that_is_cut_off_costs_no_train(rig, pairs, when):
    """The cut outlasts the 10 s after which a silent node loses its share."""
    hall = rig.start(apart=sorted({node for pair in pairs for node in pair if node}))
    run = hall.record(seconds=17)
    run.await_trigger(moment(hall, run, when))
    with rig.network.cuts(pairs):
        sleep_until(hall.cli.note(f"cut {pairs}") + 13)
    expect.survives(hall, run)


def test_builders_absorb_a_stall_of_all_storage_for_20_s(rig):
    hall = rig.start()
    run = hall.record(seconds=25)
    run.await_trigger(run.first + 10)
    began, ended = faults.pause(hall, 20, *hall.spec.nodes("storage"))
    expect.survives(hall, run)
    expect.none_saved(run, began, ended)


def test_a_start_is_refused_when_redundancy_cannot_be_met(rig):
    hall = rig.start()
    faults.kill(hall, *(dead := hall.spec.nodes("storage")[1:]))
    reply = hall.cli("run", "start", "--trains", 1)
    assert reply.code == 3 and "storage" in reply.text, reply
    hall.revive(*dead)
    expect.flawless(hall, hall.record(seconds=1))
