"""Detectors that are cabled, set up or timed otherwise than the hall expects."""

import time

import expect
import numpy as np
import pytest
from halls import await_train_ids
from jungfrau_sender import Sender, with_bunch_id
from tagged_detector import TaggedDetector, whole

from detector.test_udp import FIRST, SIZES, ledger, udp_hall
from trainline_check.rig.waiting import wait_for

SERIAL = 1234  # The module ID that slsDetectorPackage ships with.


def send(rig, hall, first=FIRST, **changes):
    sender = Sender(hall, first, **changes)
    rig.stack.callback(sender.close)
    return sender


def spoiled(hall, run, start):
    """(missing modules, reason, lost packets) of the trains that are not complete."""
    return {
        train - start: (row["missing_modules"], row["reason"], row.get("lost_packets"))
        for train, row in ledger(hall, run).items()
        if row["outcome"] != "complete"
    }


def reasons(hall, run):
    return {row["reason"] for row in ledger(hall, run).values()}


def swapped(cables, *pairs):
    swaps = dict(pairs) | {b: a for a, b in pairs}
    return {end: cables[swaps.get(end, end)] for end in cables}


def await_complete_run(hall):
    def is_complete():
        started = hall.cli("run", "start", "--trains", 2, "--wait")
        return started.code == 0 and started.lines()[-1]["complete"] == 2

    wait_for("a complete run", is_complete)


@pytest.mark.parametrize(
    ("names", "ends", "missing", "words"),
    [
        ([(m, 0, 0) for m in range(3)], [((0, 0), (1, 0)), ((0, 1), (1, 1))], [0, 1], "not module"),
        ([(SERIAL, 2 * m, 0) for m in range(3)], [((0, 1), (2, 1))], [0, 2], "not module"),
        ([(SERIAL, 2 * m, 0) for m in range(3)], [((1, 0), (1, 1))], [1], "two halves"),
    ],
    ids=["modules", "one port each", "a module's ports"],
)
def test_swapped_cables_are_never_stored_and_are_named(rig, names, ends, missing, words):
    """They are swapped from the start, put right, and swapped again in mid-run."""
    hall = udp_hall(rig, SIZES | {"modules": 3}, udp_second_port=rig.base_port + 1)
    right = Sender.cables_of(hall)
    sender = send(rig, hall, names=names, cables=swapped(right, *ends))
    await_train_ids(hall)
    run = hall.record("--trains", 5)
    expect.sound(hall, run)
    assert [row["missing_modules"] for row in ledger(hall, run).values()] == [missing] * 5
    assert all("wrong cable" in it and words in it for it in reasons(hall, run))
    for module in missing:
        expect.warning(hall, f"frontend-{module}", words, "cables")

    sender.cables = right
    run = hall.record("--trains", 80)
    wait_for("ten trains to be sent", lambda: sender.train >= run.first + 10, every_s=0.01)
    sender.cables = swapped(right, *ends)
    expect.sound(hall, run)
    rows = spoiled(hall, run, run.first)
    assert 10 <= min(rows) < 25
    assert list(rows) == list(range(min(rows), 80))
    assert all(it == missing and "wrong cable" in why for it, why, _ in rows.values())


def test_modules_whose_headers_give_no_number_are_listed_in_the_configuration(rig):
    names = [(407, 0, 0), (233, 0, 0)]
    toml = "".join(f"[[detector.udp_senders]]\nmodule_id = {it}\n" for it, _, _ in names)
    hall = udp_hall(rig, SIZES | {"extra_toml": toml})
    sender = send(rig, hall, names=names)
    await_train_ids(hall)
    expect.flawless(hall, hall.record("--trains", 3))
    sender.names = names[::-1]
    expect.warning(hall, "frontend-0", "module ID 233", "module 1's")


def test_each_odd_or_absent_train_id_costs_one_train_and_has_its_true_cause(rig):
    hall = udp_hall(rig)
    sender = send(rig, hall)
    await_train_ids(hall)
    run = hall.record("--trains", 70)
    start = max(run.first, sender.train) + 10

    def both(at, fault):
        return {(start + at, module): fault for module in (0, 1)}

    sender.faults |= both(0, with_bunch_id(start - 1)) | both(2, with_bunch_id(start + 1))
    sender.pauses |= {start + 2: -0.01, start + 3: 0.01}
    sender.faults[start + 10, 1] = with_bunch_id(start + 9)
    sender.faults[start + 15, 1] = sender.faults[run.last, 0] = lambda burst: []
    sender.faults |= both(20, lambda burst: [])
    sender.ids[start + 25] = start + 28
    assert sender.train < start < run.last - 30
    expect.sound(hall, run)

    rows = spoiled(hall, run, start)
    skipped = ([0, 1], "the timing system skipped this train ID", None)
    missing = "packets from the detector are missing"
    assert {at: row for at, row in rows.items() if at > 10} == {
        15: ([1], missing, {"1": 16}),
        20: ([0, 1], missing, {"0": 16, "1": 16}),
        **dict.fromkeys([25, 26, 27], skipped),
        run.last - start: ([0], missing, {"0": 16}),
    }
    assert [at for at in rows if at <= 10] == [0, 2, 10]
    for at in (0, 2, 10):
        assert f"repeated train ID {start + at - 1}" in rows[at][1]


def test_a_readout_that_differs_from_the_configuration_is_named_with_its_key(rig):
    hall = udp_hall(rig)
    sender = send(rig, hall)
    await_train_ids(hall)

    def middle_rows(burst):
        return [packet for number, packet in enumerate(burst) if number % 4 in (1, 2)]

    for frames, every_burst, words in [
        (np.asarray, middle_rows, "sends 32 rows of 256 pixels, and detector.rows is 64"),
        (
            lambda it: np.tile(it, (1, 2, 1)),
            list,
            "sends 128 rows of 256 pixels, and detector.rows",
        ),
        (lambda it: it[:1], list, "sends 1 frame a train, and detector.frames_per_train is 4"),
        (lambda it: np.tile(it, (2, 1, 1)), list, "sends 8 frames a train, and detector.frames_"),
    ]:
        sender.frames, sender.every_burst = frames, every_burst
        expect.warning(hall, "frontend-1", words)
        run = hall.record("--trains", 3)
        assert run.wait()["lost"] == 3
        assert all(words in reason for reason in reasons(hall, run)), reasons(hall, run)
    assert hall.cli.status()["frontend-0"]["packets_lost_on_wire"] < 16
    sender.frames = np.asarray
    await_complete_run(hall)


def test_no_run_starts_on_another_timing_and_the_refusal_names_the_key(rig):
    hall = udp_hall(rig, udp_train_id="integer")

    def is_refused(words):
        expect.warning(hall, "frontend-1", words)
        time.sleep(1)  # For the last good train to count as the last.
        assert words in hall.cli("run", "start").text

    is_refused(f"sends no packets to UDP port {rig.base_port}"[:-1])
    sender = send(rig, hall, encoding="<d")
    is_refused('set detector.udp_train_id = "double"')
    sender.encoding, sender.every_burst = "<Q", with_bunch_id(0)
    is_refused('detector.udp_train_id = "frame_number"')
    sender.every_burst, sender.step = list, 4
    is_refused("in steps of 4, and detector.train_id_step is 1")
    sender.step, sender.rate_hz = 1, 20
    is_refused("trains a second, and detector.train_rate_hz is 10")
    sender.rate_hz = 10
    await_complete_run(hall)


def test_a_module_that_sends_nothing_is_named_in_the_ledger(rig):
    hall = udp_hall(rig)
    rig.emulate(hall, "--modules", 0, wait=False)
    wait_for("train IDs", lambda: "newest_train_id" in hall.cli.status()["frontend-0"])
    expect.warning(hall, "frontend-1", "no packets")
    run = hall.record("--trains", 3)
    expect.sound(hall, run)
    [reason] = reasons(hall, run)
    assert f"at frontend-1, the detector sends no packets to UDP port {rig.base_port + 1}" in reason


def test_a_detector_with_no_timing_feed_is_numbered_by_its_bursts(rig):
    """Its frame counter has run on from earlier acquisitions, so bursts begin at 1003, 1007..."""
    detector = TaggedDetector(rig, 2, keys={"udp_train_id": "frame_number"}, counters=[1003] * 2)
    stored = detector.stored(detector.start_run("--trains", 10))
    assert len(stored) == 20
    assert all(tags == whole(train - 251) for (train, _), tags in stored.items())


def test_an_unplugged_timing_feed_is_refused_unless_the_configuration_says_so(rig):
    detector = TaggedDetector(rig, id_of=lambda trigger, module: 0, is_understood=False)
    detector.expect_refusal("sends no train IDs")
