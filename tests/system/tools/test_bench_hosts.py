"""`bench/hosts` measures a hall whose nodes each have a network namespace for a host."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from trainline_check.rig.client import Client
from trainline_check.rig.namespaces import own_ports, privileged
from trainline_check.rig.network import Network
from trainline_check.rig.processes import processes
from trainline_check.rig.waiting import wait_for

pytestmark = pytest.mark.skipif(not privileged(), reason="making network namespaces needs root")

HOSTS = ["front", "build", "store0", "store1", "store2", "desk"]
PIXELS_A_TRAIN = 2 * 8 * 64 * 64


class Hosts:
    def __init__(self, network, folder, stack):
        self.network, self.folder, self.stack = network, folder, stack
        self.data = folder / "data"
        (folder / "hall.toml").touch()
        Client(folder / "hall.toml")("init", "--secrets").ok()

    def start(self, host, plan):
        names = self.network.addresses
        stores = "{store0} {store1} {store2}"
        options = (
            f"--me {{{host}}} --frontends {{front}} {{front}} --builders {{build}} {{build}}"
            f" --storage {stores} --control {stores} --client {{desk}}"
            " --frames 8 --rows 64 --cols 64 --check always"
        ).format(**names)
        paths = ["--secrets", self.folder / "secrets", "--data-dir", self.data]
        paths += ["--json", self.folder / "figures", "--logs", self.folder / "logs"]
        command = [sys.executable, "-m", "trainline_check.bench.hosts", *options.split(), *paths]
        process = subprocess.Popen(
            [*self.network.prefix(host), *command, *plan.split()],
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[3] / "python")},
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def crash_in_timed_run(self, host, command):
        folder = self.data / f"trainline-hosts-{self.network.addresses[host]}"
        runs = folder / f"data/storage-{host.removeprefix('store')}/runs"
        wait_for("the timed run", (runs / "r0004").exists, 200, 0.05)
        command.kill()
        for process in list(processes()):
            if process.pid == process.group and process.has_variable(
                "TRAINLINE_CHECK_HALL", str(folder)
            ):
                os.killpg(process.group, signal.SIGKILL)

    def figures(self):
        return [json.loads(line) for line in (self.folder / "figures").read_text().splitlines()]


@pytest.fixture
def hosts(tmp_path):
    with ExitStack() as stack:
        stack.enter_context(own_ports())
        yield Hosts(stack.enter_context(closing(Network(HOSTS))), tmp_path, stack)


def test_it_takes_every_step_and_goes_on_after_a_host_has_crashed(hosts):
    plan = (
        "--at-once 2 then fan-in then fan-out then pattern --seconds 1 then trainline --seconds 6"
    )
    running = {host: hosts.start(host, plan) for host in HOSTS}

    hosts.crash_in_timed_run("store1", running["store1"])
    running["store1"] = hosts.start("store1", plan)

    assert [process.wait() for process in running.values()] == [0] * len(HOSTS)
    fan_in, fan_out, pattern, hall = hosts.figures()
    assert min(fan_in["gbit_per_s"], fan_out["gbit_per_s"], pattern["input_gb_per_s"]) > 0
    assert hall["trains"] == {"complete": 60, "partial": 0, "lost": 0}
    assert hall["pixels_checked"] >= 60 * PIXELS_A_TRAIN and hall["violations"] == []
    assert hall["restarted"] == [hosts.network.addresses["store1"]]
    assert sorted(hall["cpu_s_per_gb"]) == ["all", "builder", "control", "frontend", "storage"]
    assert list(hosts.data.iterdir()) == []
    [log] = hosts.folder.glob("logs/step-*/control-0.node.log")
    assert "link to storage-1 is down" in log.read_text()


def test_it_goes_on_without_a_doomed_host(hosts):
    plan = f"then trainline --seconds 6 --doomed {hosts.network.addresses['store1']}"
    running = {host: hosts.start(host, plan) for host in HOSTS}
    hosts.crash_in_timed_run("store1", running.pop("store1"))

    assert [process.wait() for process in running.values()] == [0] * len(running)
    [hall] = hosts.figures()
    assert hall["trains"] == {"complete": 60, "partial": 0, "lost": 0}
    assert hall["pixels_checked"] >= 60 * PIXELS_A_TRAIN and hall["violations"] == []


def test_hosts_that_were_given_different_plans_all_stop(hosts):
    plans = dict.fromkeys(HOSTS, "then fan-in") | {"build": "then fan-out"}
    running = [hosts.start(host, plan) for host, plan in plans.items()]
    assert [process.wait() for process in running] == [1] * len(HOSTS)
