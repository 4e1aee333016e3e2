"""A module that misses a trigger, or takes one too many."""

import expect
import h5py
import numpy as np
import pytest
from device_halls import trainline
from jungfrau_sender import HEADER, PIXELS
from tagged_detector import FIRST, FRAMES, TaggedDetector, misplaced, whole

from trainline_check.rig import faults

NO_FEED = {"udp_train_id": "frame_number"}


class TickingDetector(TaggedDetector):
    """It has `ticks` ticks a period. At each, a module takes `taken(tick, module)` frames.
    Each module's clock is `clock_step_s` ahead of the one before."""

    def __init__(self, rig, taken, clock_step_s=0, ticks=FRAMES):
        self.ticks = ticks
        changes = {"taken": taken, "clock_step_s": clock_step_s, "period_s": 0.1 / ticks}
        super().__init__(rig, 3, keys=NO_FEED, **changes)

    def _send_burst(self, out, trigger, module, stamp):
        pixels = np.zeros(PIXELS, "<u2")
        for position in range(self.taken(trigger, module)):
            pixels[:2] = trigger, position
            taken = stamp + 100 * position + round(module * self.clock_step_s * 1e7)
            fields = (self.counters[module], 10, 0, bytes(8), taken, module)
            header = HEADER.pack(*fields, 0, 0, 0, 0, 0, 3, 2)
            out.sendto(header + pixels.tobytes(), ("127.0.0.1", self._port + module))
            self.counters[module] += 1

    def record(self, taken):
        """`taken` gets ticks that count from the beginning of a train in mid-run."""
        run = self.start_run()
        self.await_saved(run)
        zero = (len(self.sent_at) // self.ticks + 10) * self.ticks
        self.taken = lambda tick, module: taken(tick - zero, module)
        self.await_triggers(30 * self.ticks)
        self.hall.cli("run", "stop").ok()
        return zero, self.stored(run)


def mixed(stored):
    return {train for (train, _), tags in stored.items() if tags != stored.get((train, 0), tags)}


def test_one_modules_spurious_trigger_is_not_stored_in_the_next_train(rig):
    def usual(tick, module):
        return FRAMES * (tick % 3 == 0)

    def spurious(tick, module):
        return FRAMES if (tick, module) == (-1, 1) else usual(tick, module)

    assert not mixed(TickingDetector(rig, usual, ticks=3).record(spurious)[1])


def test_a_missed_frame_mixes_no_triggers_though_the_modules_clocks_differ(rig):
    detector = TickingDetector(rig, lambda tick, module: 1, 0.007)
    assert not mixed(detector.record(lambda tick, module: (tick, module) != (0, 1))[1])


def test_a_pause_among_a_trains_even_frames_loses_no_train(rig):
    detector = TickingDetector(rig, lambda tick, module: 1)
    zero, stored = detector.record(lambda tick, module: not 0 < tick <= 5 * FRAMES)
    assert zero in {tags[0][0] for tags in stored.values()}


class DriftingDetector(TaggedDetector):
    """Each module's clock begins elsewhere, and runs 40 ppm faster than the one before."""

    def _send_burst(self, out, trigger, module, stamp):
        super()._send_burst(
            out, trigger, module, round(stamp * (1 + 40e-6 * module)) + module * 10**9
        )

    def miss_one(self, run, module):
        self.await_saved(run)
        missed = len(self.sent_at) + 2 + round(0.3 / self.period_s)
        self.misses = lambda *which: which == (missed, module)
        return missed


@pytest.mark.parametrize("rate_hz", [1, 10, 200, pytest.param(2000, marks=pytest.mark.alone)])
def test_with_the_facilitys_ids_a_missed_trigger_costs_its_module_one_train(rig, rate_hz):
    detector = DriftingDetector(rig, 2, rate_hz, counters=[1, 7665])
    run = detector.start_run()
    missed = detector.miss_one(run, 0)
    detector.await_triggers(5 + rate_hz)
    detector.hall.cli("run", "stop").ok()

    assert not misplaced(detector.stored(run))
    rows = detector.ledger(run)
    assert {row["train_id"] - FIRST: row["reason"] for row in rows if row["reason"]} == {
        missed: "the module missed this trigger"
    }
    assert (run["identified_by"], run["checked_by"]) == ("facility_id", "timestamps")


@pytest.mark.parametrize(
    ("modules", "rate_hz"),
    [(2, 1), (3, 10), (2, 200), pytest.param(2, 2000, marks=pytest.mark.alone)],
)
def test_by_counters_alone_a_module_that_slips_is_kept_apart(rig, modules, rate_hz):
    detector = DriftingDetector(rig, modules, rate_hz, keys=NO_FEED)
    hall, run = detector.hall, detector.start_run()
    missed = detector.miss_one(run, 0)
    expect.warning(hall, "frontend-0", "module 0 is out of step")
    detector.await_triggers(3 + rate_hz)
    hall.cli("run", "stop").ok()

    stored = detector.stored(run)
    assert all(tags == whole(train - 1) for (train, _), tags in stored.items())
    later = [row for row in detector.ledger(run) if row["train_id"] > missed]
    assert later and all(row["missing_modules"] == row["out_of_step"] == [0] for row in later)

    folder, train = hall.folder / f"fetched-{run['run']}", missed + 1
    hall.cli("verify", folder).ok()
    fetched = trainline.open_run(folder)
    assert fetched.out_of_step_modules(train) == fetched.missing_modules(train) == (0,)
    assert (fetched.frames(train, [0]) == 65535).all()
    assert fetched.frames(train, [0], out_of_step=True)[0, 0, 0, 0] == missed + 1
    with h5py.File(next(folder.glob("*DA02*"))) as file:
        assert file["OUT_OF_STEP/frameNumber"][0] == FRAMES * missed + 1
        assert file.attrs["checked_by"] in ("timestamps", b"timestamps")
        assert file.attrs["arrival_tolerance_s"] == pytest.approx(0.5 / rate_hz)
    for path in folder.glob("*00-S*.h5"):
        with h5py.File(path) as file:
            file.visit((names := []).append)
            assert all((file[it][:] < train).all() for it in names if it.endswith("image/trainId"))


def test_files_have_the_times_of_the_ledger(rig):
    detector = TaggedDetector(rig, 2)
    run = detector.start_run("--trains", 20)
    detector.pauses[run["last_train"] - FIRST - 3] = 0.73
    detector.stored(run)
    times = [row["triggered_at"] for row in detector.ledger(run)]
    assert max(np.diff(times)) == pytest.approx(0.83, abs=0.02)
    for path in (detector.hall.folder / f"fetched-{run['run']}").glob("*.h5"):
        with h5py.File(path) as file:
            own = [times[train - run["first_train"]] for train in file["INDEX/trainId"][:].tolist()]
            assert file["INDEX/timestamp"][:] / 1e9 == pytest.approx(own, abs=1e-5)


def test_a_module_that_has_slipped_stays_out_after_its_front_end_restarts(rig):
    detector = DriftingDetector(rig, 3, keys=NO_FEED | {"arrival_tolerance_s": 1}, buffer_s=2)
    hall, run = detector.hall, detector.start_run()
    detector.miss_one(run, 0)
    detector.await_triggers(50)
    faults.kill(hall, "frontend-0")
    hall.revive("frontend-0")
    detector.await_triggers(20)
    hall.cli("run", "stop").ok()
    assert all(tags == whole(train - 1) for (train, _), tags in detector.stored(run).items())


def test_a_stop_that_levels_the_counters_brings_a_module_back_and_loses_no_train(rig):
    detector = DriftingDetector(rig, 2, keys=NO_FEED, frames_per_train=1)
    hall, run = detector.hall, detector.start_run()
    stop = detector.miss_one(run, 0) + 10

    def frames(trigger):
        if trigger == stop and detector.counters == [stop, stop + 1]:
            detector.counters = [stop + 2] * 2  # As slsDetectorPackage does it.
        return 1

    detector.frames, detector.pauses[stop] = frames, 1
    detector.await_triggers(30)
    hall.cli("run", "stop").ok()

    assert not mixed(detector.stored(run))
    rows = {row["train_id"]: row for row in detector.ledger(run)}
    assert rows[stop + 1]["outcome"] == "unused"
    assert {row["outcome"] for train, row in rows.items() if train > stop + 1} == {"complete"}
    assert hall.cli("run", "show", run["run"]).one()["lost"] == 0
    assert "packets" not in str(rows)
    assert not any(hall.cli.status()[f"frontend-{it}"]["packets_lost_on_wire"] for it in (0, 1))


def test_a_lost_train_has_each_modules_cause(rig):
    detector = DriftingDetector(rig, 2, buffer_s=2)
    run = detector.start_run()
    missed = detector.miss_one(run, 0)
    detector.is_lost = lambda *which: which == (missed, 1)
    detector.await_triggers(15)
    detector.hall.cli("run", "stop").ok()

    assert not misplaced(detector.stored(run))
    (lost,) = (row for row in detector.ledger(run) if row["outcome"] != "complete")
    assert "missed this trigger" in lost["reason"] and "packets" in lost["reason"]


def test_salvage_without_a_catalog_tells_how_trains_were_identified_and_checked(rig):
    detector = DriftingDetector(rig, 3, keys=NO_FEED)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", run["run"]).ok()
    last_train = hall.cli("run", "list").one()["last_train"]
    hall.cli("down").ok()
    for path in hall.folder.glob("data/*/catalog-*"):
        path.unlink()
    hall.cli("salvage", hall.folder / "data", "--to", hall.folder / "out").ok()
    stored = next(hall.folder.glob("data/*/runs/r0001/*00-S00000.h5"))
    with h5py.File(stored) as old, h5py.File(hall.folder / "out/r0001" / stored.name) as new:
        assert new.attrs["checked_by"] in ("timestamps", b"timestamps")
        np.testing.assert_equal(dict(new.attrs), dict(old.attrs))
        # It also gives a train that was stored just after the stop.
        for name in ("INDEX/trainId", "INDEX/timestamp"):
            np.testing.assert_equal(new[name][: len(old[name])], old[name][:])
        assert all(new["INDEX/trainId"][len(old["INDEX/trainId"]) :] > last_train)


def test_salvage_keeps_frames_apart_that_are_out_of_step_and_have_no_verdict(rig):
    detector = DriftingDetector(rig, 3, keys=NO_FEED)
    hall, run = detector.hall, detector.start_run()
    detector.await_saved(run)
    detector.await_triggers(40)
    with faults.paused(hall, *hall.spec.nodes("control")):
        missed = len(detector.sent_at) + 3
        detector.misses = lambda *which: which == (missed, 0)
        detector.await_triggers(40)
        hall.cli("salvage", hall.folder / "data", "--to", hall.folder / "out").ok()
    with h5py.File(next(hall.folder.glob("out/r0001/*DA02*"))) as file:
        assert file["OUT_OF_STEP/frameNumber"][0] == FRAMES * missed + 1
        assert min(file["OUT_OF_STEP/timestamp"]) >= 0
    assert trainline.open_run(hall.folder / "out/r0001").out_of_step_modules(missed + 2) == (0,)


def test_a_trigger_that_was_missed_long_before_a_fast_run_mixes_none(rig):
    detector = DriftingDetector(rig, 2, 400, 2, keys=NO_FEED, frames_per_train=1)
    missed = len(detector.sent_at) + 200
    detector.misses = lambda *which: which == (missed, 0)
    detector.await_triggers(4500)
    assert not mixed(detector.stored(detector.start_run("--trains", 20)))


def test_missing_the_first_trigger_after_a_long_pause_mixes_none(rig):
    detector = DriftingDetector(rig, 2, 500, 2, keys=NO_FEED, frames_per_train=1)
    run = detector.start_run()
    missed = len(detector.sent_at) + 300
    detector.pauses[missed] = 15
    detector.misses = lambda *which: which == (missed, 0)
    detector.await_triggers(400)
    detector.hall.cli("run", "stop").ok()
    assert not mixed(detector.stored(run))
