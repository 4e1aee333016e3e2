"""A hall of release 0.6.0 with trains that were given up, and a setting that only a depot has.

See stored_halls.py for the command, and for which etcd to use.
"""

import json
import tempfile
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import expect
import stored_halls
import stored_outages
from stored_halls import MOTOR

from trainline_check.rig import faults
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.waiting import wait_for

SPEED = 7.5


def spec_in(folder):
    devices = stored_halls.device_spec()
    runs = stored_outages.spec_in(folder)
    return replace(runs, hall_keys=devices.hall_keys, extra_toml=devices.extra_toml)


def give_up(hall):
    stored_outages.begin_a_run(hall)
    absent = [*hall.spec.nodes("frontend", "builder"), *stored_outages.HIGH]
    faults.kill(hall, *absent)
    time.sleep(1)
    hall.cli("run", "stop")  # It and the next are in force, but too few nodes confirm them.
    expect.warning(hall, "stays open", timeout_s=120)
    hall.cli("recover", "--give-up")
    wait_for("a verdict", lambda: hall.cli("run", "list").one()["lost"] > 0, 60)
    hall.revive(*absent)
    hall.cli("run", "wait", 1, timeout_s=120)


def store(folder, base_port):
    write_replay(folder / "input", stored_halls.SHAPE, blocks=5, seed=1)
    with closing(OwnHall(spec_in(folder), folder, base_port)) as hall:
        hall.start()
        give_up(hall)
        (folder / "account.json").write_text(json.dumps(stored_outages.outcomes(hall)))
        hall.cli("set", MOTOR, "speed", 3, "--wait").ok()
        faults.kill(hall, "control-1", "control-2")
        hall.cli("set", MOTOR, "speed", SPEED, "--wait").ok()
    depot = "data/control-0/settings-depot.sqlite*"
    stored_halls.pack_hall("0.6.0-depot", folder, ["input", "account.json", depot])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port:
        store(Path(scratch, "hall"), port)
