"""Storage nodes with several disks, one of which dies, hangs, fills, lags or is taken away."""

import os
import shutil
import time
from contextlib import closing
from urllib.request import urlopen

import expect
import pytest
from extra_data import RunDirectory
from halls import need_privileges

from trainline_check.rig import faults, injected
from trainline_check.rig.disks import VolatileDisk, filled, memory_disk, small_disk
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import paths_in, sleep_until, wait_for

NODE = "storage-1"


def with_disks(rig, names="abcd", **changes):
    return rig.spec(hall_keys={"disks": list(names), **changes.pop("hall_keys", {})}, **changes)


def with_own_disks(rig):
    """Each node is alone on its machine, so it has all four, and files enough for each."""
    hosts = {f"storage-{index}": f"127.0.0.{2 + index}" for index in range(rig.base.storage)}
    return with_disks(rig, hosts=hosts, modules=12, frames=16)


def ext4_at(rig, path, among="", their_bytes=100_000_000_000):
    """It and the disks `among` are in memory. The machine's own disk may be busy, and a node gives
    no file for 2 minutes to a disk that it has found slower than the others."""
    need_privileges()
    for name in among:
        rig.stack.enter_context(memory_disk(rig.folder / "hall" / name, their_bytes))
    rig.stack.enter_context(memory_disk(images := rig.folder / "images", 5_000_000_000))
    disk = VolatileDisk(rig.folder / "hall" / path, images / "disk.img", 4_000_000_000)
    return rig.stack.enter_context(closing(disk))


def disks_of(hall, node=NODE):
    return {disk["path"].rpartition("/")[2]: disk for disk in hall.cli.status()[node]["disks"]}


def await_state(hall, name, *states, node=NODE):
    wait_for(f"{name} to be {states}", lambda: disks_of(hall, node)[name]["state"] in states, 30)
    hall.await_up()  # So that the judges read the disks that are now in use.


def sealed_in(*folders):
    """Each sealed file, with what would change if it were written again."""
    paths = [path for folder in folders for path in paths_in(folder, "runs/*/*")]
    sealed = [path for path in paths if path.suffix in (".h5", ".sealed")]
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in sealed}


def recording_on(hall, name, node=NODE):
    """An open-ended run that has a file open on this disk."""
    run = hall.record()
    folder = hall.folder / name / node / f"runs/r{run.run:04}"
    wait_for("a file on the disk", lambda: list(folder.glob("module*.log")), every_s=0.02)
    return run


def stop_after(hall, trains):
    sleep_until(time.time() + trains / hall.spec.rate_hz)
    hall.cli("run", "stop").ok()


def restart_with(rig, hall, spec):
    hall.cli("down").ok()
    injected.ended(*spec.nodes())
    spec.write(hall.folder / "hall.toml", rig.base_port)
    hall.start()


def metrics_of(hall, node):
    host = hall.spec.hosts.get(node, "127.0.0.1")
    with urlopen(f"http://{host}:{hall.cli.status()[node]['ports'][1]}/metrics") as reply:
        return reply.read().decode()


def test_a_disk_dies_and_only_its_share_is_rebuilt_and_it_is_replaced_during_the_run(
    rig, record_property
):
    disk = ext4_at(rig, f"b/{NODE}", among="abcd")
    hall = rig.start(with_own_disks(rig))
    earlier = hall.record(seconds=6.4)
    expect.flawless(hall, earlier)
    assert not expect.warnings(hall)
    folders = [hall.folder / name / NODE for name in "abcd"]
    assert all(sealed_in(folder) for folder in folders)
    others = sealed_in(*(set(hall.folder.glob("?/storage-*")) - {folders[1]}))

    def repaired():
        status = hall.cli.status()
        return {node: status[node]["repaired_bytes"] for node in hall.spec.nodes("storage")}

    run = recording_on(hall, "b")
    before = repaired()
    disk.cut_power()
    await_state(hall, "b", "failed")
    expect.warning(hall, NODE, f"{hall.folder / 'b'} has failed")
    assert f'in_use{{node="{NODE}",role="storage",disk="{hall.folder}/b"}} 0' in metrics_of(
        hall, NODE
    )
    assert f"{hall.folder / 'b'}" in hall.cli("doctor", as_json=False).text
    assert hall.cli("doctor").code == 1
    written = disks_of(hall)["b"]["written_bytes"]
    expect.repaired(hall, earlier)

    disk.replace()
    await_state(hall, "b", "ok")
    wait_for("trains on the new disk", lambda: list(folders[1].glob("runs/*/*.h5")))
    hall.cli("run", "stop").ok()
    expect.survives(hall, run)
    rebuilt = {node: count - before[node] for node, count in repaired().items()}
    record_property("rebuilt_of_lost", (rebuilt[NODE], written))
    assert 0.9 * written <= rebuilt[NODE] <= 1.1 * written
    assert others.items() <= sealed_in(*hall.folder.glob("?/storage-*")).items()
    for each in (earlier, run):
        expect.stored_pixels_right(hall, each)
    trains = RunDirectory(hall.stored_files(run.run)[0].parent).train_ids
    assert trains and set(trains) <= {row.train_id for row in run.history.ledger}


def test_the_nodes_of_one_machine_survive_the_loss_of_a_disk_that_they_share(rig):
    disk = ext4_at(rig, "b")
    for name in "acd":  # A node with a far smaller disk would be given no module.
        rig.stack.enter_context(small_disk(rig.folder / "hall" / name, 4_000_000_000))
    hall = rig.start(with_disks(rig), dark=False)
    assert hall.cli("status").one()["survives"] == {"node": True, "disk": True, "machine": False}
    for command in ("status", "doctor"):
        assert "any one storage node or disk" in hall.cli(command, as_json=False).text
    hall.take_dark()
    earlier = hall.record(seconds=3)
    earlier.wait()
    run = recording_on(hall, "b")
    disk.cut_power()
    for node in hall.spec.nodes("storage"):
        await_state(hall, "b", "failed", node=node)
    stop_after(hall, 20)
    for each in (earlier, run):
        expect.survives(hall, each)


@pytest.mark.parametrize("fault", ["frozen", "unmounted"])
def test_a_disk_that_was_away_costs_no_train_and_leaves_each_file_once(rig, fault):
    disk = ext4_at(rig, f"b/{NODE}", among="abcd")
    hall = rig.start(with_own_disks(rig))
    earlier = hall.record(seconds=6.4)
    earlier.wait()
    run = recording_on(hall, "b")
    with getattr(disk, fault)():
        await_state(hall, "b", "hung" if fault == "frozen" else "missing")
        stop_after(hall, 20)
        for each in (earlier, run):
            expect.reads_back(hall, each)
            wait_for("redundancy", each.verified)
        assert hall.cli.status()[NODE]["state"] == "up"
        if fault == "unmounted":
            faults.kill(hall, NODE)
            hall.revive(NODE)
            expect.warning(hall, NODE, "is not mounted")
            assert not list((hall.folder / "b" / NODE).rglob("identity.json"))
    await_state(hall, "b", "ok")
    for each in (earlier, run):
        expect.survives(hall, each)
        expect.stored_pixels_right(hall, each)
    wait_for("the open parts to go", lambda: not paths_in(hall.folder, "?/*/runs/*/*.log"))


def test_a_file_goes_on_on_another_disk_when_its_own_fills(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(folder := rig.folder / "hall/b" / NODE, 1_000_000_000))
    hall = rig.start(with_own_disks(rig))
    run = recording_on(hall, "b")
    with filled(folder):
        await_state(hall, "b", "full")
        stop_after(hall, 20)
        expect.survives(hall, run)
        expect.stored_pixels_right(hall, run)
    await_state(hall, "b", "ok")


def test_a_slow_disk_is_named_and_spared(rig):
    need_privileges()
    for name in "abcd":
        rig.stack.enter_context(small_disk(rig.folder / "hall" / name, 1_000_000_000))
    slow = SlowDisks(rig.folder)
    spec = with_disks(rig, storage=1, hall_keys={"redundancy": False}, trains_per_file=64)
    hall = rig.start(spec, wrappers={"storage-0": slow.wrapper("storage-0")})
    run = recording_on(hall, "b", "storage-0")
    with slow.capped("storage-0", hall.spec.shape.fragment_bytes, only=hall.folder / "b"):
        await_state(hall, "b", "slow", node="storage-0")
        stop_after(hall, 20)
        expect.survives(hall, run)
    written = {name: it["written_bytes"] for name, it in disks_of(hall, "storage-0").items()}
    assert 2 * written.pop("b") < min(written.values())
    expect.stored_pixels_right(hall, run)


def test_disks_are_added_reordered_and_removed_in_a_hall_that_has_data(rig):
    hall = rig.start()
    runs = [hall.record(seconds=2)]
    runs[0].wait()
    homes = [hall.folders[node] for node in hall.spec.nodes("storage")]
    at_home = sealed_in(*homes)

    restart_with(rig, hall, with_disks(rig, "abc"))
    runs.append(hall.record(seconds=5))
    expect.flawless(hall, runs[1])
    assert sealed_in(*homes) == at_home
    on_disks = sealed_in(*hall.folder.glob("?/storage-*"))

    restart_with(rig, hall, with_disks(rig, "cab"))
    for run in runs:
        expect.flawless(hall, run)
    assert sealed_in(*hall.folder.glob("?/storage-*")) == on_disks

    # Every node loses these at once, which parity could not make up for.
    for names, dropped in (("c", "ab"), ("", "c")):
        restart_with(rig, hall, with_disks(rig, names))
        wait_for(
            "the files to move",
            lambda: all(set(disks_of(hall, it.name)) == {*(names or ["data"])} for it in homes),  # noqa: B023
        )
        for name in dropped:
            shutil.rmtree(hall.folder / name)
        for run in runs:
            expect.survives(hall, run)
            expect.stored_pixels_right(hall, run)
    hall.cli("run", "delete", runs[1].run, "--yes").ok()
    wait_for("its files to go", lambda: not hall.stored_files(runs[1].run))


def test_a_folder_that_is_not_the_nodes_or_is_listed_under_two_names_is_left_alone(rig):
    hall = rig.start(with_disks(rig, "ab"))
    run = hall.record(seconds=3.2)
    run.wait()
    hall.cli("down").ok()
    (hall.folder / "c").symlink_to(hall.folder / "a")
    shutil.copytree(hall.folder / "b/storage-0", stranger := hall.folder / "d" / NODE)
    before = sealed_in(stranger)
    restart_with(rig, hall, with_disks(rig))
    expect.warning(hall, NODE, "has the folder of storage-0")
    expect.warning(hall, NODE, "has the same folder as")
    for each in (run, hall.record(seconds=2)):
        expect.flawless(hall, each)
    hall.cli("run", "delete", run.run, "--yes").ok()
    wait_for("its files to go", lambda: not paths_in(hall.folder, f"[ab]/*/runs/r{run.run:04}"))
    assert before and sealed_in(stranger) == before


def test_a_node_that_lacks_a_disk_does_not_testify_that_trains_were_lost(rig):
    disk = ext4_at(rig, "a", among="b", their_bytes=3_000_000_000)
    hall = rig.start(with_disks(rig, "ab"))
    run = recording_on(hall, "a")
    run.await_trigger(run.first + 10)
    hall.kill_everything()
    with disk.unmounted():
        hall.start()
        expect.warning(hall, "stays open after an outage", timeout_s=30)
    for node in hall.spec.nodes("storage"):
        await_state(hall, "a", "ok", node=node)
    expect.reads_back(hall, run)
    expect.repaired(hall, run)


def test_a_fetch_fails_while_saved_trains_lie_behind_some_that_stay_open(rig):
    disk = ext4_at(rig, "a", among="b", their_bytes=3_000_000_000)
    # A raw run, since no train is saved while its constants are on the absent disk.
    hall = rig.start(with_disks(rig, "ab"), dark=False)
    run = recording_on(hall, "a")
    run.await_trigger(run.first + 10)
    hall.kill_everything()
    with disk.unmounted():
        hall.start()
        expect.warning(hall, "stays open after an outage", timeout_s=30)
        sleep_until(time.time() + 2)
        fetched = hall.cli("fetch", run.run, hall.folder / "so-far", "--modules", 0)
    assert fetched.code == 1 and "has had no verdict since an outage" in fetched.err


def test_a_hall_that_loses_its_data_dir_comes_back_from_its_disks(rig):
    hall = rig.start(with_disks(rig, "ab"))
    run = hall.record(seconds=2)
    expect.flawless(hall, run)

    def is_backed_up():
        own = next(hall.folders[NODE].glob("catalog-*")).read_bytes()
        return any(copy.read_bytes() == own for copy in hall.folder.glob(f"?/{NODE}/catalog-*[!t]"))

    wait_for("the catalog's copies", is_backed_up)
    hall.kill_everything()
    shutil.rmtree(hall.folder / "data")
    hall.start()
    expect.flawless(hall, run)
    expect.flawless(hall, hall.record(seconds=1))


def test_the_scrub_gets_on_during_a_run(rig):
    hall = rig.start(with_disks(rig))
    earlier = hall.record(seconds=1)
    earlier.wait()
    run = hall.record()
    victim = hall.stored_files(earlier.run)[0]
    with faults.paused(hall, victim.parents[2].name):
        modified = victim.stat().st_mtime_ns
        with open(victim, "r+b") as file:
            file.seek(victim.stat().st_size // 2)
            file.write(b"rot")
        os.utime(victim, ns=(modified, modified))
    expect.warning(hall, "found damage", timeout_s=60)
    hall.cli("run", "stop").ok()
    expect.survives(hall, run)
    expect.repaired(hall, earlier)


def test_a_machine_with_two_storage_nodes_is_lost_during_a_run(rig):
    hosts = {f"storage-{index}": f"127.0.0.{2 + index // 2}" for index in range(6)}
    hall = rig.start(rig.spec(storage=6, hosts=hosts))
    claim = "any one storage machine"
    wait_for("the coordinator's word", lambda: claim in hall.cli("status", as_json=False).text)
    earlier = hall.record(seconds=2)
    expect.flawless(hall, earlier)
    assert "any one storage machine" in hall.cli("verify", earlier.run, as_json=False).text
    run = hall.record(seconds=4)
    run.await_trigger(run.first + 10)
    gone = []
    for machine in (["storage-0", "storage-1"], ["storage-4", "storage-5"]):
        faults.kill(hall, *machine)
        gone += machine
        for node in machine:
            hall.wipe(node)
        for each in (earlier, run):
            expect.survives(hall, each, without=gone)
    assert "any one storage node" in hall.cli("verify", run.run, as_json=False).text


def test_a_hall_with_too_few_machines_says_what_it_survives(rig):
    hosts = {"storage-3": "127.0.0.2"}
    hall = rig.start(rig.spec(hosts=hosts), dark=False)
    said = "any one storage node, but not of 127.0.0.1, which has 3 of the 4"
    assert said in hall.cli("status", as_json=False).text
    assert said in hall.cli("doctor", as_json=False).text
    expect.flawless(hall, hall.record(seconds=1))
