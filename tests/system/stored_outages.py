"""Halls that release 0.4.0 left after a merge, after a power cut, and with trains given up.

They were stored with that release's program in TRAINLINE. See stored_halls.py for the command, and
for which etcd to use.
"""

import json
import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import expect
import stored_halls

from trainline_check.rig import faults
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.waiting import wait_for

LOW, HIGH = ["storage-0", "storage-1"], ["storage-2", "storage-3"]
LONG_AGO_S = -5 * 365 * 86400  # So that no machine's clock takes an open run to be under way.


def spec_in(folder):
    return replace(stored_halls.spec_in(folder), storage=4)


def outcomes(hall):
    """Of each train that has a verdict, by run."""
    return {
        str(run["run"]): {
            str(row["train_id"]): row["outcome"] for row in hall.cli("ledger", run["run"]).lines()
        }
        for run in hall.cli("run", "list").lines()
    }


def record(hall):
    hall.cli("run", "start", "--trains", 10, "--wait").ok()


def begin_a_run(hall):
    hall.cli("run", "start").ok()
    wait_for("trains", lambda: hall.cli("run", "list").one()["complete"] > 20)


def merged(hall):
    record(hall)
    faults.kill(hall, *LOW)
    record(hall)
    hall.kill_everything()
    for node in hall.spec.nodes("control"):
        hall.wipe(node)
    hall.launch(*(rest := [node for node in hall.spec.nodes() if node not in HIGH]))
    expect.warning(hall, "trainline recover", timeout_s=60)
    hall.cli("recover").ok()
    hall.await_up(rest)
    record(hall)
    hall.revive(*HIGH)
    wait_for("the merge", lambda: len(hall.cli("run", "list").lines()) == 3)


def given_up(hall):
    begin_a_run(hall)
    hall.kill_everything()
    hall.revive(*(node for node in hall.spec.nodes() if node not in HIGH))
    expect.warning(hall, "stays open", timeout_s=60)
    hall.cli("recover", "--give-up").ok()

    def is_decided():
        run = hall.cli("run", "list").one()
        decided = run["complete"] + run["partial"] + run["lost"]
        return run["last_train"] and decided > run["last_train"] - run["first_train"]

    wait_for("the verdicts", is_decided, 60)


def store(name, story, folder, base_port):
    write_replay(folder / "input", stored_halls.SHAPE, blocks=5, seed=1)
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.wrappers = dict.fromkeys(hall.spec.nodes(), WrongClock(folder, LONG_AGO_S).wrapper)
        hall.start()
        story(hall)
        (folder / "account.json").write_text(json.dumps(outcomes(hall)))
    (folder / "data/control-0/etcd/sole-survivor").touch()
    kept = ["input", "account.json", "data/control-0/etcd", "data/storage-*/runs"]
    kept += ["data/storage-*/identity.json", "data/*/catalog-*"]
    stored_halls.pack(f"0.4.0-{name}", folder, kept)


if __name__ == "__main__":
    for name, story in {"merged": merged, "power-cut": begin_a_run, "given-up": given_up}.items():
        with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
            store(name, story, Path(scratch, "hall"), port)
