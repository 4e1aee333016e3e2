"""Viewers cost no train and little memory, and a hall that nobody watches does no live work."""

import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import expect
import karabo_bridge
from websockets.client import ClientProtocol
from websockets.uri import parse_uri

from trainline_check.rig import viewers
from trainline_check.rig.processes import precise_cpu_s
from trainline_check.rig.waiting import wait_for

ANY_PORT = ("--bind", "tcp://127.0.0.1:*")


def console_process(hall, node):
    group = hall.pids[node]
    return next(
        p for p in hall.processes() if (p.group, p.name) == (group, "trainline") and p.pid != group
    )


def process_of(hall, pid):
    return next(process for process in hall.processes() if process.pid == pid)


@contextmanager
def deaf_console_viewer(url):
    """Asks for a thousand messages and reads none."""
    uri = parse_uri(url.replace("http", "ws") + "api/live")
    protocol = ClientProtocol(uri)
    with socket.create_connection((uri.host, uri.port)) as link:
        protocol.send_request(protocol.connect())
        link.sendall(b"".join(protocol.data_to_send()))
        protocol.receive_data(link.recv(4096))
        for _ in range(1000):
            protocol.send_text(b"next")
        link.sendall(b"".join(protocol.data_to_send()))
        yield


def watch_console(url, over):
    with closing(viewers.ConsoleSocket(url)) as console:
        return [console.next("image")["train_id"] for _ in iter(over.is_set, True)]


def watch_bridge(endpoint, kind, over):
    with karabo_bridge.Client(endpoint, sock=kind, timeout=30) as client:
        return [
            client.next()[1][viewers.BRIDGE_SOURCE]["timestamp.tid"]
            for _ in iter(over.is_set, True)
        ]


def test_twenty_viewers_of_which_ten_are_frozen_cost_no_train(rig):
    # Big frames, so that a queue for any frozen viewer would show: 10 MB/s or more each.
    hall = rig.start(rig.spec(frames=4, rows=512, cols=128))
    url, over = viewers.console_url(hall), threading.Event()
    with ExitStack() as stack:
        enter = stack.enter_context
        rep = enter(viewers.bridge(hall, *ANY_PORT, "--max-frames", 1))
        pub = enter(viewers.bridge(hall, *ANY_PORT, "--max-frames", 1, "--socket", "PUB"))
        doomed = enter(viewers.bridge(hall, *ANY_PORT))
        threads = enter(ThreadPoolExecutor(10))
        stack.callback(over.set)
        watching = [threads.submit(watch_console, url, over) for _ in range(6)]
        watching += [threads.submit(watch_bridge, rep.endpoint, "REQ", over) for _ in range(3)]
        watching += [threads.submit(watch_bridge, pub.endpoint, "SUB", over)]

        run = hall.record(seconds=20)
        run.await_trigger(run.first + 20)
        for _ in range(3):
            enter(deaf_console_viewer(url))
        enter(closing(viewers.ConsoleSocket(url))).next("image")
        for endpoint, kind in [(rep.endpoint, "REQ"), (pub.endpoint, "SUB")] * 2:
            enter(karabo_bridge.Client(endpoint, sock=kind, timeout=30)).next()
        # These two freeze while they are linked to the builders themselves.
        enter(karabo_bridge.Client(doomed.endpoint, timeout=30)).next()
        os.kill(doomed.pid, signal.SIGSTOP)
        with closing(viewers.ConsoleSocket(viewers.console_url(hall, 1))) as last_words:
            last_words.next("image")
        os.kill(console_process(hall, "control-1").pid, signal.SIGSTOP)

        run.await_trigger(run.first + 80)
        servers = [
            console_process(hall, "control-0"),
            *(process_of(hall, it.pid) for it in (rep, pub)),
        ]
        before = [server.peak_bytes() for server in servers]
        run.wait()
        growth = [server.peak_bytes() - then for server, then in zip(servers, before, strict=True)]
        over.set()
        seen = [viewer.result() for viewer in watching]

    expect.flawless(hall, run)
    assert max(growth) < 30e6
    for trains in seen:
        assert trains == sorted(set(trains))
        assert len([train for train in trains if run.first + 80 <= train <= run.last]) >= 12


def test_live_work_starts_with_the_first_viewer_and_ends_after_the_last(rig):
    hall = rig.start(dark=False)

    def watchers():
        return sum(node.get("trainline_viewers", 0) for node in viewers.scrape(hall).values())

    with viewers.bridge(hall) as bridge:
        console = console_process(hall, "control-0").pid
        assert watchers() == 0
        with (
            closing(viewers.ConsoleSocket(viewers.console_url(hall))) as page,
            karabo_bridge.Client(bridge.endpoint, timeout=20) as client,
        ):
            page.next("image")
            client.next()
            wait_for("both to watch", lambda: watchers() == 2 * hall.spec.builders)
            # Both are still connected, but no longer ask.
            wait_for("the builders to be left alone", lambda: watchers() == 0, 30)

            def asleep():
                before = precise_cpu_s(console)
                time.sleep(1)
                return precise_cpu_s(console) == before

            wait_for("the console to use no CPU at all", asleep, 10)
            asked_at = time.time()
            assert page.next("image")["time"] > asked_at
            assert client.next()[1][viewers.BRIDGE_SOURCE]["timestamp"] > asked_at - 1


def test_a_console_that_is_killed_comes_back_and_the_run_goes_on(rig):
    hall = rig.start()
    run = hall.record(seconds=4)
    os.kill(console_process(hall, "control-0").pid, signal.SIGKILL)
    expect.flawless(hall, run)
    wait_for("the console", lambda: hall.cli.status()["control-0"]["console"])
    with closing(viewers.ConsoleSocket(viewers.console_url(hall))) as page:
        wait_for("the run", lambda: (page.next("trains")["run"] or {}).get("complete") == 40)
