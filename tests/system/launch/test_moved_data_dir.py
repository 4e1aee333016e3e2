"""`down` after `data_dir` has changed."""

from catalog.small_halls import tiny
from membership.test_membership import edit


def test_down_stops_all_nodes_after_one_has_moved_to_a_new_data_dir(rig):
    hall = rig.start(tiny(rig, hall_keys={"id": "moving"}), dark=False)
    hall.cli("down", "builder-0").ok()
    edit(rig, hall, hall_keys={"id": "moving", "data_dir": "elsewhere"})
    hall.cli("up", "builder-0", "--detach", "--no-restart")
    hall.cli("down").ok()
    assert not [process.name for process in hall.processes()]
