"""The judge passes an honest record, and catches each kind of doctored one. No hall runs here."""

import shutil
from dataclasses import replace

import h5py
import numpy as np
import pytest

from trainline_check.bench.figures import Latency
from trainline_check.bench.search import highest_rate
from trainline_check.history import Following, History, Row, RunHistory, Shape
from trainline_check.judge.devices import Change, judge_counters
from trainline_check.judge.ledger import judge_numbers
from trainline_check.judge.promises import Promise
from trainline_check.judge.run import judge_run
from trainline_check.judge.truth import ReplayTruth
from trainline_check.rig.replay_input import write_replay

SHAPE = Shape(2, 3, 5, 7)
SOURCE = "HLS_DET_AGIPD1M-1/DET/{}CH0:xtdf"
DATA = f"INSTRUMENT/{SOURCE.format(0)}/image/data"


class Case:
    """Trains 100 to 105 in two sequences. Train 102 lacks module 1, and 104 is lost."""

    def __init__(self, folder):
        self.truth = ReplayTruth(write_replay(folder / "input", SHAPE, 7, seed=1), SHAPE)
        self.folder = folder / "run"
        (self.folder / "calibration").mkdir(parents=True)
        self.offsets = np.random.default_rng(2).integers(5000, 5400, (2, 3, 5, 7), np.uint16)
        with h5py.File(self.folder / "calibration/offset.h5", "w") as file:
            file["offset"] = self.offsets

        rows = [Row(t, "complete", (), None, 3, t / 10, t / 10 + 1) for t in range(100, 106)]
        rows[2] = replace(rows[2], outcome="partial", missing_modules=(1,))
        rows[4] = replace(rows[4], outcome="lost", reason="overload", frames=0)
        started = {"run": 2, "first_train": 100, "last_train": 105, "processing": "offset"}
        self.run = RunHistory(SHAPE, started, followings=[Following(rows[::-1], 0)], ledgers=[rows])
        self.run.totals = {"run": 2, "complete": 4, "partial": 1, "lost": 1}
        self.run.listed = dict(started)
        self.write("a0", 0, [100, 101, 102])
        self.write("a1", 1, [100, 101])
        self.write("b0", 0, [103, 105])
        self.write("b1", 1, [103, 105])

    def write(self, name, module, trains, pixels_of=None):
        source = SOURCE.format(module)
        raw = self.truth.frames(module, pixels_of or trains, dark=False)
        stored = np.concatenate([frames - self.offsets[module] for frames in raw])
        with h5py.File(self.folder / f"{name}.h5", "w") as file:
            file["METADATA/dataSources/dataSourceId"] = [f"INSTRUMENT/{source}/image"]
            file["INDEX/trainId"] = np.array(trains, np.uint64)
            file[f"INDEX/{source}/image/first"] = 3 * np.arange(len(trains))
            file[f"INDEX/{source}/image/count"] = np.full(len(trains), 3)
            file[f"INSTRUMENT/{source}/image/trainId"] = np.repeat(trains, 3)
            file[f"INSTRUMENT/{source}/image/data"] = stored.view(np.int16)

    def add_one(self, name, dataset, index):
        with h5py.File(self.folder / name, "r+") as file:
            file[dataset][index] += 1

    def reword(self, position, **changes):
        """Changes a verdict wherever it was shown."""
        row = replace(self.run.ledger[position], **changes)
        self.run.ledger[position] = self.run.followings[0].rows[-1 - position] = row

    def judge(self):
        return judge_run(self.run, self.truth, self.folder)


def interleave(case):
    case.write("a0", 0, [100, 102, 105])
    case.write("b0", 0, [101, 103])


def change_verdict(case):
    case.run.ledgers.insert(0, [replace(case.run.ledger[4], outcome="complete")])


DOCTORED = {
    Promise.ACCOUNTED: {
        "an ID has no verdict": lambda c: c.run.ledger.pop(4),
        "an ID has two": lambda c: c.run.ledger.append(c.run.ledger[-1]),
        "the ledger is out of order": lambda c: c.run.ledger.reverse(),
        "an ID is foreign": lambda c: c.run.listed.update(last_train=104),
        "the run never ends": lambda c: c.run.listed.update(last_train=None),
        "the run grew": lambda c: c.run.started.update(last_train=104),
        "the totals are wrong": lambda c: c.run.totals.update(lost=0),
        "a loss has no reason": lambda c: c.reword(4, reason=""),
        "partial names no module": lambda c: c.reword(2, missing_modules=()),
        "complete names a module": lambda c: c.reword(2, outcome="complete"),
        "a train is short": lambda c: c.reword(0, frames=2),
        "follow skips a train": lambda c: c.run.followings[0].rows.pop(),
        "follow repeats one": lambda c: c.run.followings[0].rows.append(c.run.ledger[0]),
        "a lost train has frames": lambda c: c.write("b0", 0, [103, 104, 105]),
        "a missing module has frames": lambda c: c.write("a1", 1, [100, 101, 102]),
        "a file has another run's train": lambda c: c.write("b0", 0, [103, 105, 106]),
    },
    Promise.FINAL: {"a verdict changed": change_verdict},
    Promise.SAVED: {
        "a pixel is off by one": lambda c: c.add_one("b0.h5", DATA, (5, 4, 6)),
        "an offset is off by one": lambda c: c.add_one("calibration/offset.h5", "offset", (1, 2)),
        "the offsets are gone": lambda c: shutil.rmtree(c.folder / "calibration"),
        "two trains are swapped": lambda c: c.write("b0", 0, [103, 105], pixels_of=[105, 103]),
        "a train is left out": lambda c: c.write("b0", 0, [103]),
        "a file is gone": lambda c: (c.folder / "a1.h5").unlink(),
        "a file is cut short": lambda c: (c.folder / "a1.h5").write_bytes(b"\x89HDF"),
        "offset data is called raw": lambda c: c.run.started.update(processing="raw"),
    },
    Promise.ORDERED: {
        "IDs fall": lambda c: c.write("b0", 0, [105, 103]),
        "an ID repeats": lambda c: c.write("b0", 0, [103, 103, 105]),
        "a file is there twice": lambda c: c.write("c0", 0, [103, 105]),
        "files interleave": interleave,
        "`first` is wrong": lambda c: c.add_one(
            "a0.h5", f"INDEX/{SOURCE.format(0)}/image/first", 1
        ),
        "a frame's label is wrong": lambda c: c.add_one("a0.h5", DATA[:-4] + "trainId", 0),
    },
}


def test_an_honest_record_passes(tmp_path):
    judgement = Case(tmp_path).judge()
    assert judgement.violations == []
    assert judgement.pixels_checked == 9 * 3 * 5 * 7


@pytest.mark.parametrize(
    ("promise", "doctor"),
    [pytest.param(p, f, id=name) for p, kinds in DOCTORED.items() for name, f in kinds.items()],
)
def test_a_doctored_record_is_caught(tmp_path, promise, doctor):
    doctor(case := Case(tmp_path))
    assert promise in {violation.promise for violation in case.judge().violations}


def test_a_reused_run_number_or_train_is_caught(tmp_path):
    run = Case(tmp_path).run
    same_number = replace(run, ledgers=[])
    same_trains = replace(run, started=run.started | {"run": 3})
    assert list(judge_numbers(History([run, same_number])))
    assert list(judge_numbers(History([run, same_trains])))
    assert not list(judge_numbers(History([run, replace(same_trains, ledgers=[])])))


@pytest.mark.parametrize(
    ("counts", "delay_s", "caught"),
    [([4, 5, 6], 0.1, False), ([4, 6, 7], 0.1, True), ([4, 5, 5], 0.1, True), ([4, 5], 0.6, True)],
)
def test_counters_must_rise_by_one_and_in_time(counts, delay_s, caught):
    changes = [Change("A", count, count, count + delay_s) for count in counts]
    assert bool(list(judge_counters(changes, since=0))) == caught


def test_percentiles_are_nearest_rank():
    assert Latency.of(range(300, 0, -1)) == Latency(150, 297, 300)


@pytest.mark.parametrize("limit", [1.3, 10, 77])
def test_the_search_ends_just_under_the_limit(limit):
    assert limit / 1.08 <= highest_rate(lambda rate: rate if rate <= limit else None, 10) <= limit


def test_the_search_gives_up():
    assert highest_rate(lambda rate: None, 10) is None
