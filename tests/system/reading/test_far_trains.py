"""A choice of trains that a run will never reach."""

from catalog.small_halls import tiny


def test_a_fetch_of_the_highest_train_id_from_an_open_run_returns(rig):
    hall = rig.start(tiny(rig), dark=False)
    run = hall.cli("run", "start").one()["run"]
    reply = hall.cli("fetch", run, rig.folder / "far", "--trains", f"{2**63 - 1}:", timeout_s=60)
    assert (reply.one()["trains"], reply.one()["complete"]) == (0, False)
