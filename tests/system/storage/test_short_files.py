"""The short files of a followed run stay as long as promised, and no longer."""

import glob
import subprocess
from contextlib import contextmanager

import archives

from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for


def names(folder, pattern):
    return set(glob.glob(pattern, root_dir=folder))


@contextmanager
def following(hall, folder, wrapper=()):
    with subprocess.Popen([*wrapper, *hall.cli.argv("fetch", 1, folder, "--follow")]) as fetch:
        try:
            yield
            hall.cli("run", "stop").ok()
            assert fetch.wait(120) == 0
        finally:
            fetch.kill()


def test_tables_that_a_killed_fetch_never_listed_leave_with_the_others(rig):
    hall = rig.start(archives.spec_of(rig, trains_per_file=100), dark=False)
    hall.record_when_ready()
    folder = rig.folder / "out"

    def short_tables():
        hall.cli("fetch", 1, folder).ok()
        return names(folder, "*DA02-S9*")

    (first,) = wait_for("short tables", short_tables)
    *_, last = (line for line in archives.manifest_of(folder) if line.get("batch") == "tables")
    train, sequence = last["last_train"] + 1, last["sequence"] + 1
    begun = {"batch": "tables", "sequence": sequence, "first_train": train, "last_train": train}
    archives.write_manifest(folder, [*archives.manifest_of(folder), begun])
    unlisted = f"RAW-R0001-DA02-S{sequence}.h5"
    (folder / unlisted).write_bytes((folder / first).read_bytes())
    with following(hall, folder):
        wait_for("later tables", lambda: names(folder, "*DA02*") - {first, unlisted})
    assert not names(folder, "*-S9*")
    hall.cli("verify", folder).ok()


def test_a_fast_clock_does_not_take_short_files_away_early(rig):
    hall = rig.start(archives.spec_of(rig, trains_per_file=50), dark=False)
    wrapper, folder = WrongClock(rig.folder, 600).wrapper, rig.folder / "out"
    hall.record_when_ready()
    with following(hall, folder, wrapper):
        # No range has as many.
        wait_for("short files", lambda: len(names(folder, "*AGIPD00-S9*")) >= 6, 90)
