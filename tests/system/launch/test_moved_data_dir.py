"""`down` after `data_dir` has changed."""

from dataclasses import replace

from catalog.small_halls import tiny
from membership.test_membership import edit


def test_down_stops_all_nodes_after_one_has_moved_to_a_new_data_dir(rig):
    hall = rig.start(tiny(rig, hall_keys={"id": "moving"}), dark=False)
    hall.cli("down", "builder-0").ok()
    edit(rig, hall, hall_keys={"id": "moving", "data_dir": "elsewhere"})
    hall.cli("up", "builder-0", "--detach", "--no-restart")
    hall.cli("down").ok()
    assert not [process.name for process in hall.processes()]


def test_down_spares_another_hall_that_was_started_from_the_same_path(rig):
    hall = rig.start(tiny(rig), dark=False)
    pids = {name: node["pid"] for name, node in hall.cli.status().items()}
    first = hall.cli.config.read_text()
    second = replace(hall.spec, hall_keys={"data_dir": "second"})
    second.write(hall.cli.config, rig.base_port + 2000)
    hall.cli("up", "--detach").ok()
    assert hall.cli("down").one() == {"stopped": len(pids)}
    hall.cli.config.write_text(first)
    assert {name: node["pid"] for name, node in hall.await_up().items()} == pids
