"""Nodes, clients and programs that serve devices learn the roster from the hall."""

import shutil
import time

import device_halls
import expect
import science
from device_halls import trainline
from devices.test_python_devices import table
from live.test_lasting_clients import SMALL
from storage.test_survival import light, recorded

from membership.test_membership import add, drain_and_destroy, edit
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

MOTOR = '[[devices]]\nname = "M"\nclass = "motor"\n'


class Gauge(device_halls.Measured):
    pressure = trainline.Property(1.0)


def test_a_python_device_is_reached_through_an_added_control_node(rig):
    hall, _ = device_halls.start(rig, MOTOR + table("G", "Gauge"), modules=1)
    first = hall.spec.nodes("control")
    with trainline.Server(hall.cli.config, "lab", Gauge):
        add(rig, hall, "control")
        hall.cli("reload").ok()
        faults.kill(hall, *first)
        hall.cli("get", "M", "speed", "--timeout", 30).ok()
        assert hall.cli("get", "G", "pressure").code == 0


def test_a_client_whose_file_lacks_the_added_storage_nodes_reads_from_them(rig):
    hall = rig.start(light(rig, storage=2), dark=False)
    stale = shutil.copy(hall.cli.config, hall.folder / "stale.toml")
    run = recorded(hall)
    for old in ("storage-0", "storage-1"):
        add(rig, hall, "storage")
        drain_and_destroy(hall, old)
    own, hall.cli.config = hall.cli.config, stale
    try:
        hall.cli("verify", run.run).ok()
        expect.reads_back(hall, run)
    finally:
        hall.cli.config = own


def test_nodes_that_restart_with_an_older_file_do_not_put_the_roster_back(rig):
    hall = rig.start(light(rig, storage=2), dark=False)
    add(rig, hall, "storage")
    roster = hall.cli.status()["control-1"]["roster"]
    stale = ("control-0", "builder-0")
    faults.kill(hall, *stale)
    edit(rig, hall, storage=2)
    hall.launch(*stale)
    hall.await_up(stale)
    edit(rig, hall, storage=3)
    time.sleep(2)
    wait_for(
        "agreement", lambda: {it.get("roster") for it in hall.cli.status().values()} == {roster}
    )


def test_a_connection_from_before_nodes_were_added_calls_no_train_lost(rig):
    hall = science.start(rig, storage=6, **SMALL | {"modules": 5})
    old = hall.cli.config.with_name("old.toml")
    old.write_text(hall.cli.config.read_text().replace("storage = 6", "storage = 3"))
    assert trainline.connect(old).start_run(2).wait().verify() == []
