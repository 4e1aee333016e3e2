"""A catalog that has forgotten saved trains neither deletes them nor calls them lost."""

import json
import shutil

import expect
import numpy as np
import pytest
from disks.test_salvage import datasets

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for

EARLY = ["storage-0", "storage-1"]  # They die during the run, and so know only its beginning.


def copy_folders(hall, nodes):
    for node in nodes:
        shutil.copytree(hall.folders[node], hall.folder / f"old-{node}")


def put_back(hall, nodes):
    for node in nodes:
        hall.wipe(node)
        shutil.copytree(hall.folder / f"old-{node}", hall.folders[node])


def record_past_two_deaths(hall, trains, dying_after, planned=True):
    """Ends with the hall down, and with copies of the control disks from before the run."""
    with faults.paused(hall, *(control := hall.spec.nodes("control"))):
        copy_folders(hall, control)
    hall.await_up()
    run = hall.record_when_ready(*["--trains", trains] * planned)
    run.await_trigger(run.first + dying_after, plus_s=0.05)
    faults.kill(hall, *EARLY)
    if not planned:
        run.await_trigger(run.first + trains)
        hall.cli("run", "stop").ok()
    # It cannot be sealed, as two nodes with pieces of it are down.
    wait_for("the verdicts", lambda: is_decided(listing(hall, run)))
    run.read_ledger()
    expect.complete(run)
    hall.kill_everything()
    return run


def is_decided(run):
    return run["complete"] + run["partial"] + run["lost"] > run["last_train"] - run["first_train"]


def late_nodes(hall):
    return [node for node in hall.spec.nodes("storage") if node not in EARLY]


def start_without_the_late(hall):
    hall.launch(*(nodes := [it for it in hall.spec.nodes() if it not in late_nodes(hall)]))
    return nodes


def write_off_the_late(hall):
    """Starts the other nodes, and has them go on."""
    nodes = start_without_the_late(hall)
    names = ",".join(late_nodes(hall))
    expect.warning(hall, f"`trainline recover --without {names}`", timeout_s=60)
    hall.cli("recover", "--without", names, "--yes").ok()
    hall.await_up(nodes)


def bring_back_written_off(hall):
    hall.launch(*late_nodes(hall))
    for node in late_nodes(hall):
        expect.warning(hall, node, "written off", timeout_s=30)


def salvaged(hall, nodes):
    """The folder of each run that these nodes' folders give."""
    out = hall.folder / "salvaged"
    hall.cli("salvage", *(hall.folders[node] for node in nodes), "--to", out).ok()
    return sorted(out.iterdir())


def listing(hall, run):
    return next(it for it in hall.cli("run", "list").lines() if it["run"] == run.run)


def forget_when_decided(run):
    """For trains that are decided again from their pieces, and so at another time."""
    run.history.followings.clear()
    run.history.ledgers.clear()


def comes_back(hall, run):
    """The ledger is again what clients were told, and so are the pixels."""
    told = [(row.train_id, row.outcome) for row in run.history.ledger]
    wait_for("the trains", lambda: listing(hall, run)["complete"] == len(told), 60)
    run.wait()
    assert [(row.train_id, row.outcome) for row in run.history.ledger] == told
    expect.survives(hall, run)


@pytest.mark.parametrize(
    ("control_disks", "storage"), [("lost", 4), ("old", 4), ("old", 8), ("old, wrong clock", 4)]
)
def test_the_nodes_that_saved_most_of_a_run_boot_late(rig, control_disks, storage):
    clock = WrongClock(rig.folder, 0)
    wrappers = {"control-0": clock.wrapper} if "clock" in control_disks else {}
    hall = rig.start(rig.spec(storage=storage, trains_per_file=8), wrappers=wrappers)
    run = record_past_two_deaths(hall, 120, dying_after=40)
    if control_disks == "lost":
        for node in hall.spec.nodes("control"):
            hall.wipe(node)
    else:
        put_back(hall, hall.spec.nodes("control"))

    clock.step_to(10 * 365 * 86400)
    start_without_the_late(hall)
    expect.warning(hall, "Start " + ", ".join(late_nodes(hall)) + " with", timeout_s=30)
    assert hall.cli("recover").code == hall.cli("run", "list").code == 3
    hall.revive(*late_nodes(hall))
    clock.step_to(0)
    comes_back(hall, run)
    after = hall.record(seconds=0.5)
    assert after.run == run.run + 1
    expect.flawless(hall, after)


def test_folders_that_were_written_off_stay_as_they_are_and_salvage_gives_their_runs(rig):
    hall = rig.start(rig.spec(trains_per_file=8), dark=False)
    hall.cli("run", "start", "--trains", 3, "--wait").ok()
    faults.kill(hall, *EARLY)
    hall.cli("run", "start", "--trains", 10, "--wait").ok()
    hall.cli("fetch", 2, told := rig.folder / "told").ok()
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    late = late_nodes(hall)

    def contents():
        patterns = ["runs/*/*", "catalog-*"]
        paths = [path for node in late for it in patterns for path in hall.folders[node].glob(it)]
        return {path: path.read_bytes() for path in paths}

    before = contents()
    write_off_the_late(hall)
    assert hall.cli("run", "start", "--trains", 5, "--wait").ok().lines()[0]["run"] == 1002
    bring_back_written_off(hall)
    assert hall.cli("fetch", 1, rig.folder / "first").one()["trains"] == 3
    hall.cli("run", "delete", 1, "--yes").ok()

    # Their copies of the catalog have more changes of run 2, and must not come back.
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    hall.launch(*hall.spec.nodes())
    hall.await_up(node for node in hall.spec.nodes() if node not in late)
    assert [(it["run"], it["complete"]) for it in hall.cli("run", "list").lines()] == [(1002, 5)]
    hall.cli("run", "delete", 1002, "--yes").ok()
    wait_for("the deletion", lambda: not hall.stored_files(1002))
    assert contents() == before
    hall.cli("salvage", *(hall.folders[node] for node in late), "--to", out := rig.folder / "out")
    np.testing.assert_equal(datasets(out / "r0002", "*AGIPD*.h5"), datasets(told, "*AGIPD*.h5"))

    faults.kill(hall, *late)
    for node in late:
        hall.wipe(node)
    hall.revive(*late)

    def is_in_use():
        run = hall.cli("run", "start", "--trains", 5, "--wait").ok().lines()[0]["run"]
        return hall.stored_files(run, without=EARLY)

    wait_for("the empty folders to be used", is_in_use, 30)


def test_with_too_many_old_folders_the_hall_keeps_its_new_history_and_salvage_gives_the_other(rig):
    hall = rig.start(rig.spec(modules=1, storage=3), dark=False)
    old = [*hall.spec.nodes("control"), *EARLY]
    hall.cli("run", "start", "--trains", 3, "--wait").ok()
    hall.kill_everything()
    copy_folders(hall, old)
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-0"))
    hall.cli("run", "start", "--trains", 10, "--wait").ok()
    hall.cli("fetch", 2, told := rig.folder / "told").ok()
    hall.kill_everything()
    put_back(hall, old)

    hall.await_up(start_without_the_late(hall))
    hall.cli("run", "start", "--trains", 5, "--wait").ok()
    hall.revive("storage-2")
    expect.warning(hall, "storage-2", "r0002 holds another run")
    assert [it["complete"] for it in hall.cli("run", "list").lines()] == [3, 5]
    hall.cli("run", "delete", 2, "--yes").ok()
    wait_for("the deletion", lambda: not hall.stored_files(2, without=["storage-2"]))
    hall.cli("salvage", hall.folders["storage-2"], "--to", out := rig.folder / "out")
    np.testing.assert_equal(datasets(out / "r0002", "*AGIPD*.h5"), datasets(told, "*AGIPD*.h5"))


def test_recover_writes_off_only_nodes_that_are_gone_and_says_what_is_at_stake(rig):
    hall = rig.start(rig.spec(storage=4), dark=False)
    hall.cli("run", "start", "--trains", 3, "--wait").ok()
    hall.kill_everything()
    start_without_the_late(hall)
    expect.warning(hall, "--without storage-2,storage-3`", timeout_s=60)
    asked = hall.cli("recover", "--without", "storage-2,storage-3")
    assert asked.code == 2 and "up to run 1" in asked.err and "--yes" in asked.err, asked
    for names, code in [("builder-0", 2), ("storage-9", 2), ("storage-0,storage-2,storage-3", 3)]:
        assert hall.cli("recover", "--without", names, "--yes").code == code
    too_few = hall.cli("recover", "--without", "storage-2", "--yes")
    assert too_few.code == 3 and "storage-3" in too_few.err, too_few
    hall.start()
    assert not [text for text in expect.warnings(hall) if "written off" in text]
    hall.cli("verify", 1).ok()


def test_an_empty_folder_does_not_speak_for_the_one_that_is_mounted_late(rig):
    hall = rig.start(rig.spec(trains_per_file=8))
    run = record_past_two_deaths(hall, 30, dying_after=10)
    put_back(hall, hall.spec.nodes("control"))
    for node in late_nodes(hall):
        hall.folders[node].rename(hall.folder / f"real-{node}")

    hall.launch(*hall.spec.nodes())
    expect.warning(hall, "Start " + ", ".join(late_nodes(hall)) + " with", timeout_s=30)
    assert hall.cli("run", "list").code == 3
    faults.kill(hall, *late_nodes(hall))
    for node in late_nodes(hall):
        hall.wipe(node)
        (hall.folder / f"real-{node}").rename(hall.folders[node])
    hall.revive(*late_nodes(hall))
    comes_back(hall, run)


@pytest.mark.parametrize("proof", ["catalog", "pieces alone"])
def test_trains_that_an_operator_gave_up_stay_lost_and_salvage_gives_them(rig, proof):
    hall = rig.start(rig.spec(trains_per_file=8), dark=False)
    run = record_past_two_deaths(hall, 30, dying_after=10)
    put_back(hall, hall.spec.nodes("control"))
    for node in late_nodes(hall) if proof == "pieces alone" else ():
        next(hall.folders[node].glob("catalog-*")).unlink()

    write_off_the_late(hall)
    wait_for("the verdicts", lambda: is_decided(listing(hall, run)))
    ledger = hall.cli("ledger", run.run).lines()
    lost = [row for row in ledger if row["outcome"] == "lost"]
    assert len(lost) >= 15
    assert all(it["maybe_more_on"] == late_nodes(hall) for it in lost)
    assert all("given up" in it["reason"] for it in lost)
    bring_back_written_off(hall)
    hall.cli("run", "wait", run.run, timeout_s=90)
    assert hall.cli("ledger", run.run).lines() == ledger
    hall.kill_everything()
    (folder,) = salvaged(hall, hall.spec.nodes("storage"))
    assert hall.cli("verify", folder).one()["trains"] == 30


def test_trains_whose_verdicts_no_disk_remembers_are_found_though_a_node_stays_dead(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    control, storage = hall.spec.nodes("control"), hall.spec.nodes("storage")
    run = hall.record("--trains", 25)
    run.await_trigger(run.first + 5)
    with faults.paused(hall, *control):
        copy_folders(hall, control)
        copies = {it: it.read_bytes() for it in hall.folder.glob("data/storage-*/catalog-*")}
    run.wait()
    hall.kill_everything()
    put_back(hall, control)
    for path, then in copies.items():
        path.write_bytes(then)

    hall.launch(*(rest := [node for node in hall.spec.nodes() if node != storage[1]]))
    hall.await_up(rest)
    forget_when_decided(run)
    assert run.wait()["complete"] == 25
    expect.survives(hall, run, without=[storage[1]])


def test_pieces_of_lost_trains_stay_and_are_reported_until_their_run_is_deleted(rig):
    hall = rig.start(rig.spec(trains_per_file=256))
    storage = hall.spec.nodes("storage")
    run = hall.record("--trains", 10)
    with faults.paused(hall, *hall.spec.nodes("control")):
        run.await_trigger(run.first + 10, plus_s=1)
        hall.kill_everything()
    folders = [hall.folders[node] / f"runs/r{run.run:04}" for node in storage]
    for folder in folders[2:]:  # Too little is left to read any train.
        shutil.rmtree(folder)

    def records():
        return sum(it.read_bytes().count(b"TLRECORD") for it in folders[0].glob("[mpC]*"))

    before = records()
    hall.start()
    assert run.wait()["lost"] > 0
    assert any("storage-0" in it.get("more_on", []) for it in hall.cli("ledger", run.run).lines())
    expect.warning(hall, "storage-0", f"run {run.run} does not list as saved")
    assert [it["run"] for it in hall.cli.status()["storage-0"]["unlisted"]] == [run.run]
    assert records() >= before > 0
    hall.cli("run", "delete", run.run, "--yes").ok()
    wait_for("the run's folders to go", lambda: not any(it.exists() for it in folders))


def test_with_no_catalog_left_recover_takes_the_hall_of_the_folders_labels(rig):
    hall = rig.start()
    (run := hall.record(seconds=0.5)).wait()
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    for copy in hall.folder.glob("data/storage-*/catalog-*"):
        copy.unlink()
    label = json.loads((hall.folders["storage-0"] / "identity.json").read_text())
    stored = {path: path.read_bytes() for path in hall.folder.glob("data/storage-*/runs/*/*")}

    hall.launch(*hall.spec.nodes())
    expect.warning(hall, "no copy of the catalog", "trainline recover", timeout_s=60)
    assert hall.cli("recover").one() == {"runs": 0, "newest_run": run.run}
    hall.await_up()
    assert not [text for text in expect.warnings(hall) if "another hall" in text]
    after = hall.record(seconds=0.5)
    assert after.run == run.run + 1
    expect.flawless(hall, after)
    assert (hall.folders["storage-0"] / f"catalog-{label['hall']}").exists()
    assert {path: path.read_bytes() for path in stored} == stored
