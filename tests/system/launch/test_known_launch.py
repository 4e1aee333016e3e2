"""Open bugs of starting and stopping nodes, and of commands. See docs/known-issues.md."""

from catalog.small_halls import tiny
from membership.test_membership import edit
from recording.test_known_requests import known


@known("`down` goes by the file's path only if `data_dir` has led it to no node")
def test_down_stops_all_nodes_after_one_has_moved_to_a_new_data_dir(rig):
    hall = rig.start(tiny(rig, hall_keys={"id": "moving"}), dark=False)
    hall.cli("down", "builder-0").ok()
    edit(rig, hall, hall_keys={"id": "moving", "data_dir": "elsewhere"})
    hall.cli("up", "builder-0", "--detach", "--no-restart")
    hall.cli("down").ok()
    assert not [process.name for process in hall.processes()]
