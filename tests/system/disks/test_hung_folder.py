"""A storage node's folder is a mount that answers nothing, as when its server has gone."""

import signal
import subprocess

import pytest
from halls import need_privileges
from storage.test_survival import light, recorded

from trainline_check.rig import faults, injected
from trainline_check.rig.namespaces import own_mounts
from trainline_check.rig.waiting import wait_for


@pytest.fixture
def server(rig):
    """The process behind storage-1's folder."""
    need_privileges()
    own_mounts()
    (folder := rig.folder / "hall/data/storage-1").mkdir(parents=True)
    (served := rig.folder / "served").mkdir()
    process = subprocess.Popen(
        ["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", served, folder]
    )
    rig.stack.callback(process.wait)
    rig.stack.callback(process.terminate)
    wait_for("the mount", lambda: folder.is_mount() or process.poll() is not None)
    if not folder.is_mount():
        pytest.skip("needs btrfs and FUSE in the kernel")
    return process


def test_one_nodes_hung_folder_holds_up_no_client_and_no_other_nodes_start(rig, server):
    hall = rig.start(light(rig, storage=4))
    run = recorded(hall, 5)
    restarted = "frontend-0", "storage-0"
    with injected.lasting("disk"):
        server.send_signal(signal.SIGSTOP)
        try:
            faults.kill(hall, *restarted)
            hall.launch(*restarted)

            def are_up():
                nodes = {it["name"]: it for it in hall.cli("status", timeout_s=60).one()["nodes"]}
                return all(nodes[node]["state"] == "up" for node in restarted)

            wait_for("the nodes to start", are_up)
            hall.cli("fetch", run.run, rig.folder / "fetched").ok()
        finally:
            server.send_signal(signal.SIGCONT)
