"""A hall of release 0.7.0 that was killed while a run was sealed where its pieces lay, and while a
spare stood in for a front-end.

See stored_halls.py for the command, and for which etcd to use.
"""

import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from itertools import permutations
from pathlib import Path

import stored_accounts
import stored_halls
from membership.test_maintenance import await_trains

from trainline_check.rig import faults
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.waiting import paths_in, wait_for

RUN, REPLACED = 1, "frontend-1"
SHAPE = replace(stored_halls.SHAPE, modules=4)
STORAGE = [f"storage-{index}" for index in range(4)]
HOSTS = [*STORAGE, REPLACED, "spare"]


def spec_in(folder, network):
    spec = replace(stored_halls.spec_in(folder), shape=SHAPE, storage=4, trains_per_file=256)
    hosts = {node: network.addresses.get(node, HOME) for node in spec.nodes()}
    return replace(
        spec,
        hosts=hosts,
        hall_keys={"storage_memory_gb": 2 * SHAPE.fragment_bytes / 1e9},
        extra_toml=f'[spares]\nhosts = ["{network.addresses["spare"]}"]\n',
    )


def wrappers(network):
    return {node: network.prefix(node) for node in [*STORAGE, REPLACED]}


def start_spare(hall, network, stack):
    argv = [*network.prefix("spare"), *hall.cli.argv("spare", as_json=False)]
    process = stack.enter_context(subprocess.Popen(argv, env=hall.cli.env))
    stack.callback(process.terminate)


def scattered_files(folder):
    return paths_in(folder, f"data/*/runs/r{RUN:04}/module*.sealed")


def store(folder, base_port, stack):
    write_replay(folder / "input", SHAPE, blocks=5, seed=1)
    network = stack.enter_context(closing(Network(HOSTS)))
    hall = stack.enter_context(closing(OwnHall(spec_in(folder, network), folder, base_port)))
    hall.wrappers = wrappers(network)
    hall.start()
    start_spare(hall, network, stack)
    with network.cuts(permutations(STORAGE, 2)):  # So that no piece can be gathered.
        await_trains(run := hall.record(), 10)
        for node in STORAGE:
            with faults.paused(hall, node):
                time.sleep(0.6)
            await_trains(run, 10)
        faults.kill(hall, REPLACED)
        hall.await_up([REPLACED])
        await_trains(run, 20)
        hall.cli("run", "stop").ok()
        wait_for("its end", lambda: hall.cli("run", "show", RUN).one()["state"] == "finished")
        stored_accounts.write(folder, stored_accounts.account(hall, folder / "fetched"))
        hall.kill_everything()
    assert scattered_files(folder)
    stored_halls.pack_hall("0.7.0-scattered", folder, ["input", "account.json"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, own_ports() as port, ExitStack() as hosts:
        store(Path(scratch, "hall"), port, hosts)
