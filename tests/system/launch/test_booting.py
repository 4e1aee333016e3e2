"""A host that starts its nodes before its name, its address or its disk is there.

Each test has its own network namespace, and its own copies of the files in /etc that it changes.
"""

import os
import subprocess
from contextlib import contextmanager

import pytest
from halls import need_privileges

from trainline_check.rig.namespaces import own_mounts
from trainline_check.rig.waiting import wait_for

HERE, ELSEWHERE = "192.0.2.1", "192.0.2.2"


def own_copy(rig, name, text):
    """Puts `text` in place of /etc/NAME, and returns the file to edit."""
    own_mounts()
    (file := rig.folder / name).write_text(text)
    subprocess.run(["mount", "--bind", file, f"/etc/{name}"], check=True)
    rig.stack.callback(subprocess.run, ["umount", "--lazy", f"/etc/{name}"], check=True)
    return file


@pytest.fixture
def hosts_file(rig):
    need_privileges()
    subprocess.run(["ip", "address", "add", f"{HERE}/32", "dev", "lo"], check=True)
    own_copy(rig, "nsswitch.conf", "hosts: files\n")
    return own_copy(rig, "hosts", "127.0.0.1 localhost\n")


def add_name(hosts_file, name):
    with hosts_file.open("a") as file:
        file.write(f"{HERE} {name}\n")


def hall_on(rig, host, **exceptions):
    hosts = dict.fromkeys(rig.base.nodes(), host)
    hosts |= {name.replace("_", "-"): where for name, where in exceptions.items()}
    return rig.configure(rig.spec(synthetic=True, hosts=hosts))


@contextmanager
def waiting(hall, *words, cause):
    """Runs a command as a service would, and goes on once it has said what it waits for."""
    log = hall.folder / "service.log"
    with log.open("w") as out:
        service = subprocess.Popen(hall.cli.argv(*words), stdout=out, stderr=out, env=hall.cli.env)
    try:
        wait_for("it to name the cause", lambda: cause in log.read_text())
        yield
        assert service.poll() is None
    finally:
        service.terminate()
        service.wait()


def test_up_waits_for_its_hosts_name(rig, hosts_file):
    hall = hall_on(rig, "daq-a")
    with waiting(hall, "up", cause="daq-a does not resolve"):
        add_name(hosts_file, "daq-a")
        wait_for("the secrets", (hall.folder / "secrets/node").exists)
        hall.await_up()
        assert hall.record(seconds=1).wait()["complete"] == 10


def test_nodes_under_a_second_name_start_when_it_resolves(rig, hosts_file):
    hall = hall_on(rig, HERE, builder_1="daq-b")
    assert "builder-1" not in hall.cli("up", "--detach").one()["started"]
    add_name(hosts_file, "daq-b")
    hall.await_up()


def test_a_host_that_may_bind_any_address_runs_only_its_own_nodes(rig, hosts_file):
    subprocess.run(["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)
    hall = hall_on(rig, HERE, builder_1=ELSEWHERE)
    started = hall.cli("up", "--detach").one()["started"]
    assert set(hall.spec.nodes()) - set(started) == {"builder-1"}


@pytest.mark.parametrize("words", [["up"], ["node", "storage-0"]], ids=" ".join)
def test_nothing_is_written_beneath_a_disk_that_is_yet_to_be_mounted(rig, words):
    need_privileges()
    hall = rig.configure(rig.spec(synthetic=True))
    (data := hall.folder / "data").mkdir()
    own_copy(rig, "fstab", f"/dev/data {data} ext4 nofail 0 2\n")
    with waiting(hall, *words, cause="not mounted"):
        assert not list(data.iterdir())
        subprocess.run(["mount", "-t", "tmpfs", "none", data], check=True)
        rig.stack.callback(subprocess.run, ["umount", "--lazy", data], check=True)
        wait_for("an answer", lambda: "uptime_s" in hall.cli.status()["storage-0"])


def test_up_waits_for_the_disk_that_its_data_folder_links_to(rig):
    hall = rig.configure(rig.spec(synthetic=True))
    (hall.folder / "data").symlink_to(disk := rig.folder / "disk")
    with waiting(hall, "up", cause="is its disk mounted?"):
        disk.mkdir()
        hall.await_up()


def test_root_starts_no_node_in_the_services_folder(rig):
    need_privileges()
    hall = rig.configure(rig.spec(synthetic=True))
    own_copy(rig, "passwd", "root:x:0:0::/:/bin/sh\ntrainline:x:999:999::/:/bin/false\n")
    (data := hall.folder / "data").mkdir()
    os.chown(data, 999, 999)
    reply = hall.cli("up", "--detach")
    assert reply.code == 2 and "systemctl" in reply.err, reply
    assert not list(data.iterdir())
