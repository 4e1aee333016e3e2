"""The files that people have can be replayed, and one that cannot gets a message with its cause."""

import subprocess

import expect
import h5py
import numpy as np
import pytest
from measured import MEASURED, needs_measured

from trainline_check.rig.client import Client

FRAMES, ROWS, COLS = 4, 6, 8
IMAGE = (ROWS, COLS)
FETCHED_DATASET = "INSTRUMENT/HLS_DET_AGIPD1M-1/DET/{module}CH0:xtdf/image/data"


def images(count, dtype="u2"):
    return np.random.default_rng(count).integers(0, 120, (count, *IMAGE)).astype(dtype)


def save(path, data, **options):
    with h5py.File(path, "w") as file:
        file.create_dataset("data", data=data, **options)
    return path


def save_virtual(path, *sources, count=None):
    """Joins the datasets of these files, which each have a train's images."""
    layout = h5py.VirtualLayout((count or FRAMES * len(sources), *IMAGE), "u2")
    for i, source in enumerate(sources):
        whole = h5py.VirtualSource(source, "data", (FRAMES, *IMAGE))
        layout[i * FRAMES : (i + 1) * FRAMES] = whole
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("data", layout)
    return path


def client(folder, path, dataset="/data", image=IMAGE, modules=1):
    config = folder / "replay.toml"
    config.write_text(
        f'[detector]\nsource = "replay"\nreplay_file = "{path}"\nreplay_dataset = "{dataset}"\n'
        f"modules = {modules}\nframes_per_train = {FRAMES}\n"
        f"rows = {image[0]}\ncols = {image[1]}\n"
    )
    return Client(config)


def frames_command(cli, trains=1, module=0):
    options = ("--first-train", 0, "--trains", trains, "--module", module)
    argv = cli.argv("frames", *options, as_json=False)
    return subprocess.run(argv, capture_output=True, check=False)


def played(folder, path, trains, **options):
    done = frames_command(client(folder, path, **options), trains)
    assert done.returncode == 0, done.stderr
    return np.frombuffer(done.stdout, "<u2").reshape(-1, *options.get("image", IMAGE))


def refused(folder, path, *words, **options):
    done = frames_command(client(folder, path, **options))
    assert done.returncode != 0
    assert not done.stdout
    for word in (path.name, *words):
        assert word in done.stderr.decode()


@pytest.mark.parametrize("dtype", ["u1", "i1", "i2", ">i2", "u4", "i4", "i8", "u8"])
def test_integers_of_any_type_play(tmp_path, dtype):
    data = images(2 * FRAMES, dtype)
    data[1, 2, 3] = min(np.iinfo(data.dtype).max, 65535)
    assert (played(tmp_path, save(tmp_path / "a.h5", data), 2) == data).all()


@pytest.mark.parametrize(
    ("count", "order"),
    [(1, [0] * 8), (3, [0, 1, 2, 0] * 2), (11, [*range(8), *range(8)])],
)
def test_any_number_of_images_plays(tmp_path, count, order):
    path = save(tmp_path / "a.h5", data := images(count))
    assert (played(tmp_path, path, len(order) // FRAMES) == data[order]).all()


@pytest.mark.parametrize("shape", [IMAGE, (1, 1, *IMAGE)])
@pytest.mark.parametrize("dtype", ["u2", "i4"])
def test_a_single_frame_plays(tmp_path, shape, dtype):
    frame = images(1, dtype)
    assert (played(tmp_path, save(tmp_path / "a.h5", frame.reshape(shape)), 1) == frame).all()


@pytest.mark.parametrize(("dtype", "value"), [("i2", -1), ("i4", 65536), ("u8", 2**40)])
def test_a_value_that_does_not_fit_is_named(tmp_path, dtype, value):
    data = images(FRAMES, dtype)
    data[3, 2, 1] = value
    path = save(tmp_path / "a.h5", data)
    refused(tmp_path, path, f"value {value} (image 3, row 2, column 1) does not fit")


def test_a_missing_filter_plugin_is_named(tmp_path):
    path = save(tmp_path / "a.h5", images(FRAMES), compression="lzf")
    refused(tmp_path, path, "lzf", "plugin")
    refused(tmp_path, save_virtual(tmp_path / "v.h5", "a.h5"), "a.h5", "lzf")


def test_links_are_followed_and_a_broken_one_is_named(tmp_path):
    save(tmp_path / "there.h5", data := images(FRAMES))
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file["good"] = h5py.ExternalLink("there.h5", "/data")
        file["entry/data"] = h5py.ExternalLink("gone.h5", "/data")
        file["group"] = h5py.SoftLink("/nowhere")
    assert (played(tmp_path, path, 1, dataset="good") == data).all()
    refused(tmp_path, path, "broken link", "gone.h5", dataset="/entry/data")
    refused(tmp_path, path, "broken link", "/nowhere", dataset="/group/data")
    refused(tmp_path, path, "no such dataset", dataset="/entry/other")


def test_a_format_that_is_too_new_is_named(tmp_path):
    path = save(tmp_path / "a.h5", images(FRAMES))
    with open(path, "r+b") as file:
        file.seek(8)  # The version of the superblock.
        file.write(b"\x09")
    refused(tmp_path, path, "newer than")

    # From libhdf5 2.0 on, this writes a chunk layout that earlier ones cannot read.
    with h5py.File(path, "w", libver="latest") as file:
        file.create_dataset("data", data=(data := images(FRAMES)), compression="gzip")
    if frames_command(client(tmp_path, path)).returncode == 0:
        assert (played(tmp_path, path, 1) == data).all()
    else:
        refused(tmp_path, path, "newer than")


def test_values_that_were_never_written_are_refused(tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.create_dataset("plain", (FRAMES, *IMAGE), "u2")
        data = file.create_dataset("data", (FRAMES, *IMAGE), "u2", chunks=(1, 4, 5))
        data[:3] = 7
        data[3, :, :5] = 7
        data[3, :4] = 7
    refused(tmp_path, path, "never written", dataset="/plain")
    refused(tmp_path, path, "chunk at (3, 4, 5) was never written")
    refused(tmp_path, save_virtual(tmp_path / "v.h5", "a.h5"), "a.h5", "never written")

    layout = h5py.VirtualLayout((3, *IMAGE), "u2")
    layout[:] = h5py.VirtualSource("a.h5", "data", (FRAMES, *IMAGE))[:3]
    with h5py.File(written := tmp_path / "written.h5", "w") as file:
        file.create_virtual_dataset("data", layout)
    assert (played(tmp_path, written, 1) == 7).all()


def test_a_virtual_dataset_plays_only_with_all_its_sources(tmp_path):
    data = images(2 * FRAMES)
    save(tmp_path / "a.h5", data[:FRAMES])
    second = save(tmp_path / "b.h5", data[FRAMES:], chunks=(1, *IMAGE))
    path = save_virtual(tmp_path / "v.h5", "a.h5", str(second))
    assert (played(tmp_path, path, 2) == data).all()

    refused(tmp_path, save_virtual(tmp_path / "gap.h5", "a.h5", count=6), "no source", "(4, 0, 0)")
    refused(tmp_path, save_virtual(tmp_path / "loop.h5", "loop.h5"), "nested")
    save(second, data[:2])
    refused(tmp_path, path, "b.h5", "(2, 6, 8)")
    h5py.File(second, "w").close()
    refused(tmp_path, path, "b.h5", "no such dataset")
    second.unlink()
    refused(tmp_path, path, "b.h5", "No such file")


def test_a_virtual_dataset_that_grows_with_its_sources_plays_only_while_they_keep_up(tmp_path):
    data = images(2 * FRAMES)
    unlimited = (h5py.h5s.UNLIMITED, *IMAGE)
    layout = h5py.VirtualLayout((2, *IMAGE), "u2", maxshape=unlimited)
    for turn in range(2):
        save(tmp_path / f"{turn}.h5", data[turn::2], maxshape=(None, *IMAGE))
        source = h5py.VirtualSource(f"{turn}.h5", "data", (1, *IMAGE), maxshape=unlimited)
        layout[turn : h5py.h5s.UNLIMITED : 2] = source[: h5py.h5s.UNLIMITED]
    with h5py.File(path := tmp_path / "v.h5", "w") as file:
        file.create_virtual_dataset("data", layout)
    assert (played(tmp_path, path, 2) == data).all()
    save(tmp_path / "0.h5", data[:2], maxshape=(None, *IMAGE))
    refused(tmp_path, path, "0.h5")


@needs_measured
def test_measured_files_that_cannot_play_say_why(tmp_path):
    powder = MEASURED / "AgBehenate_228.hdf5"
    refused(tmp_path, powder, "does not fit", dataset="/entry/data/data", image=(195, 487))
    master = MEASURED / "Therm_6_2.nxs"
    refused(tmp_path, master, "broken link", dataset="/entry/data/data_000001")
    refused(tmp_path, master, "broken link", dataset="/entry/data/data", image=(4362, 4148))


def test_modules_play_only_the_trains_that_all_of_them_have(tmp_path):
    data = images(5 * FRAMES).reshape(5, FRAMES, *IMAGE)
    for module, trains in enumerate([[0, 1, 2, 4], [0, 2, 3, 4]]):
        with h5py.File(tmp_path / f"{module}.h5", "w") as file:
            file["image/data"] = data[trains].reshape(-1, *IMAGE) + module
            file["image/trainId"] = np.repeat(np.add(trains, 700), FRAMES).astype("u8")
    cli = client(tmp_path, tmp_path / "{module}.h5", "/image/data", modules=2)
    for module in range(2):
        pixels = np.frombuffer(frames_command(cli, 4, module).stdout, "<u2")
        assert np.array_equal(pixels, (data[[0, 2, 4, 0]] + module).ravel())

    (tmp_path / "1.h5").unlink()
    assert "every module's files" in frames_command(cli).stderr.decode()


def test_up_starts_nothing_if_a_file_cannot_play(rig):
    spec = rig.spec(frames=FRAMES, rows=ROWS, cols=COLS, replay_file=str(rig.folder / "v.h5"))
    save_virtual(rig.folder / "v.h5", "gone.h5")
    hall = rig.configure(spec)
    reply = hall.cli("up", "--detach")
    assert reply.code == 2
    assert "gone.h5" in reply.text
    assert not hall.processes()


def test_a_fetched_offset_run_plays_as_the_raw_frames_that_it_was_made_from(rig):
    first = rig.start(rig.spec(modules=2, trains_per_file=4))
    run = first.record("--trains", 10)
    run.wait()
    fetched = run.fetch(rig.folder / "fetched")
    trains = list(range(run.first, run.last + 1))
    raw = [first.truth.frames(module, trains, False) for module in range(2)]
    first.kill_everything()

    class SameFrames:
        def frames(self, module, trains, dark):
            return [raw[module][train % 10] for train in trains]

    pattern = str(fetched / "CORR-*-AGIPD{module:02}-S*.h5")
    spec = rig.spec(
        modules=2, replay_file=pattern, extra_toml=f'replay_dataset = "{FETCHED_DATASET}"'
    )
    second = rig.configure(spec, folder="second")
    second.truth = SameFrames()
    second.start()
    expect.flawless(second, second.record("--trains", 12))

    (fetched / "calibration/offset.h5").unlink()
    assert "calibration/offset.h5" in frames_command(second.cli).stderr.decode()
