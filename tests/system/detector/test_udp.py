"""A detector that sends UDP packets, with train IDs from its own timing system."""

import json
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import expect
import h5py
import numpy as np
import pytest
from halls import await_train_ids, need_privileges
from jungfrau_sender import Sender, with_bunch_id
from measured import MEASURED, needs_measured

from trainline_check.rig import faults
from trainline_check.rig.client import default_program
from trainline_check.rig.preloads import WrongClock
from trainline_check.rig.waiting import wait_for

PATTERN = default_program().parents[1] / "examples/sources/libtest_pattern.so"
FIRST = 2_000_000_000_123  # Far from the IDs that the clock would give.
SIZES = {"modules": 2, "frames": 4, "rows": 64, "cols": 256}  # 16 packets a burst.


def udp_hall(rig, sizes=SIZES, **keys):
    return rig.start(rig.with_udp(rig.spec(**sizes), **keys), dark=False)


def sending_hall(rig, first=FIRST, sizes=SIZES, **keys):
    hall = udp_hall(rig, sizes, **keys)
    sender = Sender(hall, first)
    rig.stack.callback(sender.close)
    await_train_ids(hall)
    return hall, sender


def ledger(hall, run):
    return {row["train_id"]: row for row in hall.cli("ledger", run.run).lines()}


def stored(folder, name):
    """The dataset `image/NAME` of each file of module 0."""
    for path in sorted(folder.glob("*00-S*.h5")):
        with h5py.File(path) as file:
            file.visit((paths := []).append)
            for found in paths:
                if found.startswith("INSTRUMENT") and found.endswith(f"image/{name}"):
                    yield file[found][:]


@needs_measured
def test_measured_frames_travel_as_packets_and_come_back_bit_for_bit(rig, tmp_path):
    with h5py.File(MEASURED / "jungfrau.h5") as file, h5py.File(tmp_path / "raw.h5", "w") as copy:
        raw = copy["data"] = file["raw"][:]
    sizes = {"modules": 1, "frames": 4, "rows": 512, "cols": 1024, "rate_hz": 2}
    hall = udp_hall(rig, sizes | {"replay_file": str(tmp_path / "raw.h5")})
    rig.emulate(hall, "--gbit", 0.2)
    run = hall.record("--trains", 3)
    expect.flawless(hall, run)
    frames = np.concatenate(list(stored(run.fetch(tmp_path / "run"), "data")))
    assert np.array_equal(frames, np.tile(raw, (3, 1, 1)))


@pytest.mark.parametrize("two_ports_and_doubles", [False, True])
def test_another_sender_is_recorded_and_bad_packets_give_no_wrong_pixel(
    rig, tmp_path, two_ports_and_doubles
):
    keys = {"udp_second_port": rig.base_port + 10, "udp_train_id": "double"}
    hall, sender = sending_hall(rig, **keys if two_ports_and_doubles else {})

    def changed(packet, at, new):
        port, datagram = packet
        return port, datagram[:at] + new + datagram[at + len(new) : 48] + b"\x55" * 8192

    kept = []
    harmless = [
        lambda burst: burst[::-1],
        lambda burst: burst[:5] + burst,
        lambda burst: [(0, b"hello"), (0, b""), (0, burst[0][1][:4000]), *burst],
        lambda burst: [changed(burst[0], 32, b"\x09\x00"), *burst],  # Another module's.
        lambda burst: [changed(burst[0], 46, b"\x01"), *burst],  # Another kind of detector's.
        lambda burst: [changed(burst[0], 16, bytes(8)), *burst],  # With no train ID.
        lambda burst: [changed(burst[0], 12, struct.pack("<I", 99)), *burst],
    ]
    harmful = {  # With the packets that each costs.
        20: (lambda burst: burst[:3] + burst[6:], 3),
        22: (lambda burst: burst[4:], 4),  # The whole first frame.
        24: (lambda burst: [*burst[:-1], (burst[-1][0], burst[-1][1][:-2])], 1),
        26: (lambda burst: kept.append(burst.pop()) or burst, 1),
        28: (lambda burst: [changed(burst[0], 0, b""), *burst], None),  # Two versions of one.
    }
    run = hall.record("--trains", 80)
    start = max(run.first, sender.train) + 10
    sender.faults |= {(start + i, 0): fault for i, fault in enumerate(harmless)}
    sender.faults |= {(start + i, 1): fault for i, (fault, _) in harmful.items()}
    sender.faults[start + 45, 1] = lambda burst: kept + burst
    sender.faults |= {(start + 34, module): lambda burst: burst[2:] for module in (0, 1)}
    assert sender.train < start < run.last - 45
    expect.sound(hall, run)

    assert 0 < run.first - FIRST < 1000
    spoiled = {
        train - start: (row["outcome"], row.get("lost_packets"))
        for train, row in ledger(hall, run).items()
        if row["outcome"] != "complete"
    }
    assert spoiled == {
        **{i: ("partial", count and {"1": count}) for i, (_, count) in harmful.items()},
        34: ("lost", {"0": 2, "1": 2}),
    }
    assert "module 1 lost 3 packets" in hall.cli("ledger", run.run, as_json=False).ok().out
    figures = hall.cli.status()["frontend-1"]
    assert (figures["packets_lost_on_wire"], figures["packets_lost_in_socket"]) == (11, 0)
    assert figures["packets_late"] == 1
    expect.warning(hall, "frontend-1", "on the wire")
    cells = np.concatenate(list(stored(run.fetch(tmp_path / "run"), "cellId")))
    assert list(cells.ravel()) == [15, 0, 1, 2] * 79


def test_the_emulators_faults_give_no_wrong_pixel(rig):
    hall = udp_hall(rig)
    harmful = ["--lose", 0.003, "--shorten", 0.003, "--delay", 0.003]
    rig.emulate(hall, *harmful, "--repeat", 0.1, "--reorder", 0.3, "--foreign", 0.1)
    run = hall.record("--trains", 60)
    expect.sound(hall, run)
    rows = ledger(hall, run).values()
    assert 30 < sum(row["outcome"] == "complete" for row in rows) < 60
    for row in rows:
        assert [int(module) for module in row.get("lost_packets", [])] == row["missing_modules"]


def test_loss_in_the_socket_is_told_from_loss_on_the_wire(rig):
    hall = udp_hall(rig, SIZES | {"modules": 1, "frames": 64})
    rig.emulate(hall, "--gbit", 0.5)
    intake = intake_of(hall)
    os.kill(intake, signal.SIGSTOP)
    wait_for("the socket to overflow", lambda: socket_drops(intake) > 0)
    expect.warning(hall, "frontend-0", "intake process is paused")
    os.kill(intake, signal.SIGCONT)
    expect.warning(hall, "frontend-0", "its own socket")
    assert hall.cli.status()["frontend-0"]["packets_lost_on_wire"] == 0


def test_the_ledger_says_which_trains_the_socket_dropped(rig):
    hall = udp_hall(rig, SIZES | {"modules": 1, "frames": 1, "rows": 512, "rate_hz": 200})
    rig.emulate(hall)
    intake = intake_of(hall)
    run = hall.record("--trains", 800)
    run.await_trigger(run.first + 20)
    for _ in range(4):
        before = socket_drops(intake)
        os.kill(intake, signal.SIGSTOP)
        wait_for("the socket to overflow", lambda before=before: socket_drops(intake) > before + 20)
        os.kill(intake, signal.SIGCONT)
        time.sleep(0.1)
    expect.sound(hall, run)

    lost = [row for row in ledger(hall, run).values() if row["outcome"] != "complete"]
    assert {row["reason"] for row in lost} == {
        "packets from the detector are missing; at frontend-0, the detector sent packets while "
        "the front-end's own socket or buffer was full"
    }
    figures = hall.cli.status()["frontend-0"]
    assert figures["packets_lost_on_wire"] == figures["packets_foreign"] == 0
    assert figures["packets_lost_in_socket"] >= sum(row["lost_packets"]["0"] for row in lost)


def test_an_intake_has_priority_and_its_buffer_where_allowed_and_status_says_if_not(rig):
    need_privileges()
    sizes = SIZES | {"frames": 8, "rows": 512, "cols": 1024, "buffer_s": 0.5}
    unprivileged = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set", "-net_admin,-sys_nice"]
    spec = rig.with_udp(rig.spec(synthetic=True, **sizes))
    hall = rig.start(spec, dark=False, wrappers={"frontend-1": unprivileged})
    needed = 2 * 8 * 128 * 8240
    limit = int(Path("/proc/sys/net/core/rmem_max").read_text())
    may_raise = subprocess.run(["chrt", "--rr", "1", "true"], check=False).returncode == 0

    def figures(name):
        node = hall.cli.status()[name]
        is_warned = any("a socket may buffer" in it for it in node["warnings"])
        return node["intake_has_priority"], node["socket_bytes"], is_warned

    wait_for("the intake's figures", lambda: figures("frontend-0") == (may_raise, needed, False))
    assert figures("frontend-1") == (False, min(needed, limit), limit < needed)
    policies = sorted(map(os.sched_getscheduler, intakes_of(hall)))
    assert policies == [os.SCHED_OTHER, os.SCHED_RR if may_raise else os.SCHED_OTHER]


def intakes_of(hall):
    return {p.pid for p in hall.processes() if b"\0intake\0" in command_line(p.pid)}


def intake_of(hall):
    [intake] = intakes_of(hall)
    return intake


def command_line(pid):
    return Path(f"/proc/{pid}/cmdline").read_bytes()


def socket_drops(pid):
    own = {os.readlink(fd) for fd in Path(f"/proc/{pid}/fd").iterdir()}
    rows = map(str.split, Path(f"/proc/{pid}/net/udp").read_text().splitlines()[1:])
    return sum(int(row[12]) for row in rows if f"socket:[{row[9]}]" in own)


def test_a_pause_or_crash_of_a_front_end_and_faults_of_other_roles_cost_no_train(rig):
    hall = udp_hall(rig, SIZES | {"buffer_s": 4})
    rig.emulate(hall, "--first-train", FIRST)
    hall.take_dark()
    run = hall.record(seconds=10)
    run.await_trigger(run.first + 5)
    faults.pause(hall, 1, "frontend-0")
    run.await_trigger(run.first + 25)
    faults.kill(hall, "frontend-1")
    hall.revive("frontend-1")
    run.await_trigger(run.first + 60)
    faults.kill(hall, faults.working_builder(hall))
    run.await_trigger(run.first + 70)
    faults.kill(hall, hall.leader())
    run.await_trigger(run.first + 90)
    faults.kill(hall, "storage-1")
    expect.reads_back(hall, run)
    expect.complete(run)
    assert len(run.history.ledger) == 100

    hall.cli("down").ok()
    wait_for("the intake processes to end too", lambda: not hall.processes())


def test_a_pause_of_the_only_front_end_is_not_taken_for_one_of_the_timing_system(rig):
    hall = udp_hall(rig, SIZES | {"modules": 1, "buffer_s": 4})
    rig.emulate(hall)
    run = hall.record("--trains", 40)
    run.await_trigger(run.first + 10)
    faults.pause(hall, 1, "frontend-0")
    expect.flawless(hall, run)
    assert len(run.history.ledger) == 40


def test_a_front_end_with_a_wrong_clock_loses_nothing(rig):
    clock = WrongClock(rig.folder, -5)
    spec = rig.with_udp(rig.spec(**SIZES | {"modules": 3}))
    hall = rig.start(spec, dark=False, wrappers={"frontend-0": clock.wrapper})
    rig.emulate(hall)
    expect.flawless(hall, hall.record("--trains", 15))


def test_a_run_follows_ids_that_pause_jump_ahead_and_are_wrong_once(rig):
    hall, sender = sending_hall(rig, first=1)
    run = hall.record("--trains", 150)
    start = run.first
    sender.pauses[start + 15] = 4
    sender.ids[start + 30] = start + 130
    sender.faults[start + 140, 0] = with_bunch_id(start + 145)
    expect.sound(hall, run)

    rows = ledger(hall, run)
    expect.complete(
        run, {*range(start, start + 30), *range(start + 130, start + 150)} - {start + 140}
    )
    assert {rows[train]["outcome"] for train in range(start + 30, start + 130)} == {"lost"}
    assert rows[start + 140]["missing_modules"] == [0]
    for train in (start + 5, start + 25, start + 145):
        assert rows[train]["triggered_at"] == pytest.approx(sender.due_at[train], abs=0.5)


@pytest.mark.parametrize("late_s", [0.16, 0.45])
def test_the_first_trains_after_a_pause_may_be_held_up(rig, late_s):
    def held_up(burst):
        time.sleep(late_s)
        return burst

    hall, sender = sending_hall(rig)
    run = hall.record("--trains", 40)
    sender.pauses[run.first + 15] = 4
    sender.faults[run.first + 15, 0] = held_up
    expect.flawless(hall, run)

    rows = ledger(hall, run)
    for train in (run.first + 14, run.first + 15, run.first + 16):
        assert rows[train]["triggered_at"] == pytest.approx(sender.due_at[train], abs=0.5)


@pytest.mark.parametrize("by", [-12, -(10**9), 1000])
def test_a_jump_back_or_far_ahead_ends_the_run_and_the_next_has_the_new_ids(rig, by):
    hall, sender = sending_hall(rig)
    run = hall.record()
    jump = max(run.first, sender.train) + 15
    sender.ids[jump] = jump + by
    wait_for("the run to end", lambda: hall.cli("run", "list").one()["last_train"])
    expect.flawless(hall, run)
    assert (run.last, run.history.listed["end_cause"]) == (jump - 1, "train_ids_jumped")

    hall.cli.history.runs.clear()  # This timing system does use IDs twice.
    before = sender.train
    after = hall.record("--trains", 5)
    assert before - 3 <= after.first <= sender.train + 5
    expect.flawless(hall, after)


def test_a_module_whose_ids_disagree_is_left_out_and_named(rig):
    hall = udp_hall(rig, SIZES | {"modules": 3})
    rig.emulate(hall, "--modules", "0,2", wait=False)
    rig.emulate(hall, "--modules", 1, "--first-train", FIRST)
    run = hall.record("--trains", 10)
    expect.sound(hall, run)
    assert {row.missing_modules for row in run.history.ledger} == {(1,)}
    expect.warning(hall, "frontend-1 gets train ID")


def test_no_run_starts_before_train_ids_come_and_a_stop_in_a_pause_ends_at_the_last(rig):
    hall = udp_hall(rig)
    assert "no train IDs" in hall.cli("run", "start").text
    emulator = rig.emulate(hall, "--drift-ppm", 20_000)
    run = hall.record()
    run.await_trigger(run.first + 20)
    emulator.terminate()
    assert json.load(emulator.stdout)["trains"] > 20
    expect.warning(hall, "the run waits")
    hall.cli("run", "stop").ok()
    expect.flawless(hall, run)
    assert run.last == hall.cli.status()["frontend-0"]["newest_train_id"]


def test_doctor_names_a_small_socket_buffer_and_a_small_mtu(rig):
    need_privileges()  # So this is a network namespace of the test's own.
    sizes = {"modules": 1, "frames": 900, "rows": 512, "cols": 1024}
    hall = rig.configure(rig.with_udp(rig.spec(synthetic=True, **sizes)))
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    unprivileged = ["setpriv", "--bounding-set", "-net_admin"]
    argv = [*unprivileged, *hall.cli.argv("doctor", as_json=False)]
    said = subprocess.run(argv, capture_output=True, text=True, check=False).stdout
    assert "net.core.rmem_max=1000000000" in said
    assert "lo has an MTU of 1500" in said


def test_the_example_source_plugin_is_recorded(rig, tmp_path):
    keys = {"source": "plugin", "plugin": str(PATTERN)}
    options = "[detector.plugin_options]\nid_offset = 5000\n"
    hall = rig.start(rig.spec(detector_keys=keys, extra_toml=options, **SIZES), dark=False)
    await_train_ids(hall)
    run = hall.record("--trains", 5)
    run.wait()
    expect.complete(run)
    frames = np.concatenate(list(stored(run.fetch(tmp_path / "run"), "data")))
    trains = np.arange(run.first, run.last + 1).repeat(4)
    expected = (trains + np.tile(np.arange(4), 5))[:, None] + np.arange(64 * 256)
    assert np.array_equal(frames.reshape(20, -1), expected.astype("u2"))
