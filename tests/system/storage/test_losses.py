"""A loss beyond parity ends cleanly: it is named, nothing hangs, and what is left can be had."""

import shutil

import archives
import expect
import h5py
from archive.test_export import MB, await_freed, resize_disks, with_archive
from catalog.small_halls import record
from membership.test_maintenance import await_trains
from membership.test_membership import add, edit

from storage.test_survival import light, recorded
from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for

SOON = "[recovery]\nrepair_after_s = 2\npatience_s = 5\n"
VICTIMS = ("storage-3", "storage-4")
MODULES = 8


def start(rig, dark=False, **changes):
    spec = light(rig, modules=MODULES, storage=5, trains_per_file=256, extra_toml=SOON, **changes)
    return rig.start(spec, dark=dark)


def take_disks(hall, *nodes):
    faults.kill(hall, *nodes)
    for node in nodes:
        hall.folders[node].rename(hall.folder / node)


def put_back(hall, node):
    shutil.rmtree(hall.folders[node], ignore_errors=True)
    (hall.folder / node).rename(hall.folders[node])
    hall.revive(node)


def fragments_in(paths):
    """The modules and trains of which these files have frames."""
    found = set()
    for path in paths:
        with h5py.File(path) as file:
            ((name, source),) = file["INSTRUMENT/HLS_DET_AGIPD1M-1/DET"].items()
            module = int(name.partition("CH")[0])
            found |= {(module, int(train)) for train in source["image/trainId"][:].ravel()}
    return found


def destroyed_in(summary):
    return {
        (module, train)
        for span in summary["destroyed"]["trains"]
        for module in span["modules"]
        for train in range(span["first_train"], span["last_train"] + 1)
    }


def test_a_run_that_loses_two_disks_finishes_and_gives_all_that_is_left(rig):
    hall = start(rig)
    await_trains(run := hall.record())
    take_disks(hall, *VICTIMS)
    hall.revive(*VICTIMS)
    await_trains(run)
    hall.cli("run", "stop").ok()
    run.wait(timeout_s=40)

    summary = hall.cli("run", "show", run.run).one()
    destroyed = destroyed_in(summary)
    trains = range(summary["first_train"], summary["last_train"] + 1)
    assert 0 < summary["damaged_trains"] < summary["complete"] == len(trains)
    assert "Destroyed   modules" in hall.cli("run", "show", run.run, as_json=False).out
    assert "DAMAGED" in hall.cli("run", "list", as_json=False).out
    rows = hall.cli("ledger", run.run).lines()
    assert destroyed == {
        (module, row["train_id"]) for row in rows for module in row.get("destroyed_modules", [])
    }
    assert "storage has lost modules" in hall.cli("ledger", run.run, as_json=False).out
    verified = hall.cli("verify", run.run, as_json=False)
    assert verified.code == 1 and "for lack of modules" in verified.out, verified
    assert f"{summary['damaged_trains']} unreadable" in verified.out

    left = {(module, train) for module in range(MODULES) for train in trains} - destroyed
    folder = rig.folder / "left"
    assert hall.cli("fetch", run.run, folder).code == 1
    assert fragments_in(folder.glob(archives.FRAMES)) == left
    assert fragments_in(hall.stored_files(run.run)) == left
    assert hall.cli("verify", folder).code == 1
    exports = [rig.folder / "exported", rig.folder / "exported-then-fetched"]
    for exported in exports:
        reply = hall.cli("export", run.run, exported, as_json=False)
        assert fragments_in(exported.glob(archives.FRAMES)) == left, reply
        assert reply.code == 1 and "all that is left" in reply.err, reply
        assert {it.name for it in exported.glob("*.h5")} == {it.name for it in folder.glob("*.h5")}
        assert hall.cli("verify", exported).code == 1
    assert not listed(hall, run.run)["archived"]

    faults.kill(hall, VICTIMS[0])
    put_back(hall, VICTIMS[0])
    wait_for("the trains to be back", lambda: not listed(hall, run.run)["damaged"])
    archives.fetched(hall, run.run, folder)
    assert fragments_in(folder.glob(archives.FRAMES)) == left | destroyed
    for command, exported in zip(("export", "fetch"), exports, strict=True):
        hall.cli(command, run.run, exported).ok()
        hall.cli("verify", exported).ok()
        assert fragments_in(exported.glob(archives.FRAMES)) == left | destroyed
    expect.repaired(hall, run)
    expect.reads_back(hall, run)


def test_two_nodes_that_stay_away_hold_up_neither_a_run_nor_a_drain(rig):
    hall = start(rig)
    old = recorded(hall)
    await_trains(run := hall.record())
    take_disks(hall, *VICTIMS)
    hall.cli("run", "stop").ok()
    run.wait(timeout_s=40)
    hall.cli("drain", "storage-2", timeout_s=60).ok()
    for each in (old, run):
        assert hall.cli("run", "show", each.run).one()["destroyed"]["unheard"] == list(VICTIMS)

    put_back(hall, VICTIMS[0])
    wait_for("the trains to be back", lambda: not listed(hall, old.run)["damaged"])
    expect.reads_back(hall, old)


def test_two_dead_nodes_can_be_dropped_once_the_loss_is_recorded(rig):
    hall = start(rig)
    run = recorded(hall)
    faults.kill(hall, *VICTIMS)
    wait_for("the loss", lambda: listed(hall, run.run)["damaged"])
    edit(rig, hall, storage=3)
    wait_for("the reload", lambda: hall.cli("reload").code == 0)


def test_a_drain_ends_although_a_train_cannot_be_rebuilt(rig):
    hall = rig.start(light(rig, storage=3, modules=4, hall_keys={"redundancy": False}), dark=False)
    run = recorded(hall).run
    whole = fragments_in(hall.stored_files(run))
    archives.damage_last_train(damaged := min(hall.stored_files(run)))
    hall.cli("drain", damaged.parents[2].name, timeout_s=60).ok()
    (gone,) = destroyed_in(hall.cli("run", "show", run).one())
    folder = rig.folder / "left"
    assert hall.cli("fetch", run, folder).code == 1
    assert fragments_in(folder.glob(archives.FRAMES)) == whole - {gone}


def test_the_bytes_of_a_damaged_only_copy_stay_and_count_again_once_they_read(rig):
    hall = rig.start(light(rig, storage=1, hall_keys={"redundancy": False}), dark=False)
    run = recorded(hall)
    sound = (path := min(hall.stored_files(run.run))).read_bytes()
    with path.open("r+b", buffering=0) as file:
        archives.damage_last_train(path)
        place = path.read_bytes().index(b"rotrotrot")
        assert hall.cli("verify", run.run).code == 1
        wait_for("the loss", lambda: listed(hall, run.run)["damaged_trains"] == 1)
        wait_for("rest", lambda: hall.cli.status()["storage-0"]["ranges_to_check"] == 0)
        file.seek(place)
        file.write(sound[place : place + 9])
    wait_for("the train", run.verified)
    wait_for("the catalog", lambda: not listed(hall, run.run)["damaged"])


def test_a_run_is_refused_while_storage_lacks_its_constants(rig):
    # Replayed frames have light, so a second dark run of them may rightly be passed over.
    hall = start(rig, dark=True, synthetic=True)
    lenders = [*hall.spec.nodes("frontend"), *hall.spec.nodes("builder")]
    faults.kill(hall, *lenders)
    shutil.rmtree(hall.folder / "data/.cache", ignore_errors=True)
    take_disks(hall, "storage-2", *VICTIMS)
    hall.revive("storage-2", *VICTIMS, *lenders)

    def refusal():
        reply = hall.cli("run", "start", "--trains", 1)
        assert reply.code == 3, reply
        return reply.err

    # If the constants had begun to move, it first says that their nodes came back empty.
    wait_for("the reason", lambda: "no longer has dark run 1's constants" in refusal(), 120)
    record(hall, "--processing", "raw")
    dark = hall.take_dark()
    assert dark.history.totals["constants"]["why_unused"] is None
    archives.fetched(hall, run := record(hall), rig.folder / "new")
    assert listed(hall, run)["processing"] == "offset"
    assert listed(hall, run)["dark_run"] == dark.run


def test_a_node_is_drained_of_a_freed_run_after_two_others_have_died(rig):
    hall, _ = with_archive(rig, 200 * MB)
    run = recorded(hall, 300)
    resize_disks(hall, 70 * MB)
    await_freed(hall, run, sum(row.saved for row in run.history.ledger))
    add(rig, hall, "storage")
    faults.kill(hall, "storage-2", "storage-3")
    hall.cli("drain", "storage-1", timeout_s=25).ok()  # Sooner than patience_s.
