"""A full disk is an ordinary event: it is announced, the run ends cleanly, and commands work."""

import shutil
from contextlib import ExitStack, contextmanager, suppress

import expect
import pytest
from halls import need_privileges
from membership.test_maintenance import await_trains

from storage.test_salvage import crash_before_parity
from storage.test_survival import light, recorded
from trainline_check.judge.run import judge_run
from trainline_check.rig import faults
from trainline_check.rig.archive import listed
from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.waiting import paths_in, wait_for

MB = 1_000_000
MOTOR = '[[devices]]\nname = "MOTOR"\nclass = "motor"\n'


def on_small_disks(rig, folders, size_bytes):
    need_privileges()
    disks = [rig.folder / "hall/data" / folder for folder in folders]
    for disk in disks:
        rig.stack.enter_context(small_disk(disk, size_bytes))
    return disks


@contextmanager
def filled_by_another_program(disk):
    filler = disk / "filler"
    with filler.open("wb", buffering=0) as file:
        for size in (1 << 20, 4096):
            with suppress(OSError):
                while file.write(bytes(size)):
                    pass
    yield
    filler.unlink()


def ended_by_full_disks(hall, run):
    assert run.history.totals["end_cause"] == "storage_full"
    assert run.history.listed["end_cause"] == "storage_full"
    assert "disks were full" in hall.cli("run", "wait", run.run, as_json=False).ok().out
    assert "full disks" in hall.cli("run", "list", as_json=False).ok().out


def give_up_what_waits_for_room(hall, run):
    """A train may have got all its modules onto the disks before they filled, but no parity."""

    def is_decided():
        if "--give-up" in str(expect.warnings(hall)):
            hall.cli("recover", "--give-up")
        shown = hall.cli("run", "show", run.run).one()
        decided = shown["complete"] + shown["partial"] + shown["lost"]
        return shown["last_train"] == run.first + decided - 1

    wait_for("every verdict", is_decided, 60)


def delete_and_record_again(hall, run):
    assert "not enough room" in hall.cli("run", "start").err
    hall.cli("run", "delete", run.run, "--yes").ok()
    expect.flawless(hall, hall.record(seconds=1))


@pytest.mark.parametrize("trains_per_file", [16, 256])
def test_a_run_ends_by_itself_with_room_to_seal(rig, trains_per_file):
    spec = rig.spec(noise=True, storage=3, rate_hz=20, trains_per_file=trains_per_file)
    on_small_disks(rig, spec.nodes("storage"), 50 * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record()
    expect.warning(hall, "will be full in about", f"run {run.run}")
    assert "room for about" in hall.cli("status", as_json=False).out
    wait_for("a measured forecast", lambda: len(run.history.heard()) > 20)
    promised = len(run.history.heard()) + 20 * hall.cli("status").one()["recording_left_s"]

    expect.flawless(hall, run)
    ended_by_full_disks(hall, run)
    assert run.history.totals["complete"] > promised / 2
    for node in spec.nodes("storage"):
        assert shutil.disk_usage(hall.folders[node]).used > 25 * MB
    delete_and_record_again(hall, run)


def test_recording_leaves_room_for_the_control_and_device_nodes_on_its_disk(rig):
    (disk,) = on_small_disks(rig, ["."], 900 * MB)
    spec = rig.spec(
        noise=True, storage=3, frames=176, extra_toml=MOTOR, hall_keys={"device_servers": 1}
    )
    hall = rig.start(spec, dark=False)
    etcds = {process.pid for process in hall.processes() if process.name == "etcd"}
    run = hall.record()
    expect.flawless(hall, run)
    ended_by_full_disks(hall, run)

    assert shutil.disk_usage(disk).free > 100 * MB
    assert etcds == {process.pid for process in hall.processes() if process.name == "etcd"}
    hall.cli("set", "MOTOR", "targetPosition", 0.1).ok()
    delete_and_record_again(hall, run)


@pytest.mark.parametrize("restart", [False, True], ids=["while it runs", "while it is down"])
def test_fetch_and_delete_work_when_another_program_has_filled_the_halls_disk(rig, restart):
    (disk,) = on_small_disks(rig, ["."], 900 * MB)
    hall = rig.start(rig.spec(storage=3), dark=False)
    run = hall.record(seconds=2)
    run.wait()
    if restart:
        hall.cli("down").ok()
    with filled_by_another_program(disk):
        if restart:
            hall.cli("up", "--detach", "--no-restart").ok()
        expect.warning(hall, "storage-0", "disk is full")
        wait_for("the forecast", lambda: hall.cli("status").one()["recording_left_s"] == 0)
        reply = hall.cli("run", "start")
        assert reply.code == 3 and "not enough room" in reply.err, reply
        expect.reads_back(hall, run)
        hall.cli("run", "delete", run.run, "--yes").ok()
        wait_for("its files to go", lambda: not hall.stored_files(run.run))
    hall.await_up()
    expect.flawless(hall, hall.record(seconds=1))


def test_disks_that_fill_at_once_end_the_run_and_are_named_in_the_ledger(rig):
    spec = rig.spec(storage=3, trains_per_file=256, extra_toml="[recovery]\npatience_s = 2")
    disks = on_small_disks(rig, spec.nodes("storage"), 50 * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record()
    wait_for("some trains", lambda: len(run.history.heard()) > 10)
    with ExitStack() as stack:
        # So that trains are sure to be on their way when the disks fill.
        with faults.paused(hall, *spec.nodes("storage")):
            for disk in disks:
                stack.enter_context(filled_by_another_program(disk))
            run.await_trigger(run.first + len(run.history.heard()) + 5)
        give_up_what_waits_for_room(hall, run)
        expect.reads_back(hall, run)
        ended_by_full_disks(hall, run)
        lost = run.history.with_outcome("lost")
        assert {row.reason for row in lost} == {"the storage disks were full"}
        hall.cli("run", "delete", run.run, "--yes").ok()
        wait_for("its files to go", lambda: not hall.stored_files(run.run))


def test_a_run_that_cannot_be_sealed_says_so_and_is_fetched_and_deleted(rig):
    spec = rig.spec(storage=3, trains_per_file=256, extra_toml="[recovery]\npatience_s = 2")
    disks = on_small_disks(rig, spec.nodes("storage"), 50 * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record()
    wait_for("some trains", lambda: len(run.history.heard()) > 20)
    # The other two would have to take over its share.
    faults.kill(hall, "storage-2")
    with filled_by_another_program(disks[0]), filled_by_another_program(disks[1]):
        give_up_what_waits_for_room(hall, run)
        reply = hall.cli("run", "wait", run.run)
        assert reply.code == 3 and "are full" in reply.err, reply
        run.read_ledger()
        run.history.listed = run.history.totals = hall.cli("run", "list").one()
        judgement = judge_run(run.history, hall.truth, run.fetch(hall.folder / "out"))
        assert not judgement.violations and judgement.pixels_checked, str(judgement)
        assert hall.cli("verify", run.run).code in (0, 1)
        hall.cli("run", "delete", run.run, "--yes").ok()
        wait_for("its files to go", lambda: not paths_in(disks[0], "runs/*/*"))


def test_one_small_disk_is_given_no_more_than_it_has_room_for(rig):
    spec = rig.spec(noise=True, trains_per_file=256)
    on_small_disks(rig, ["storage-1"], 8 * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record(seconds=8)
    expect.flawless(hall, run)
    assert run.history.listed["end_cause"] == "none"
    assert not [text for text in expect.warnings(hall) if "full" in text]


def test_a_run_goes_on_without_one_disk_that_fills_and_stays_full(rig):
    spec = rig.spec(noise=True, trains_per_file=256)
    disks = on_small_disks(rig, spec.nodes("storage"), 200 * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record(seconds=8)
    wait_for("some trains", lambda: len(run.history.heard()) > 20)
    with filled_by_another_program(disks[1]):
        expect.warning(hall, "storage-1", "disk is full")
        expect.survives(hall, run)
    assert run.history.listed["end_cause"] == "none"


@pytest.mark.parametrize("sizes_mb", [(60, 20, 20, 20), (60, 30)], ids=str)
def test_a_run_whose_parity_counts_machines_lasts_as_forecast_and_survives_any(rig, sizes_mb):
    machine_of = {f"storage-{index}": index // 2 for index in range(2 * len(sizes_mb))}
    hosts = {node: f"127.0.0.{2 + machine}" for node, machine in machine_of.items()}
    shape = {"modules": 16, "frames": 12, "rate_hz": 20, "trains_per_file": 64}
    spec = rig.spec(noise=True, storage=len(hosts), hosts=hosts, **shape)
    for node, machine in machine_of.items():
        on_small_disks(rig, [node], sizes_mb[machine] * MB)
    hall = rig.start(spec, dark=False)
    run = hall.record()
    wait_for("a measured forecast", lambda: len(run.history.heard()) > 20)
    promised = len(run.history.heard()) + 20 * hall.cli("status").one()["recording_left_s"]

    expect.flawless(hall, run)
    ended_by_full_disks(hall, run)
    assert run.history.totals["complete"] > 0.8 * promised
    assert "any one storage machine" in hall.cli("verify", run.run, as_json=False).text


def test_a_readable_train_gets_its_parity_on_disks_that_take_no_new_trains(rig):
    need_privileges()
    spec = light(rig, trains_per_file=256, extra_toml="[recovery]\npatience_s = 5")
    folders = [rig.folder / "hall/data" / node for node in spec.nodes("storage")]
    for folder in folders:
        rig.stack.enter_context(small_disk(folder, 4 << 30))
    run = crash_before_parity(hall := rig.start(spec, dark=False))
    for folder in folders:
        leave_free(folder, 500_000)
    hall.launch(*spec.nodes())
    wait_for("the verdicts", lambda: run.last in run.history.heard())
    assert all(row.saved for row in run.history.heard().values())


def test_a_drain_that_would_take_most_of_an_endless_runs_room_is_refused(rig):
    need_privileges()
    rig.stack.enter_context(small_disk(rig.folder / "hall/data/storage-0", 2000 * MB))
    keys = {"redundancy": False}
    hall = rig.start(light(rig, storage=2, noise=True, hall_keys=keys), dark=False)
    stored = listed(hall, recorded(hall, 100).run)["stored_bytes"]
    heir = hall.cli.status()["storage-0"]
    leave_free(hall.folders["storage-0"], heir["free_bytes"] - heir["room_bytes"] + stored // 2)
    wait_for("it to notice", lambda: hall.cli.status()["storage-0"]["room_bytes"] < stored)
    await_trains(hall.record())
    assert hall.cli("drain", "storage-1", timeout_s=5).code == 3
