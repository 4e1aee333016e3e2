"""Plain TCP connections that move bytes and do nothing else with them.

Each transfer is one system call, during which Python holds no lock, so the kernel sets the speed.
"""

import os
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from statistics import median

from ...history import Json
from ...rig.waiting import repeating

_REQUEST = struct.Struct("!?Q")  # Whether the caller wants the bytes or brings them; how many.
# Of Linux's struct tcp_info: rtt, total_retrans, segs_out and min_rtt.
_TCP_INFO = struct.Struct("=68xI28xI32xI8xI")
_SAMPLE_EVERY_S = 0.02


@dataclass(frozen=True)
class Tuning:
    congestion: str
    buffer_kib: int  # Of each socket, each way. 0 leaves it to the kernel.

    def new_socket(self) -> socket.socket:
        made = socket.socket()
        made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, self.congestion.encode())
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF) if self.buffer_kib else ():
            made.setsockopt(socket.SOL_SOCKET, option, self.buffer_kib << 10)
        return made


class Links:
    """One host's connections. It serves those that others open."""

    def __init__(self, port: int, tuning: Tuning, most_bytes: int) -> None:
        self._port, self._tuning = port, tuning
        self._payload = memoryview(os.urandom(most_bytes))
        self._sink = memoryview(bytearray(self._payload))  # Copied, so that its pages exist.
        self._open: list[socket.socket] = []
        self._sending: set[socket.socket] = set()
        self._listener = tuning.new_socket()
        self._listener.bind(("", port))
        self._listener.listen(1024)
        threading.Thread(target=self._accept, daemon=True).start()

    def connect(self, host: str) -> socket.socket:
        link = self._tuning.new_socket()
        self._open.append(link)
        link.connect((host, self._port))
        return link

    def pull(self, link: socket.socket, size: int) -> None:
        link.sendall(_REQUEST.pack(True, size))
        self._receive(link, size)

    def push(self, link: socket.socket, size: int) -> None:
        """Returns when the other end has all the bytes."""
        link.sendall(_REQUEST.pack(False, size))
        self._send(link, size)
        self._receive(link, 1)

    @contextmanager
    def watched(self) -> Iterator[Json]:
        """After the block, what it yields says how this host's sending went."""
        round_trips: list[int] = []

        def sample() -> None:
            round_trips.extend(_info(link)[0] for link in list(self._sending))

        def counts() -> list[int]:
            return [sum(_info(link)[field] for link in self._open) for field in (1, 2)]

        figures: Json = {}
        before = counts()
        with repeating(sample, _SAMPLE_EVERY_S):
            yield figures
        figures["resent"], figures["segments"] = (
            now - then for now, then in zip(counts(), before, strict=True)
        )
        if round_trips:
            figures["round_trip_ms"] = median(round_trips) / 1e3
            figures["least_round_trip_ms"] = min(_info(link)[3] for link in self._open) / 1e3

    def close(self) -> None:
        for link in [self._listener, *self._open]:
            with suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
            link.close()

    def _send(self, link: socket.socket, size: int) -> None:
        self._sending.add(link)
        link.sendall(self._payload[:size])
        self._sending.discard(link)

    def _receive(self, link: socket.socket, size: int) -> None:
        while size:
            if not (got := link.recv_into(self._sink, size, socket.MSG_WAITALL)):
                raise ConnectionError("the other host closed the connection")
            size -= got

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                link, _ = self._listener.accept()
                self._open.append(link)
                threading.Thread(target=self._serve, args=[link], daemon=True).start()

    def _serve(self, link: socket.socket) -> None:
        with suppress(OSError):
            while len(request := link.recv(_REQUEST.size, socket.MSG_WAITALL)) == _REQUEST.size:
                wanted, size = _REQUEST.unpack(request)
                if wanted:
                    self._send(link, size)
                else:
                    self._receive(link, size)
                    link.sendall(b".")


def _info(link: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
