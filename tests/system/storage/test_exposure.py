"""The hall never says that a train survives a loss which would destroy it."""

from glob import glob

import expect
from disks.test_shared_disks import start_on
from disks.test_unreadable_disks import OBEYS_FILE_MODES
from halls import need_privileges
from membership.test_maintenance import await_trains
from membership.test_membership import add

from storage.test_salvage import crash_before_parity
from storage.test_survival import MACHINE, await_claim, light, on
from trainline_check.rig import faults
from trainline_check.rig.disks import small_disk
from trainline_check.rig.waiting import paths_in, wait_for

SECOND_MACHINE = ("storage-2", "storage-3")
ONLY_A_NODE = {"node": True, "disk": False, "machine": False}


def survives(hall):
    """A client that stalls past its patience hears nobody, and so claims nothing."""

    def informed():
        status = hall.cli("status").one()
        knows = any(it["role"] == "control" and "exposed_runs" in it for it in status["nodes"])
        return knows and status["survives"]

    return wait_for("the coordinator's word", informed, 60)


def claims(hall, loss):
    return survives(hall)[loss]


def figures(hall, key):
    return [node.get(key) for node in hall.cli.status().values()]


def mount(rig, **file_systems):
    """Makes each disk a link to a folder on the file system that is named for it."""
    need_privileges()
    for name in set(file_systems.values()):
        rig.stack.enter_context(small_disk(rig.folder / name, 2_000_000_000))
    (rig.folder / "hall").mkdir(exist_ok=True)
    for disk, name in file_systems.items():
        (rig.folder / name / disk).mkdir()
        (rig.folder / "hall" / disk).symlink_to(rig.folder / name / disk)


def has_parked(hall):
    logs = paths_in(hall.folder, "data/builder-*/**/*.log")
    return any("parked the pieces of" in log.read_text() for log in logs)


def test_no_machine_is_claimed_while_trains_are_saved_on_the_only_one_that_answers(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)), dark=False)
    run = hall.record()
    await_trains(run)
    with faults.paused(hall, *SECOND_MACHINE) as since:

        def has_saved_one():
            rows = run.history.heard().items()
            return any(row.saved and run.trigger_of(train) > since + 1 for train, row in rows)

        wait_for("a train to be saved", has_saved_one)
        assert not claims(hall, "machine")
        for command in (["status"], ["doctor"]):
            assert MACHINE not in hall.cli(*command, as_json=False).text
    hall.cli("run", "stop").ok()
    run.wait()
    await_claim(hall, run, MACHINE)
    wait_for("the claim", lambda: claims(hall, "machine"))


def test_no_machine_is_claimed_of_adopted_trains_whose_parity_the_other_one_refused(rig):
    need_privileges()
    toml = "[recovery]\npatience_s = 5"
    spec = light(rig, modules=4, trains_per_file=256, extra_toml=toml, **on(0, 0, 1, 1))
    hall = rig.start(spec, dark=False, wrappers=dict.fromkeys(SECOND_MACHINE, OBEYS_FILE_MODES))
    run = crash_before_parity(hall)
    folders = [hall.folders[node] / "runs/r0001" for node in SECOND_MACHINE]
    for folder in folders:
        folder.chmod(0o555)
    hall.launch(*spec.nodes())
    wait_for("the verdicts", lambda: run.last in run.history.heard(), 120)
    assert not (any(row.saved for row in run.history.heard().values()) and claims(hall, "machine"))
    for folder in folders:
        folder.chmod(0o755)
    wait_for("the claim", lambda: claims(hall, "machine"), 120)


def test_no_disk_is_claimed_while_two_nodes_have_open_files_on_one(rig):
    mount(rig, a="x", b="y", c="z")
    hall = start_on(rig, "abc", trains_per_file=1024)
    await_trains(hall.record())
    wait_for("the claim", lambda: claims(hall, "disk"), 30)
    (hall.folder / "a").rename(hall.folder / "away")
    (hall.folder / "a").touch()
    wait_for("the claim to go", lambda: not claims(hall, "disk"), 30)


def test_no_disk_is_claimed_if_two_of_the_disks_are_one_file_system(rig):
    mount(rig, a="x", b="x", c="y")
    hall = start_on(rig, "abc")
    wait_for("the count", lambda: any(figures(hall, "ranges_on_shared_disks")), 30)
    wait_for("only a node to be claimed", lambda: survives(hall) == ONLY_A_NODE, 30)


def test_no_machine_is_claimed_if_all_nodes_of_the_other_one_are_drained(rig):
    hall = rig.start(light(rig, **on(0, 0, 1, 1)), dark=False)
    hall.cli("down").ok()
    for node in SECOND_MACHINE:
        (hall.folders[node] / "drain").touch()  # As 0.3.1 allowed.
    hall.start()
    hall.take_dark()
    assert not claims(hall, "machine")
    expect.warning(hall, "the loss of one storage machine could destroy")


def test_a_node_that_is_added_on_the_same_disks_gets_no_file_of_the_open_range(rig):
    spec = light(
        rig, storage=4, modules=8, hall_keys={"disks": list("abcde")}, trains_per_file=2048
    )
    hall = rig.start(spec, dark=False)
    run = hall.record()
    await_trains(run)
    node = add(rig, hall, "storage")
    await_trains(run, 30)
    # It does stand in while all the others but one stall, since trains need two nodes.
    assert not glob(f"?/{node}/runs/*/*-S00000*", root_dir=hall.folder) or has_parked(hall)


def test_a_node_that_is_added_on_the_same_disks_takes_part_in_a_later_range(rig):
    hall = start_on(rig, "abcd", trains_per_file=32)
    await_trains(hall.record())
    node = add(rig, hall, "storage")
    wait_for("its share", lambda: glob(f"?/{node}/runs/*/*.h5", root_dir=hall.folder))
