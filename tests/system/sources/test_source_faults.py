"""Further sources get the promises that frames get."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import archives
from device_halls import BUILD, trainline

from sources.instrument import (
    CAMERA,
    EVENTS,
    NAMES,
    TOML,
    XGM,
    due,
    expect_all_in,
    expect_in,
    measured,
    record,
    trains_of,
)
from sources.test_program_sources import start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


def start_program(rig, hall, name):
    argv = [sys.executable, "-m", "sources.instrument", hall.cli.config, name]
    tests = Path(__file__).parents[1]
    env = hall.cli.env | {"PYTHONPATH": f"{tests}:{tests.parents[1] / 'python'}"}
    program = rig.stack.enter_context(subprocess.Popen(argv, env=env, stdout=subprocess.PIPE))
    rig.stack.callback(program.kill)
    assert program.stdout.readline() == b"ready\n"
    return program


def test_only_what_a_dead_program_held_is_lost(rig):
    hall, connection = start(rig, storage=4)
    programs = {name: start_program(rig, hall, name) for name in NAMES}
    run = connection.start_run()
    follower = rig.stack.enter_context(
        subprocess.Popen(hall.cli.argv("fetch", 1, folder := rig.folder / "out", "--follow"))
    )
    rig.stack.callback(follower.kill)
    wait_for("stored trains", lambda: all(run.source_ledgers().values()))
    faults.kill(hall, "storage-0", "builder-0", "control-0")
    programs[EVENTS].kill()
    programs[CAMERA].send_signal(signal.SIGSTOP)
    time.sleep(3)
    programs[CAMERA].send_signal(signal.SIGCONT)
    faults.pause(hall, 8, "storage-1", "storage-2", "storage-3")  # Longer than late_s.
    wait_for("a warning", lambda: f"the source {EVENTS}" in hall.cli("status").out)
    connection.stop_run()

    ledgers = run.wait().source_ledgers()
    stored = {
        name: [it.train_id for it in ledgers[name] if it.outcome == "stored"] for name in NAMES
    }
    for name, program in programs.items():
        program.kill()
        accepted = set(map(int, program.stdout.read().split())) & set(due(name, trains_of(run)))
        assert [it.train_id for it in ledgers[name]] == due(name, trains_of(run))
        assert stored[name] == sorted(accepted) or name == EVENTS
    assert stored[XGM] == trains_of(run) and 0 < len(stored[EVENTS]) < len(stored[XGM])
    assert run.partial == 0
    assert follower.wait(120) == 0
    expect_in(folder, stored)


def test_a_restarted_coordinator_waits_for_a_program_that_is_paused(rig):
    hall, connection = start(rig)
    script = f"""if True:
        import os, signal, trainline
        hall = trainline.connect({str(hall.cli.config)!r}, timeout=30)
        source = hall.source({XGM!r})
        run = hall.start_run(20, sources=[{XGM!r}])
        receipt = source.send(run.last_train, {{"data.intensityTD": range(1000)}})
        os.kill(os.getpid(), signal.SIGSTOP)
        assert receipt.wait() == 'stored'"""
    env = hall.cli.env | {"PYTHONPATH": str(BUILD / "python")}
    program = rig.stack.enter_context(subprocess.Popen([sys.executable, "-c", script], env=env))
    rig.stack.callback(program.kill)
    os.waitpid(program.pid, os.WUNTRACED)
    resume = threading.Timer(12, program.send_signal, [signal.SIGCONT])
    resume.start()
    faults.kill(hall, "control-0")
    hall.revive("control-0")
    resume.join()
    assert program.wait(120) == 0
    assert connection.run(1).wait().source_ledgers()[XGM][-1].outcome == "stored"


def test_they_are_repaired_verified_and_salvaged(rig):
    hall, connection = start(rig)
    run = record(connection, 12)
    for node in ("storage-0", "storage-1"):
        faults.kill(hall, node)
        hall.wipe(node)
        expect_all_in(run.fetch(rig.folder / node), run)
        hall.revive(node)
        wait_for("the repair", lambda: not run.verify())
    hall.kill_everything()
    hall.wipe("storage-0")

    def salvage(to):
        subprocess.run([hall.cli.program, "salvage", hall.folder / "data", "--to", to], check=True)
        assert [it.name for it in to.iterdir()] == ["r0001"]
        hall.cli("verify", to / "r0001").ok()
        return to / "r0001"

    expect_all_in(salvage(rig.folder / "salvaged"), run)
    hall.start()
    wait_for("the repair", lambda: not run.verify())
    hall.kill_everything()
    for copy in hall.folder.glob("data/**/catalog-*"):
        copy.unlink()
    for node in hall.spec.nodes("storage"):
        hall.folders[node].rename(aside := rig.folder / "aside")
        expect_all_in(salvage(rig.folder / f"without-{node}"), run)
        aside.rename(hall.folders[node])


def test_a_salvaged_run_is_whole_without_a_source_that_never_sent(rig):
    hall, connection = start(rig)
    source = connection.source(EVENTS)
    run = connection.start_run()
    assert source.send(run.first_train, measured(EVENTS, run.first_train)).wait() == "stored"
    hall.kill_everything()
    to = rig.folder / "salvaged"
    subprocess.run([hall.cli.program, "salvage", hall.folder / "data", "--to", to], check=False)
    hall.cli("verify", to / "r0001").ok()
    salvaged = trainline.open_run(to / "r0001")
    assert salvaged.complete and salvaged.sources[EVENTS] == (run.first_train,)


def test_salvage_writes_the_ledger_of_a_source_that_sent_nothing(rig):
    hall, connection = start(rig)
    run = record(connection, 4, names=[EVENTS])
    run.fetch(fetched := rig.folder / "fetched")
    hall.kill_everything()
    hall.cli("salvage", hall.folder / "data", "--to", to := rig.folder / "salvaged").ok()
    hall.cli("verify", to / "r0001").ok()
    assert {it.name for it in to.glob("r0001/*.h5")} == {it.name for it in fetched.glob("*.h5")}


def test_a_source_that_may_be_very_late_holds_up_only_itself(rig):
    hall, _ = archives.start(rig)
    with hall.cli.config.open("a") as config:
        config.write(TOML.replace("late_s = 6", "late_s = 600"))
    run = trainline.connect(hall.cli.config, timeout=30).start_run(4)
    wait_for(
        "the frames to be archived",
        lambda: "but not all sources" in hall.cli("run", "show", 1, as_json=False).out,
    )
    listed = hall.cli("run", "list").one()
    assert (listed["state"], listed["archived"]) == ("draining", False)
    assert run.refresh().state == run.edit(sample="water").state == "draining"
    fetched = hall.cli("fetch", run.number, rig.folder / "out").one()
    assert (fetched["trains"], fetched["complete"]) == (4, False)
    wait_for("a warning", lambda: f"the source {XGM}" in hall.cli("status").out)


def test_verify_names_a_source_that_is_lost_beyond_parity(rig):
    hall, connection = start(rig)
    run = record(connection, 4)
    hall.kill_everything()
    for file in hall.folder.glob("data/*/runs/r0001-DA03/*"):
        if file.name.startswith(("RAW", "parity")):
            file.unlink()
    hall.start()
    problems = run.verify()
    assert problems and all(it.startswith(XGM) for it in problems)
    assert hall.cli("fetch", 1, rig.folder / "out").code == 1
    wait_for("the damage to be listed", lambda: hall.cli("run", "list").one()["damaged"])


def test_they_are_exported_archived_and_freed(rig):
    hall, archive = archives.start(rig)
    with hall.cli.config.open("a") as config:
        config.write(TOML)
    run = record(trainline.connect(hall.cli.config, timeout=30), 10)
    expect_all_in(run.export(rig.folder / "export"), run)
    archives.await_archived(hall, 1)
    hall.cli("verify", archive / "r0001").ok()
    archives.free(hall, 1)
    wait_for("the sources to be freed", lambda: not list(hall.folder.glob("data/*/runs/*/*.h5")))
    assert run.verify() == []
    expect_all_in(run.fetch(rig.folder / "out"), run)
    for folder in (archive / "r0001", rig.folder / "export"):
        (folder / "RAW-R0001-DA05-S00000.h5").unlink()
    assert EVENTS in run.verify()[0]
    assert not hall.cli("run", "delete", 1, "--yes").one()["archived"]
