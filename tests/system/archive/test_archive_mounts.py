"""The storage nodes do not all have the archive mounted as they should."""

import shutil

import archives
import expect
from halls import need_privileges

from trainline_check.rig.archive import archive_toml, listed


def mounting(source, archive, options="rw"):
    script = f'mount --bind -o {options} "$0" "$1" && shift && exec "$@"'
    return ["unshare", "-m", "sh", "-c", script, str(source), str(archive)]


def start(rig, wrappers):
    need_privileges()
    (archive := rig.folder / "archive").mkdir()
    spec = archives.spec_of(rig, modules=4, extra_toml=archive_toml(archive))
    hall = rig.start(spec, dark=False, wrappers=wrappers)
    hall.cli("archive", "init").ok()
    return hall


def test_the_others_write_for_a_node_that_can_only_read(rig):
    archive = rig.folder / "archive"
    hall = start(rig, {"storage-1": mounting(archive, archive, "ro")})
    archives.await_archived(hall, archives.record(hall))
    expect.warning(hall, "storage-1 leaves archiving", "Read-only", timeout_s=60)
    hall.cli("verify", archive / "r0001").ok()


def test_status_tells_of_an_archive_that_is_not_shared(rig):
    (own := rig.folder / "own").mkdir()
    hall = start(rig, {"storage-1": mounting(own, rig.folder / "archive")})
    shutil.copy(rig.folder / "archive/archive.json", own)
    archives.record(hall, 100)
    expect.warning(hall, "run 1 cannot be exported", "the same folder", timeout_s=60)
    assert not listed(hall, 1)["archived"]
