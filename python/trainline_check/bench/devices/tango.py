"""The throughput benchmark for Debian's Tango: the same devices, servers, weights and tally."""

import os
import time
from collections.abc import Sequence
from contextlib import ExitStack

from ...rig import namespaces
from .probes import PROGRAMS, SERVERS, ZIPF, Probe, begin_window, report_rate

RATES = [25_000, 50_000, 75_000, 100_000, 150_000, 200_000, 300_000, 500_000]

# By default Tango drops events once 1,000 wait, which would cost it any burst.
_QUEUES = {"TANGO_DS_EVENT_BUFFER_HWM": "200000", "TANGO_EVENT_BUFFER_HWM": "200000"}


def measure(devices: int, seconds: float, rates: Sequence[float]) -> None:
    if not namespaces.privileged():
        raise SystemExit("Tango listens on every interface, so this needs root, for a namespace.")
    env, count = {**os.environ, **_QUEUES}, len(SERVERS)
    weights = [(n + 1) ** -ZIPF for n in range(devices)]
    with namespaces.own_ports() as port, ExitStack() as stack:
        servers = []
        for index in range(count):
            names = ",".join(f"bench/load/{n}" for n in range(index, devices, count))
            endpoint = f"giop:tcp:127.0.0.1:{port + index}"
            options = ["-nodb", "-dlist", names, "-ORBendPoint", endpoint]
            servers.append(Probe(stack, [PROGRAMS / "bench_tango_server", index, *options], env))
        for server in servers:
            server.answer()
        subscriber = Probe(stack, [PROGRAMS / "bench_tango_subscriber", devices, count, port], env)
        print(f"Tango   has all current values after {subscriber.answer()['subscribe_s']:.1f} s")
        for rate in rates:
            for index, server in enumerate(servers):
                server.tell(rate * sum(weights[index::count]) / sum(weights))
            time.sleep(1)
            begin_window([subscriber], seconds)
            if not report_rate("Tango", rate, seconds, subscriber.answer()):
                return
