"""A catalog that has forgotten saved trains neither deletes them nor calls them lost."""

import json
import shutil
import time

import expect
import pytest

from trainline_check.rig import faults
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import sleep_until, wait_for

EARLY = ["storage-0", "storage-1"]  # They die during the run, and so know only its beginning.


def copy_folders(hall, nodes):
    for node in nodes:
        shutil.copytree(hall.folders[node], hall.folder / f"old-{node}")


def put_back(hall, nodes):
    for node in nodes:
        hall.wipe(node)
        shutil.copytree(hall.folder / f"old-{node}", hall.folders[node])


def record_past_two_deaths(hall, trains, dying_after, planned=True):
    """Ends with the hall down, and with copies of the control disks from the time of the deaths."""
    control = hall.spec.nodes("control")
    run = hall.record("--trains", trains) if planned else hall.record()
    run.await_trigger(run.first + dying_after, plus_s=0.05)
    faults.kill(hall, *EARLY)
    with faults.paused(hall, *control):
        copy_folders(hall, control)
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


def listing(hall, run):
    return next(it for it in hall.cli("run", "list").lines() if it["run"] == run.run)


def forget_when_decided(run):
    """For trains that are decided again from their pieces, and so at another time."""
    run.history.followings.clear()
    run.history.ledgers.clear()


def comes_back(hall, run, decided_again=False):
    """The ledger is again what clients were told, and so are the pixels."""
    told = [(row.train_id, row.outcome) for row in run.history.ledger]
    if decided_again:
        forget_when_decided(run)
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
    booted = time.time()
    early = start_without_the_late(hall)
    if control_disks == "lost":
        expect.warning(hall, "trainline recover", timeout_s=30)
        hall.cli("recover").ok()
    hall.await_up(early)
    clock.step_to(0)
    sleep_until(booted + (15 if storage == 4 else 20))
    lost_meanwhile = listing(hall, run)["lost"]
    hall.revive(*late_nodes(hall))
    comes_back(hall, run)
    assert lost_meanwhile == 0
    after = hall.record(seconds=0.5)
    assert after.run == run.run + 1
    expect.flawless(hall, after)


def test_new_runs_are_recorded_meanwhile_and_take_no_forgotten_runs_number(rig):
    hall = rig.start(rig.spec(trains_per_file=8))
    run = record_past_two_deaths(hall, 30, dying_after=10, planned=False)
    hall.launch(*(rest := [node for node in hall.spec.nodes() if node not in EARLY]))
    hall.await_up(rest)
    (forgotten := hall.record(seconds=1)).wait()
    # Both sides skip numbers, and neither knows how many the other did. So they need not rise.
    hall.cli.history.runs.remove(forgotten.history)
    hall.kill_everything()
    put_back(hall, hall.spec.nodes("control"))

    hall.await_up(start_without_the_late(hall))
    expect.warning(hall, f"run {run.run} stays open", *late_nodes(hall), timeout_s=30)
    meanwhile = hall.record("--processing", "raw", seconds=1)  # Some constants are out of reach.
    assert meanwhile.run not in (1, run.run, forgotten.run)
    expect.reads_back(hall, meanwhile)
    hall.revive(*late_nodes(hall))
    wait_for("the forgotten run", lambda: len(hall.cli("run", "list").lines()) == 4)
    for each in (run, forgotten, meanwhile):
        comes_back(hall, each)


def test_an_empty_folder_does_not_speak_for_the_one_that_is_mounted_late(rig):
    hall = rig.start(rig.spec(trains_per_file=8))
    run = record_past_two_deaths(hall, 30, dying_after=10)
    put_back(hall, hall.spec.nodes("control"))
    for node in late_nodes(hall):
        hall.folders[node].rename(hall.folder / f"real-{node}")

    hall.start()
    expect.warning(hall, f"run {run.run} stays open", *late_nodes(hall), timeout_s=30)
    assert listing(hall, run)["lost"] == 0
    faults.kill(hall, *late_nodes(hall))
    for node in late_nodes(hall):
        hall.wipe(node)
        (hall.folder / f"real-{node}").rename(hall.folders[node])
    hall.revive(*late_nodes(hall))
    comes_back(hall, run)


@pytest.mark.parametrize("proof", ["catalog", "pieces alone"])
def test_trains_that_an_operator_gave_up_come_back_with_their_nodes(rig, proof):
    hall = rig.start(rig.spec(trains_per_file=8))
    run = record_past_two_deaths(hall, 30, dying_after=10)
    put_back(hall, hall.spec.nodes("control"))
    for node in late_nodes(hall) if proof == "pieces alone" else ():
        next(hall.folders[node].glob("catalog-*")).unlink()

    hall.await_up(start_without_the_late(hall))
    expect.warning(hall, "stays open", "trainline recover --give-up", timeout_s=30)
    hall.cli("recover", "--give-up").ok()
    wait_for("the verdicts", lambda: is_decided(listing(hall, run)))
    assert listing(hall, run)["lost"] >= 15
    reasons = {row.get("reason") for row in hall.cli("ledger", run.run).lines()}
    assert [reason for reason in reasons if reason and "given up" in reason]
    hall.revive(*late_nodes(hall))
    comes_back(hall, run, decided_again=proof == "pieces alone")
    saved = [row for row in hall.cli("ledger", run.run).lines() if row["outcome"] != "lost"]
    assert all(row["decided_at"] > row["triggered_at"] for row in saved)


@pytest.mark.parametrize("planned", [True, False])
def test_a_second_fetch_adds_the_trains_that_have_come_back(rig, planned):
    hall = rig.start(rig.spec(trains_per_file=8))
    run = record_past_two_deaths(hall, 30, dying_after=10, planned=planned)
    saved = len(run.history.ledger)
    put_back(hall, hall.spec.nodes("control"))
    hall.await_up(start_without_the_late(hall))
    expect.warning(hall, "stays open", timeout_s=30)
    hall.cli("recover", "--give-up").ok()
    wait_for("the verdicts", lambda: is_decided(listing(hall, run)))
    again, fresh = hall.folder / "again", hall.folder / "fresh"
    hall.cli("fetch", run.run, again)  # Some of the first trains are out of reach, too.
    assert listing(hall, run)["lost"] >= 15

    hall.revive(*late_nodes(hall))
    comes_back(hall, run)
    for folder in (again, fresh):
        assert hall.cli("fetch", run.run, folder).one()["trains"] == saved
        hall.cli("verify", folder).ok()
    assert {it.name: it.read_bytes() for it in again.glob("*.h5")} == {
        it.name: it.read_bytes() for it in fresh.glob("*.h5")
    }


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
