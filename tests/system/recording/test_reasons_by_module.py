"""A reason says which modules it is true of, and `overload` needs evidence."""

from dataclasses import replace

from recording.test_frontend_faults import glitch
from recording.test_true_reasons import SILENT
from trainline_check.history import Row, RunHistory
from trainline_check.judge.reasons import judge_reasons
from trainline_check.rig import faults


def test_a_train_that_lacks_two_modules_for_two_causes_names_both(rig):
    spec = rig.spec(modules=3, frames=4, extra_toml=glitch("short_train", 1, 2))
    hall = rig.start(spec, dark=False)
    faults.kill(hall, "frontend-0")
    run = hall.record(seconds=2)
    run.wait()
    both = [it.reason for it in run.history.with_outcome("partial") if it.missing_modules == (0, 1)]
    words = ("module 0", SILENT, "module 1", "bad readout")
    assert any(all(word in reason for word in words) for reason in both), both


def test_the_judge_accepts_an_overload_with_no_fault_only_if_trains_queued(rig):
    spec = rig.spec()

    def objections(wait_s):
        rows = [Row(t, "complete", (), None, 3, t / 10, t / 10 + wait_s) for t in range(1000)]
        lost = {"outcome": "lost", "missing_modules": tuple(range(spec.shape.modules))}
        rows[500] = replace(rows[500], reason="overload", decided_at=53, **lost)
        started = {"run": 1, "first_train": 0, "last_train": 999}
        return list(judge_reasons(RunHistory(spec.shape, started, ledgers=[rows]), spec, []))

    assert objections(0.1)
    assert not objections(spec.buffer_s)
