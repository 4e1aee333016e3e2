"""Commands wait no longer than the manual says, whatever holds them up."""

import json
import socket
import subprocess
import time

from catalog.small_halls import record, tiny
from device_halls import CAMERA
from membership.test_membership import edit
from security.test_security import configure

from trainline_check.rig import faults
from trainline_check.rig.network import HOME


def beside_a_silent_name_server(rig, cli, *words):
    """Runs the command where the look-up of any name but `alive` takes a minute."""
    (rig.folder / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
    (rig.folder / "hosts").write_text(f"{HOME} alive\n")
    script = 'for it in hosts resolv.conf; do mount --bind $it /etc/$it; done; exec "$0" "$@"'
    argv = ["unshare", "--mount", "sh", "-ec", script, *cli.argv(*words)]
    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind(("127.0.0.1", 53))
        return subprocess.run(
            argv, cwd=rig.folder, env=cli.env, capture_output=True, text=True, timeout=120
        )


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
    reply = beside_a_silent_name_server(rig, hall.cli, "run", "edit", run, "--sample", "x")
    assert reply.returncode == 0, reply.stderr


def test_up_and_down_do_not_wait_for_a_name_whose_look_up_hangs(rig):
    hall = rig.start(tiny(rig, builders=2), dark=False, apart=["builder-1"])
    hall.kill_everything()
    edit(rig, hall, hosts=dict.fromkeys(hall.spec.hosts, "alive") | {"builder-1": "dead"})
    for words in (["up", "--detach"], ["console"], ["down"]):
        began = time.monotonic()
        reply = beside_a_silent_name_server(rig, hall.cli, *words)
        assert time.monotonic() - began < 50, words
        assert words[0] == "up" or reply.returncode == 0, reply.stderr
    assert json.loads(reply.stdout) == {"stopped": len(hall.spec.nodes()) - 1}


def test_a_download_does_not_wait_for_a_name_whose_look_up_hangs(rig):
    hall = configure(rig, devices=True)
    hall.cli("init", "--secrets").ok()
    hall.cli.config.write_text(hall.cli.config.read_text().replace(HOME, "dead"))
    began = time.monotonic()
    assert beside_a_silent_name_server(rig, hall.cli, "image", CAMERA, "a.pgm").returncode == 3
    assert time.monotonic() - began < 50
