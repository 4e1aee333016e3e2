"""A fetch while the run records gives all that is saved, and nothing that it cannot stand for."""

import archives

from trainline_check.rig.archive import listed
from trainline_check.rig.waiting import wait_for

MOTOR = '[[devices]]\nname = "MOTOR"\nclass = "motor"\nrecord = true\n'
SERVER = "device-server-0"


def with_recorded_motor(rig):
    keys = {"extra_toml": MOTOR, "hall_keys": {"device_servers": 1}, "trains_per_file": 1024}
    hall = rig.start(archives.spec_of(rig, frames=2, **keys), dark=False)
    hall.await_up([SERVER])
    return hall


def saved_in_a_row(hall):
    rows = {row["train_id"]: row["outcome"] for row in hall.cli("ledger", 1).lines()}
    train, saved = listed(hall, 1)["first_train"], 0
    while train in rows:
        saved += rows[train] != "lost"
        train += 1
    return saved


def test_a_fetch_has_all_that_was_saved_before_it_though_device_values_come_later(rig):
    hall = with_recorded_motor(rig)
    hall.record()
    for _ in range(5):
        saved = wait_for("saved trains", lambda: saved_in_a_row(hall))
        assert hall.cli("fetch", 1, rig.folder / "out").one()["trains"] >= saved


def test_device_values_that_came_after_a_choice_of_trains_was_fetched_are_added(rig):
    hall = with_recorded_motor(rig)
    archives.record(hall, 20)
    choice = ["fetch", 1, rig.folder / "out", "--trains", f":{listed(hall, 1)['first_train'] + 1}"]
    hall.cli(*choice).ok()
    (values,) = (rig.folder / "out").glob("*-DA01-*")
    values.unlink()
    lines = archives.manifest_of(values.parent)
    for line in lines:
        line.get("files", [])[:] = [it for it in line.get("files", []) if it["name"] != values.name]
    archives.write_manifest(values.parent, lines)
    hall.cli(*choice).ok()
    assert values.exists()


def test_a_master_file_that_was_never_listed_leaves_with_the_short_files_that_it_names(rig):
    hall = rig.start(archives.spec_of(rig, frames=2, trains_per_file=1024), dark=False)
    run, folder = hall.record(), rig.folder / "out"
    wait_for("short files", lambda: hall.cli("fetch", 1, folder).one()["trains"])
    (folder / "r0001.nxs").write_text("left by a fetch that was killed")
    hall.cli("run", "stop").ok()
    run.wait()
    hall.cli("fetch", 1, folder).ok()
    assert list(folder.rglob("*.nxs")) == [folder / "changed/r0001.nxs"]
