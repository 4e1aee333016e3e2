"""What the system tests assert of a run."""

import shutil
import tempfile
from collections import Counter
from pathlib import Path

from trainline_check.judge.files import judge_files
from trainline_check.judge.ledger import judge_numbers
from trainline_check.judge.run import judge_run
from trainline_check.rig.waiting import wait_for


def reads_back(hall, run):
    """The run ends, and its ledger and fetched files keep every promise, down to each pixel."""
    run.wait()
    with tempfile.TemporaryDirectory(dir=hall.folder) as folder:
        judgement = judge_run(run.history, hall.truth, run.fetch(Path(folder, "run")))
    assert not judgement.violations, str(judgement)
    assert not list(judge_numbers(hall.cli.history))
    modules = range(hall.spec.shape.modules)
    fragments = sum(row.has(module) for row in run.history.ledger for module in modules)
    assert 2 * judgement.pixels_checked == fragments * hall.spec.shape.fragment_bytes


def at_rest(hall):
    """In the end no storage node has work left, such as moving a file to another of its disks."""

    def is_idle():
        return not any(node.get("ranges_to_check") for node in hall.cli.status().values())

    wait_for("storage to rest", is_idle, 90)


def stored_well(hall, run, without=()):
    """`verify` passes, and the storage folders hold each saved fragment once and in order."""
    hall.cli("verify", run.run).ok()
    assert not _folder_violations(hall, run, without)


def repaired(hall, run, without=()):
    """As `stored_well`, in the end."""
    try:
        wait_for(
            "repair", lambda: run.verified() and not _folder_violations(hall, run, without), 90
        )
    except TimeoutError:
        stored_well(hall, run, without)
        raise


def stored_pixels_right(hall, run, without=()):
    """Plain h5py reads the right pixels from the storage folders themselves."""
    fetched = run.fetch(hall.folder / "for-offsets")
    if hall.spec.hall_keys.get("disks"):
        at_rest(hall)
    judgement = judge_run(run.history, hall.truth, fetched, hall.stored_files(run.run, without))
    shutil.rmtree(fetched)
    assert not judgement.violations, str(judgement)
    assert judgement.pixels_checked


def sound(hall, run):
    reads_back(hall, run)
    stored_well(hall, run)


def complete(run, trains=None):
    """These trains, or all, are complete."""
    rows = [row for row in run.history.ledger if trains is None or row.train_id in trains]
    assert rows
    spoiled = [row for row in rows if row.outcome != "complete"]
    kinds = Counter((row.outcome, row.reason, row.missing_modules) for row in spoiled)
    positions = [row.train_id - run.first for row in spoiled]
    assert not spoiled, f"{len(spoiled)} of {len(rows)} trains: {dict(kinds)} at {positions}"


def saved_within(run, seconds):
    heard = run.history.heard().values()
    late = {row.train_id - run.first: round(row.latency_s, 2) for row in heard}
    assert len(late) == len(run.history.ledger)
    assert not {position: took for position, took in late.items() if took > seconds}


def none_saved(run, began, ended):
    """No train that was triggered after `began` was reported saved before `ended`."""
    trains = run.triggered_between(began, ended)
    heard = [row for train, row in run.history.heard().items() if train in trains]
    assert len(heard) == len(trains) > 0
    assert not [row for row in heard if row.saved and row.heard_at < ended - 0.05]


def flawless(hall, run):
    sound(hall, run)
    complete(run)


def survives(hall, run, without=()):
    """As `flawless`, once repair has had its time."""
    reads_back(hall, run)
    complete(run)
    repaired(hall, run, without)


def warning(hall, *words, timeout_s=10):
    """Soon `status` warns with all these words. A node's own warnings count as naming it."""

    def found():
        return any(all(word in text for word in words) for text in warnings(hall))

    try:
        wait_for("a warning", found, timeout_s)
    except TimeoutError:
        raise AssertionError(f"no warning with {words} among {warnings(hall)}") from None


def warnings(hall):
    status = hall.cli.status()
    return [f"{name}: {text}" for name, node in status.items() for text in node.get("warnings", [])]


def _folder_violations(hall, run, without):
    return judge_files(run.history, hall.stored_files(run.run, without))[1]
