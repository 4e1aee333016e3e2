"""Nodes that are restarted on purpose, under beam."""

import json
import subprocess

import expect
import pytest
from halls import scale_link

from trainline_check.rig import faults, injected
from trainline_check.rig.waiting import wait_for


def lives(hall):
    return {name: node.get("life") for name, node in hall.cli.status().items()}


def stored_files(hall, run, node):
    files = (hall.folders[node] / f"runs/r{run.run:04}").glob("*.h5")
    return {file.name: (file.stat().st_ino, file.stat().st_size) for file in files}


def udp_hall(rig, spec, **options):
    hall = rig.start(rig.with_udp(spec), dark=False, **options)
    rig.emulate(hall)
    hall.take_dark()
    return hall


def restart_while_a_storage_node_dies(rig, hall):
    old = hall.record(seconds=3)
    old.wait()
    healthy = hall.spec.nodes("storage")[:-1]
    victim = hall.spec.nodes("storage")[-1]
    run, before = hall.record(), lives(hall)
    injected.ended(*hall.spec.nodes())
    argv = hall.cli.argv("restart", "--rolling")
    rolling = rig.stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
    rig.stack.callback(rolling.kill)
    wait_for("a restart", lambda: lives(hall)[healthy[0]] != before[healthy[0]], 240)
    faults.kill(hall, victim)
    report = json.loads(rolling.communicate(timeout=280)[0])

    survivors = set(hall.spec.nodes()) - {victim}
    assert (rolling.returncode, set(report["restarted"])) == (0, survivors)
    assert report["down"] == [victim]
    after = lives(hall)
    assert all(after[node] not in (None, before[node]) for node in survivors)
    hall.cli("run", "stop").ok()
    expect.survives(hall, run, without=[victim])
    expect.survives(hall, old, without=[victim])


def test_a_udp_hall_of_two_hosts_restarts_in_turn_while_a_storage_node_dies(rig):
    toml = "[recovery]\nrepair_after_s = 3\n"
    hall = udp_hall(rig, rig.spec(modules=2, extra_toml=toml), apart=["builder-0"])
    restart_while_a_storage_node_dies(rig, hall)


@pytest.mark.hall_only
def test_so_does_the_scale_model(rig):
    spec = rig.spec(frames=11)
    nodes = spec.nodes("builder", "storage")
    hall = udp_hall(rig, spec, apart=nodes)
    for node in nodes:
        rig.stack.enter_context(rig.network.capped(node, scale_link(spec)))
    restart_while_a_storage_node_dies(rig, hall)


def test_restarts_lose_no_train_of_a_replay_and_move_no_stored_file(rig):
    hall = rig.start(rig.spec(modules=2, extra_toml="[recovery]\nrepair_after_s = 1\n"))
    old = hall.record(seconds=2)
    old.wait()
    expect.at_rest(hall)
    files = stored_files(hall, old, "storage-1")
    run = hall.record()
    nodes = ["storage-1", "frontend-0"]
    assert set(hall.cli("restart", "--rolling", *nodes).ok().one()["restarted"]) == set(nodes)
    hall.cli("down", "storage-1").ok()
    expect.warning(hall, "storage-1 was stopped on purpose")
    hall.revive("storage-1")
    hall.cli("run", "stop").ok()
    expect.survives(hall, run)
    assert files
    assert stored_files(hall, old, "storage-1") == files


def test_a_node_that_could_not_start_again_is_not_restarted(rig):
    hall = rig.start(rig.spec(modules=1, builders=2, storage=2), dark=False)
    assert hall.cli("restart", "--rolling", "nowhere").code == 2
    before, text = lives(hall), hall.cli.config.read_text()
    hall.cli.config.write_text(text.replace("buffer_s = ", "buffer_s = 1"))
    refused = hall.cli("restart", "--rolling")
    assert refused.code == 3
    assert "only while the hall is down" in refused.err
    assert lives(hall) == before
