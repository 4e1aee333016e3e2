"""Trains that lack only parity wait for as long as it takes, and the hall says for what."""

import subprocess

import expect
import pytest
from membership.test_maintenance import await_trains

from storage.test_full_disks import MB, filled_by_another_program, on_small_disks
from storage.test_salvage import crash_before_parity
from storage.test_survival import light
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for

PATIENCE = "[recovery]\npatience_s = 2\n"


def told_by_run_wait(hall, run, words):
    command = hall.cli.argv("run", "wait", run.run, as_json=False)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=hall.cli.env) as waiting:
        try:
            return next(line for line in waiting.stderr if words in line)
        finally:
            waiting.kill()


@pytest.mark.parametrize("ending", ["the nodes go on", "they are given up"])
def test_trains_wait_for_two_paused_nodes_of_three(rig, ending):
    spec = light(rig, modules=1, storage=3, trains_per_file=256, extra_toml=PATIENCE)
    hall = rig.start(spec, dark=False)
    await_trains(run := hall.record("--trains", 40))
    home = paths_in(hall.folder, "*/storage-*/runs/r0001/module*")[0].parts[-4]
    others = [node for node in spec.nodes("storage") if node != home]

    def tally():
        shown = hall.cli("run", "show", run.run).one()
        return shown["complete"], shown["lost"]

    with faults.paused(hall, *others):
        expect.warning(hall, "run 1 stays open", *others, "parity", "--give-up", timeout_s=40)
        assert all(node in told_by_run_wait(hall, run, "parity") for node in others)
        complete, lost = tally()
        assert complete + lost < 40
        if ending == "they are given up":
            assert hall.cli("recover", "--give-up").code in (0, 4)
            wait_for("the verdicts", lambda: sum(tally()) == 40, 20)
    expect.reads_back(hall, run)
    assert (tally()[0] > complete) == (ending == "the nodes go on")


@pytest.mark.parametrize("ending", ["room is made", "they are given up"])
def test_trains_wait_for_room_for_their_parity(rig, ending):
    spec = rig.spec(storage=3, trains_per_file=256, extra_toml=PATIENCE)
    disks = on_small_disks(rig, spec.nodes("storage"), 50 * MB)
    run = crash_before_parity(hall := rig.start(spec, dark=False))
    for spare in paths_in(hall.folder, "*/storage-*/spare-room"):
        spare.unlink()
    with filled_by_another_program(disks[0]), filled_by_another_program(disks[1]):
        hall.launch(*spec.nodes())
        hall.await_up()
        reply = hall.cli("run", "wait", run.run)
        assert reply.code == 3 and "room on storage-0, storage-1" in reply.err, reply
        assert "--give-up" in reply.err, reply
        if ending == "they are given up":
            hall.cli("recover", "--give-up").ok()
            wait_for("the deletion", lambda: hall.cli("run", "delete", run.run, "--yes").code == 0)
            return
    run.wait()
    assert run.history.heard()[run.last].saved
