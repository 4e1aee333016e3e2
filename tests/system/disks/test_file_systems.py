"""File systems differ: in quotas, inodes, locks, holes, and what removing an open file does."""

import subprocess

import archives
import expect
import pytest
from halls import need_privileges

from trainline_check.rig.archive import archive_toml
from trainline_check.rig.disks import small_disk
from trainline_check.rig.preloads import OddFileSystem
from trainline_check.rig.waiting import paths_in, wait_for


def start(rig, place="hall", **changes):
    odd = OddFileSystem(rig.folder, rig.folder / place)
    spec = archives.spec_of(rig, **{"extra_toml": "[recovery]\npatience_s = 2", **changes})
    wrappers = dict.fromkeys(spec.nodes("storage"), odd.wrapper)
    return odd, rig.start(spec, dark=False, wrappers=wrappers)


def ends_and_is_fetched(hall, run):
    def has_ended():
        shown = hall.cli("run", "show", run.run).one()
        decided = shown["complete"] + shown["partial"] + shown["lost"]
        return shown["last_train"] == shown["first_train"] + decided - 1 and shown

    shown = wait_for("the run to end by itself", has_ended)
    assert shown["end_cause"] == "storage_full"
    assert hall.cli("fetch", run.run, hall.folder / "out").one()["trains"] >= shown["complete"] > 0


@pytest.mark.parametrize("keys", [{}, {"disks": list("abc")}], ids=["one disk", "several"])
def test_a_spent_quota_is_a_full_disk_until_it_is_raised(rig, keys):
    odd, hall = start(rig, hall_keys=keys)
    run = hall.record()
    wait_for("some trains", lambda: len(run.history.heard()) > 10)
    with odd.having("spent-quota"):
        ends_and_is_fetched(hall, run)
        assert "not enough room" in hall.cli("run", "start").err
    expect.sound(hall, run)
    expect.flawless(hall, hall.record_when_ready("--trains", 8))


def test_a_disk_that_runs_out_of_inodes_is_full_with_enough_left_to_seal(rig):
    need_privileges()
    for node in archives.spec_of(rig).nodes("storage"):
        rig.stack.enter_context(small_disk(disk := rig.folder / "hall/data" / node, 500_000_000))
        subprocess.run(["mount", "-o", "remount,nr_inodes=60", disk], check=True)
    _, hall = start(rig)
    ends_and_is_fetched(hall, run := hall.record())
    expect.sound(hall, run)
    hall.cli("run", "delete", run.run, "--yes").ok()
    expect.flawless(hall, hall.record_when_ready("--trains", 8))


def test_a_damaged_file_is_sealed_again_where_no_hole_can_be_punched(rig):
    odd, hall = start(rig, storage=2)  # So no other node can take the file over.
    with odd.having("no-holes"):
        run = hall.record("--trains", 8)
        run.wait()
        archives.damage_last_train(hall.stored_files(run.run)[0])
        expect.repaired(hall, run)
        expect.reads_back(hall, run)


def test_a_folder_without_locks_takes_a_fetch_and_refuses_the_nodes_by_name(rig):
    (archive := rig.folder / "lustre/archive").mkdir(parents=True)
    odd, hall = start(rig, "lustre", extra_toml=archive_toml(archive))

    def there(*words):
        return subprocess.run(odd.wrapper + hall.cli.argv(*words), capture_output=True, text=True)

    with odd.having("no-locks"):
        assert "has no file locks" in there("archive", "init").stderr
        expect.warning(hall, "has no file locks")
        run = archives.record(hall)
        reply = hall.cli("export", run, archive.parent / "exported")
        assert reply.code == 1 and "has no file locks" in reply.err
        assert there("fetch", run, archive.parent / "fetched").returncode == 0
    archives.await_archived(hall, run)


def test_short_files_that_outlive_their_removal_do_not_end_a_fetch(rig):
    odd, hall = start(rig, "nfs", trains_per_file=48)
    run, folder = hall.record("--trains", 120), rig.folder / "nfs/run"
    with odd.having("open-elsewhere"):
        for options in (["--follow"], []):
            subprocess.run(
                odd.wrapper + hall.cli.argv("fetch", run.run, folder, *options), check=True
            )
            hall.cli("verify", folder).ok()
    assert paths_in(folder, ".drafts/*/.nfs*")
