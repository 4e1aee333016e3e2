"""Open bugs of what the catalog says of the archive. See docs/known-issues.md."""

import shutil

import archives
from storage.test_known_survival import known, require

from archive.test_only_copy import with_freed_run


@known("an export that was ordered by hand is listed under its path, and does not move")
def test_run_show_lists_no_former_path_of_an_archive_that_was_replaced_and_moved(rig):
    hall, folder, _ = with_freed_run(rig)
    hall.kill_everything()
    archives.move_archive(rig, hall, new := rig.folder / "new")
    hall.start()
    hall.cli("archive", "init").ok()
    hall.cli("export", 1, new / folder.name).ok()
    shutil.rmtree(folder.parent)
    hall.kill_everything()
    archives.move_archive(rig, hall, new.rename(rig.folder / "moved"))
    hall.start()
    archives.await_archived(hall, archives.record(hall))
    shown = hall.cli("run", "show", 1).ok().out
    require(str(new / folder.name) not in shown, shown)
