"""Open bugs of the copies of constants. See docs/known-issues.md."""

import expect
from membership.test_maintenance import await_trains

from storage.test_known_survival import known, require
from storage.test_survival import light
from storage.test_unsettled_shares import holders_of_constants
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@known("builders cannot give constants back to storage, and the run goes on for patience_s")
def test_no_train_is_saved_while_its_constants_have_no_copy_in_reach(rig):
    hall = rig.start(light(rig, modules=1, storage=7, extra_toml="[recovery]\npatience_s = 120\n"))
    expect.at_rest(hall)
    wait_for("the spare copy", lambda: len(holders_of_constants(hall, 1)) == 3)
    await_trains(run := hall.record_when_ready())
    with faults.paused(hall, *hall.spec.nodes("storage")):  # So that no copy is on the move.
        holders = holders_of_constants(hall, 1)
        died_at = faults.kill(hall, *holders)

    def saved_since():
        rows = hall.cli("ledger", run.run).lines()
        saved = [it["train_id"] for it in rows if it["outcome"] == "complete"]
        return run.trigger_of(max(saved)) > died_at

    def has_ended():
        return hall.cli("run", "show", run.run).one().get("end_cause")

    wait_for("a later train, or the run's end", lambda: saved_since() or has_ended(), 100)
    in_reach = set(holders_of_constants(hall, 1)) - set(holders)
    require(in_reach or not saved_since(), "trains were saved that nobody can read")
