"""This release takes over the pieces and the spare that 0.7.0 left (stored_scattered.py)."""

import shutil
from contextlib import closing

import expect
import stored_accounts
from halls import need_privileges
from stored_accounts import account, differences, digests
from stored_halls import ARCHIVES
from stored_scattered import HOSTS, REPLACED, RUN, scattered_files, spec_in, start_spare, wrappers

from trainline_check.rig.network import Network
from trainline_check.rig.waiting import wait_for


def test_the_pieces_are_salvaged_and_gathered_and_the_spare_keeps_its_module(rig):
    need_privileges()
    shutil.unpack_archive(ARCHIVES / "0.7.0-scattered.tar.xz", folder := rig.folder / "hall")
    then = stored_accounts.read(folder)
    network = rig.stack.enter_context(closing(Network(HOSTS)))
    hall = rig.configure(spec_in(folder, network), wrappers=wrappers(network))
    assert scattered_files(folder)
    hall.cli("salvage", *sorted(folder.glob("data/storage-*"))[1:], "--to", folder / "out").ok()
    assert not differences(then[str(RUN)]["fetched"], digests(folder / f"out/r{RUN:04}"))

    hall.revive(*(node for node in hall.spec.nodes() if node != REPLACED))
    hall.cli("run", "wait", RUN).ok()
    wait_for("the scattered files to go", lambda: not scattered_files(folder))
    hall.cli("verify", RUN).ok()
    assert not differences(then, account(hall, folder / "fetched"))

    start_spare(hall, network, rig.stack)
    assert hall.await_up()[REPLACED]["data_dir"].endswith(network.addresses["spare"])
    expect.flawless(hall, hall.record_when_ready("--trains", 10))
