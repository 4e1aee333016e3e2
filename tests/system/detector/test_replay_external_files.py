"""A dataset whose values lie in raw files is replayed only if those are whole."""

import h5py
import numpy as np

from detector.test_replay_files import FRAMES, images, played, refused


def test_a_raw_file_that_is_short_or_missing_is_refused(tmp_path):
    data = images(2 * FRAMES)
    first, second, size = tmp_path / "a.raw", tmp_path / "b.raw", data.nbytes // 2
    first.write_bytes(b"header" + data[:FRAMES].tobytes())
    second.write_bytes(data[FRAMES:].tobytes())
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        parts = [(str(first), 6, size), (str(second), 0, h5py.h5f.UNLIMITED)]
        file.create_dataset("data", data.shape, "u2", external=parts)
    assert np.array_equal(played(tmp_path, path, 2), data)

    second.write_bytes(second.read_bytes()[:-1])
    refused(tmp_path, path, "b.raw", f"{size - 1} bytes of {size}")
    first.write_bytes(first.read_bytes()[:-1])
    refused(tmp_path, path, "a.raw")
    first.unlink()
    refused(tmp_path, path, "a.raw")
