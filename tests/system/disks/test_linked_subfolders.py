"""A fetched folder's subfolders may be on other disks."""

import archives
from halls import need_privileges

from trainline_check.rig.disks import small_disk


def test_constants_are_fetched_and_mended_in_a_subfolder_on_another_disk(rig):
    need_privileges()
    hall = rig.start(archives.spec_of(rig))
    rig.stack.enter_context(small_disk(other := rig.folder / "other", 100 * archives.MB))
    (folder := rig.folder / "out").mkdir()
    (folder / "calibration").symlink_to(other)
    archives.fetched(hall, run := archives.record(hall), folder)

    (other / "offset.h5").write_text("edited")
    archives.fetched(hall, run, folder)
    assert (folder / "changed/calibration/offset.h5").read_text() == "edited"
    assert {path.name for path in other.iterdir()} == {"offset.h5", "pixels.h5"}
