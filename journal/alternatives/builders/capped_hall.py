"""The hall at 1/32 scale on one machine, with a network namespace and a capped link for each node.

It plays bursty, uneven input, for journal/delivery.md and journal/takeover.md. Run it as root, with
PYTHONPATH=python, and with TRAINLINE naming the program.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from trainline_check.bench.remote import measure_run
from trainline_check.history import Shape
from trainline_check.rig.hall import OwnHall
from trainline_check.rig.namespaces import own_ports
from trainline_check.rig.network import HOME, Network
from trainline_check.rig.replay_input import write_replay
from trainline_check.rig.spec import HallSpec
from trainline_check.rig.waiting import wait_for

SHAPE = Shape(16, 352, 64, 32)
BUILDERS = 40
CORES = 20
LINK_BYTES_PER_S = 310e6 / 8


def strike(hall: OwnHall, runs_before: int) -> None:
    """Kills one builder and silences two for good, each 0.3 s into one of its trains."""
    run = wait_for("the run", lambda: hall.recordings[runs_before:] or None)[0]
    for after, number in [(10, signal.SIGKILL), (60, signal.SIGSTOP), (110, signal.SIGSTOP)]:
        run.await_trigger(run.first + after, 0.3)
        node = f"builder-{(run.first + after) % BUILDERS}"
        os.killpg(hall.pids[node], number)
        print(f"{time.time():.2f} {node} {number.name}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--takeover", type=float, default=0.3)
    parser.add_argument("--spinners", type=int, nargs="+", default=[0], help="a run for each")
    parser.add_argument("--faults", action="store_true", help="add a run in which builders fail")
    parser.add_argument("--history", type=Path)
    parser.add_argument("--processing", default="offset")
    options = parser.parse_args()

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        nodes = HallSpec(SHAPE, BUILDERS, 8).nodes("storage", "frontend", "builder")
        base_port = stack.enter_context(own_ports())
        network = stack.enter_context(closing(Network(nodes)))
        spec = HallSpec(
            SHAPE,
            BUILDERS,
            8,
            replay_file=write_replay(folder / "input", SHAPE, 12, seed=1),
            hosts={f"control-{k}": HOME for k in range(3)} | network.addresses,
            extra_toml=f"[recovery]\ntakeover_s = {options.takeover}\n",
        )
        for node in nodes:
            stack.enter_context(network.capped(node, LINK_BYTES_PER_S))
        hall = stack.enter_context(closing(OwnHall(spec, folder / "hall", base_port)))
        hall.wrappers = {
            node: [*network.prefix(node), "taskset", "-c", str(i % CORES)]
            for i, node in enumerate(nodes)
        }
        hall.start()
        hall.take_dark(32)

        def record(seconds: float) -> None:
            with tempfile.TemporaryDirectory(dir=folder) as fetched:
                print(measure_run(hall, seconds, options.processing, Path(fetched)), flush=True)

        for spinners in options.spinners:
            print(f"== {spinners} spinners", flush=True)
            script = Path(__file__).with_name("cpu-noise.sh")
            noise = [
                subprocess.Popen(
                    [*f"taskset -c {core} {script} {spinners} {core} 1000".split()],
                    start_new_session=True,
                )
                for core in range(CORES)
            ]
            try:
                record(options.seconds)
            finally:
                for process in noise:
                    os.killpg(process.pid, signal.SIGTERM)
                    process.wait()
        if options.faults:
            print("== faults", flush=True)
            threading.Thread(target=strike, args=[hall, len(hall.recordings)]).start()
            record(15)
        if options.history:
            hall.cli.history.save(options.history)


if __name__ == "__main__":
    main()
