"""An export into the archive is a second look at the archive's own copy."""

import archives
import expect
from halls import need_privileges

from trainline_check.rig.archive import archive_toml


def test_the_others_mend_the_archive_for_a_node_that_cannot_reach_it(rig):
    need_privileges()
    (archive := rig.folder / "archive").mkdir()
    blind = [
        "unshare",
        "-m",
        "sh",
        "-c",
        'mount -t tmpfs none "$0" && exec "$@"',
        str(archive),
    ]
    spec = archives.spec_of(rig, modules=4, extra_toml=archive_toml(archive))
    hall = rig.start(spec, dark=False, wrappers={"storage-1": blind})
    hall.cli("archive", "init").ok()
    archives.await_archived(hall, archives.record(hall))
    expect.warning(hall, "storage-1", "archive", timeout_s=60)
    min((folder := archive / "r0001").glob(archives.FRAMES)).unlink()
    hall.cli("export", 1, folder).ok()
    hall.cli("verify", folder).ok()


def test_the_summary_names_the_folder_once(rig):
    hall, archive = archives.start(rig)
    archives.await_archived(hall, archives.record(hall))
    hall.cli("export", 1, folder := archive / "r0001").ok()
    assert hall.cli("run", "show", 1, as_json=False).ok().out.count(str(folder)) == 1
