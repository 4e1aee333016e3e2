"""What a facility does to a hall on purpose, during a run, with credentials in use."""

import os
import signal
from dataclasses import replace

import expect
import pytest

from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import paths_in, wait_for

ROLES = ["builder", "storage", "control"]
NOT_AWAITED = "[recovery]\nreturn_within_s = 0\n"  # For a node that is stopped for good.


def start(rig, toml=""):
    return rig.start(rig.spec(extra_toml=toml), apart=["frontend-0"])


def stop(hall, node):
    hall.cli.note(f"stop {node}")
    hall.cli("down", node).ok()
    assert all(process.group != hall.pids[node] for process in processes())


def terminate(hall, node):
    """As systemd does. `down` would go on to kill a node that ignored this."""
    hall.cli.note(f"terminate {node}")
    os.kill(group := hall.pids[node], signal.SIGTERM)
    wait_for(f"{node} to end", lambda: all(process.group != group for process in processes()))


def await_trains(run, count=5):
    wanted = len(run.history.heard()) + count
    wait_for(f"{count} more verdicts", lambda: len(run.history.heard()) >= wanted)


def finish(hall, run, without=()):
    hall.cli("run", "stop").ok()
    expect.reads_back(hall, run)
    expect.complete(run)
    expect.repaired(hall, run, without)


def test_every_builder_storage_and_control_node_restarts_in_turn(rig):
    hall = start(rig)
    run = hall.record()
    for node in hall.spec.nodes(*ROLES):
        await_trains(run)
        terminate(hall, node)
        await_trains(run)
        hall.revive(node)
    finish(hall, run)


def test_one_node_of_each_kind_is_replaced_with_an_empty_folder(rig):
    hall = start(rig)
    run = hall.record()
    for node in ("builder-1", "storage-1", hall.leader()):
        await_trains(run, 20)
        stop(hall, node)
        hall.wipe(node)
        hall.revive(node)
    await_trains(run)
    finish(hall, run)


def test_the_others_take_over_from_a_storage_node_that_is_stopped(rig):
    hall = start(rig, NOT_AWAITED)
    run = hall.record()
    await_trains(run, 40)
    stop(hall, "storage-3")
    await_trains(run, 20)
    finish(hall, run, without=["storage-3"])
    hall.wipe("storage-3")
    stop(hall, "storage-0")
    expect.reads_back(hall, run)


@pytest.mark.parametrize("node", ["builder-3", "storage-3", "control-2"])
def test_a_node_that_was_configured_but_never_started_joins_a_run(rig, node):
    hall = rig.configure(apart=["frontend-0"])
    hall.revive(*(other for other in hall.spec.nodes() if other != node))
    run = hall.record()
    await_trains(run, 20)
    hall.revive(node)
    await_trains(run, 100)
    if f"{node} cannot take its share" in (hall.folders["control-0"] / "node.log").read_text():
        wait_for("its trial to end", lambda: paths_in(hall.folders[node], "runs/*/*.h5"))
    finish(hall, run)
    if node == "storage-3":
        assert list(hall.folders[node].rglob("*.h5"))


@pytest.mark.parametrize(
    "more", [{"builders": 1, "storage": 1, "control": 2}, {"builders": -1, "storage": -1}], ids=str
)
def test_the_counts_of_nodes_change_between_runs(rig, more):
    hall = rig.start(rig.spec(extra_toml=NOT_AWAITED))
    old = hall.record(seconds=3)
    old.wait()
    counts = {key: getattr(hall.spec, key) + step for key, step in more.items()}
    smaller_or_larger = replace(hall.spec, **counts)
    if leaving := set(hall.spec.nodes("storage")) - set(smaller_or_larger.nodes()):
        stop(hall, *leaving)
        expect.repaired(hall, old, without=leaving)
    hall.cli("down").ok()

    hall.spec = smaller_or_larger
    hall.spec.write(hall.cli.config, rig.base_port)
    hall.start()
    expect.flawless(hall, old)
    expect.flawless(hall, hall.record(seconds=3))
