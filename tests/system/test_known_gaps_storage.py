"""Open bugs of storage nodes that are replaced, dropped or full. See the README's known issues."""

from halls import need_privileges
from test_known_gaps_catalog import HIGH, LOW, tiny
from test_known_requests import known
from test_salvage import crash_before_parity
from test_survival import on
from test_unreadable_disks import OBEYS_FILE_MODES

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for


@known("after patience_s, a train is adopted with whatever parity could be written")
def test_an_adopted_train_survives_a_machines_loss_though_the_other_took_no_parity(rig):
    need_privileges()
    toml = "[recovery]\npatience_s = 5"
    spec = tiny(rig, modules=4, trains_per_file=256, extra_toml=toml, **on(0, 0, 1, 1))
    wrappers = dict.fromkeys(HIGH, OBEYS_FILE_MODES)
    run = crash_before_parity(hall := rig.start(spec, dark=False, wrappers=wrappers))
    for node in HIGH:
        (hall.folders[node] / "runs/r0001").chmod(0o555)
    hall.launch(*spec.nodes())
    wait_for("the verdicts", lambda: run.last in run.history.heard())
    faults.kill(hall, *LOW)
    fetch = hall.cli("fetch", run.run, rig.folder / "fetched", "--trains", f"{run.last}:{run.last}")
    assert not run.history.heard()[run.last].saved or fetch.code == 0, fetch.text
