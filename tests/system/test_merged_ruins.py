"""A merge can reopen a file some of whose trains the storage nodes no longer have."""

from dataclasses import replace

import archives
import test_merged_runs as merges
from test_known_gaps_catalog import tiny

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for


def await_finished(hall):
    wait_for("run 1", lambda: hall.cli("run", "show", 1).one()["state"] == "finished", 90)


def test_a_reopened_run_finishes_and_verify_names_its_destroyed_trains(rig):
    """With four modules, the one node that keeps its disk cannot rebuild a train."""
    hall = rig.start(tiny(rig, modules=4, storage=3, trains_per_file=1024), dark=False)
    merges.keeps_trains_beyond(hall, merges.end_run_after_a_backup(hall, 100))
    await_finished(hall)
    reply = hall.cli("verify", 1)
    assert (reply.code, "cannot be read whole or rebuilt" in reply.out) == (1, True), reply.text


def test_a_reopened_run_that_was_freed_finishes_in_a_hall_without_its_archive(rig):
    hall, archive = archives.start(rig, rate_hz=10, trains_per_file=256)
    end = merges.end_run_after_a_backup(hall, 60)
    merges.free(hall)
    told = merges.saved(hall) | merges.go_on_from_the_backup(hall, end)
    hall.cli("run", "stop").ok()
    hall.kill_everything()
    replace(hall.spec, extra_toml="").write(hall.cli.config, rig.base_port)
    hall.revive(*hall.spec.nodes())
    wait_for("the trains of both sides", lambda: told <= merges.saved(hall), 90)
    await_finished(hall)
    assert f"keep {archive / 'r0001'}" in hall.cli("verify", 1).out
    assert hall.cli("fetch", 1, rig.folder / "end", "--trains", f"{end}:{end}").one()["trains"] == 1

    hall.kill_everything()
    archives.move_archive(rig, hall, archive)
    hall.revive(*hall.spec.nodes())
    merges.is_whole(hall)
    wait_for("the archive", lambda: listed(hall, 1)["archived"], 90)
    assert hall.cli("verify", archive / "r0001").one()["trains"] == len(merges.saved(hall))
