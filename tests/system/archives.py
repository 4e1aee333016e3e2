"""What the tests of the archive share: a small hall whose disks can be made to run short."""

import json
import subprocess
from dataclasses import replace

import h5py
from halls import need_privileges

from trainline_check.rig.archive import archive_toml, listed
from trainline_check.rig.disks import small_disk
from trainline_check.rig.waiting import wait_for

MB = 1_000_000
FRAMES = "*AGIPD*.h5"


def spec_of(rig, **changes):
    small = {"modules": 2, "builders": 2, "storage": 3, "trains_per_file": 4, "rate_hz": 20}
    return rig.spec(noise=True, **small | changes)


def start(rig, init=True, wrapper=None, **changes):
    """Nothing is freed until `free` is called."""
    need_privileges()
    archive = rig.folder / "archive"
    archive.mkdir(exist_ok=True)
    spec = spec_of(rig, extra_toml=archive_toml(archive), **changes)
    for node in spec.nodes("storage"):
        rig.stack.enter_context(small_disk(rig.folder / "hall/data" / node, 2000 * MB))
    wrappers = dict.fromkeys(spec.nodes("storage"), wrapper) if wrapper else None
    hall = rig.start(spec, dark=False, wrappers=wrappers)
    if init:
        hall.cli("archive", "init").ok()
    return hall, archive


def move_archive(rig, hall, folder):
    """Only in the configuration."""
    folder.mkdir(exist_ok=True)
    replace(hall.spec, extra_toml=archive_toml(folder)).write(hall.cli.config, rig.base_port)


def record(hall, trains=8):
    run = hall.record_when_ready("--trains", trains)
    run.wait()
    return run.run


def await_archived(hall, run):
    wait_for(f"run {run} to be archived", lambda: listed(hall, run)["archived"])


def shrink_disks(hall):
    for node in hall.spec.nodes("storage"):
        subprocess.run(["mount", "-o", "remount,size=30M", hall.folders[node]], check=True)


def await_freed(hall, run):
    def is_freed():
        now = listed(hall, run)
        return now["archived"] and now["freed_trains"] == now["archived_trains"]

    wait_for(f"run {run} to be freed", lambda: is_freed() and not hall.stored_files(run))


def free(hall, run):
    shrink_disks(hall)
    await_freed(hall, run)


def frames_in(folder):
    """The stored chunks of each module's file, which labels do not change."""
    found = {}
    for path in folder.glob(FRAMES):
        with h5py.File(path) as file:
            (source,) = file["INSTRUMENT/HLS_DET_AGIPD1M-1/DET"].values()
            data = source["image/data"].id
            places = (data.get_chunk_info(n).chunk_offset for n in range(data.get_num_chunks()))
            found[path.name] = hash(tuple(data.read_direct_chunk(place) for place in places))
    assert found
    return found


def fetched(hall, run, folder):
    hall.cli("fetch", run, folder).ok()
    hall.cli("verify", folder).ok()
    return frames_in(folder)


def damage_last_train(path):
    with h5py.File(path) as file:
        (source,) = file["INSTRUMENT/HLS_DET_AGIPD1M-1/DET"].values()
        data = source["image/data"].id
        place = data.get_chunk_info(data.get_num_chunks() - 1).byte_offset
    with path.open("r+b") as file:
        file.seek(place + 20)
        file.write(b"rotrotrot")


def manifest_of(folder):
    """Without the lines' checksums, as releases up to 0.5.0 wrote it."""
    lines = map(json.loads, (folder / "manifest.jsonl").read_text().splitlines())
    return [{key: it for key, it in line.items() if key != "line_crc32c"} for line in lines]


def write_manifest(folder, lines):
    (folder / "manifest.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
