"""Commands wait no longer than the manual says, whatever holds them up."""

import socket
import subprocess

from catalog.small_halls import record, tiny
from membership.test_membership import edit

from trainline_check.rig import faults
from trainline_check.rig.network import HOME


def test_a_deletion_waits_only_3_s_for_the_control_nodes(rig):
    hall = rig.start(tiny(rig), dark=False)
    run = record(hall)
    with faults.paused(hall, *hall.spec.nodes("control")):
        refusal = hall.cli("run", "delete", run, "--yes")
    assert refusal.code == 3
    assert refusal.took_s < 7


def test_a_name_that_no_server_answers_for_does_not_keep_a_client_from_the_other_nodes(rig):
    hall = rig.start(tiny(rig), dark=False, apart=["control-0"])
    run = record(hall)
    faults.kill(hall, "control-0")
    record(hall)
    edit(rig, hall, hosts=dict.fromkeys(hall.spec.hosts, "alive") | {"control-0": "dead"})
    silent_server = rig.stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    silent_server.bind(("127.0.0.1", 53))
    (rig.folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    (rig.folder / "hosts").write_text(f"{HOME} alive\n")
    script = 'for it in hosts resolv.conf; do mount --bind $it /etc/$it; done; exec "$0" "$@"'
    argv = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        script,
        *hall.cli.argv("run", "edit", run, "--sample", "x"),
    ]
    reply = subprocess.run(argv, cwd=rig.folder, capture_output=True, text=True, timeout=120)
    assert reply.returncode == 0, reply.stderr
