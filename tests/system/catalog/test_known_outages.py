"""Open bugs of the catalog after an outage. See docs/known-issues.md."""

from storage.test_known_survival import known, require

from catalog.small_halls import HIGH, happens, record, tiny
from catalog.test_stale_catalog import EARLY, copy_folders, put_back, start_without_the_late
from trainline_check.rig.waiting import wait_for


@known("control nodes cannot tell that their disks are intact")
def test_intact_control_nodes_serve_the_catalog_while_half_of_storage_is_down(rig):
    hall = rig.start(tiny(rig, storage=4), dark=False)
    run = record(hall)
    hall.kill_everything()
    hall.launch(*(node for node in hall.spec.nodes() if node not in HIGH))

    def is_served():
        return hall.cli("run", "show", run).code == 0

    def is_withheld():
        return "catalog is not served" in hall.cli("status").text

    wait_for("the control nodes", lambda: is_withheld() or is_served(), 90)
    require(happens(is_served, 10), "the catalog is withheld")


@known("the hall goes on from the folders that have answered first")
def test_a_run_that_too_many_folders_have_forgotten_returns_with_the_one_that_has_it(rig):
    hall = rig.start(tiny(rig, storage=3), dark=False)
    old = [*hall.spec.nodes("control"), *EARLY]
    record(hall)
    hall.kill_everything()
    copy_folders(hall, old)
    hall.revive(*(node for node in hall.spec.nodes() if node != "storage-0"))
    run = record(hall)
    hall.kill_everything()
    put_back(hall, old)
    hall.await_up(start_without_the_late(hall))
    wait_for("the catalog", lambda: hall.cli("run", "list").code == 0)
    hall.revive("storage-2")
    require(happens(lambda: hall.cli("run", "show", run).code == 0, 10), "it stays forgotten")
