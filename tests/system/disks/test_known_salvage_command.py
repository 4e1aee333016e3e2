"""Open bugs of `trainline salvage`. See docs/known-issues.md."""

import shutil

import pytest
from stored_halls import ARCHIVES, RUN

from disks.test_salvage import datasets, forget_catalog, unpack


def known_bug(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError)


@known_bug("a saved train whose ledger is missing counts as unconfirmed, whatever it lacks")
def test_missing_modules_are_a_failure_although_the_ledger_is_missing_too(rig):
    hall, data = unpack(rig)
    for pattern in ("ledger-*", "parity-*", "*AGIPD01-*"):
        for path in data.glob(f"*/runs/r{RUN:04}/{pattern}"):
            path.unlink()
    assert hall.cli("salvage", data, "--to", hall.folder / "out").code == 1


@known_bug("folders are searched only four levels down")
def test_a_named_folder_is_not_skipped_in_silence(rig):
    hall, data = unpack(rig)
    shutil.unpack_archive(ARCHIVES / "0.5.0.tar.xz", rig.folder / "old-disk/var/lib")
    reply = hall.cli("salvage", data, rig.folder / "old-disk", "--to", hall.folder / "out")
    assert reply.code == 1 or len(reply.lines()) == 4


@known_bug("it renews files whose labels differ, even if it knows less than they do")
def test_the_results_in_a_folder_are_not_replaced_by_none(rig):
    hall, data = unpack(rig)
    hall.start()
    hall.cli("run", "edit", RUN, "--sample", "salt").ok()
    hall.cli("fetch", RUN, folder := hall.folder / f"out/r{RUN:04}").ok()
    hall.kill_everything()
    forget_catalog(data)

    def results():
        found = datasets(folder, "*DA02*").items()
        return next(sum(column) for key, column in found if key[1].endswith("results/known"))

    before = results()
    hall.cli("salvage", data, "--to", hall.folder / "out")
    assert results() == before
