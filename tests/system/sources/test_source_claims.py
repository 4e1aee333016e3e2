"""What a run is said to survive holds for its further sources too."""

from catalog.small_halls import happens
from device_halls import trainline
from storage.test_declared_survival import SOON
from storage.test_survival import light

from sources.instrument import EVENTS, TOML, measured
from trainline_check.rig import faults
from trainline_check.rig.waiting import paths_in, wait_for


def test_ledger_claims_nothing_while_a_source_has_one_copy(rig):
    toml = SOON + TOML.replace("late_s = 6", "late_s = 600")
    hall = rig.start(light(rig, storage=3, extra_toml=toml), dark=False)
    connection = trainline.connect(hall.cli.config, timeout=30)
    source = connection.source(EVENTS)
    run = connection.start_run(4)
    assert source.send(run.first_train, measured(EVENTS, run.first_train)).wait() == "stored"

    def claims():
        return "trains survive" in hall.cli("ledger", run.number, as_json=False).text

    # The source's range stays open, so only the frames are repaired.
    wait_for("sealed frames", lambda: hall.stored_files(run.number))
    wait_for("the claim", claims)
    faults.kill(hall, paths_in(hall.folder, "data/*/runs/r0001-*/*.log")[0].parts[-4])
    assert not happens(claims, 10)
