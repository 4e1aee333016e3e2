"""A relay that delays what it carries."""

import queue
import socket
import threading
import time
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer


def slow_link(rig, target, port=0, delay_s=0.25, connect_s=0):
    """Returns its port, on the target's host. The delay is for each way."""

    class Handler(BaseRequestHandler):
        def handle(self):
            time.sleep(connect_s)
            with suppress(OSError), socket.create_connection(target) as server:
                _in_background(_carry, self.request, server, delay_s)
                _carry(server, self.request, delay_s)

    link = rig.stack.enter_context(ThreadingTCPServer((target[0], port), Handler))
    link.daemon_threads = True
    _in_background(link.serve_forever)
    rig.stack.callback(link.shutdown)
    return link.server_address[1]


def _in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _carry(source, sink, delay_s):
    under_way = queue.SimpleQueue()

    def receive():
        with suppress(OSError):
            while data := source.recv(1 << 20):
                under_way.put((time.monotonic() + delay_s, data))
        under_way.put(None)

    _in_background(receive)
    with suppress(OSError):
        for due, data in iter(under_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
