"""A JUNGFRAU module, written from the description of its datagrams alone."""

import socket
import struct
import threading
import time
from functools import lru_cache
from itertools import chain, zip_longest

# Frame number, exposure, packet number, bunch ID, time, module, row, column, 0, flags, 0, detector
# type and header version.
HEADER = struct.Struct("<QII8sQHHHHIHBB")
PIXELS = 4096


def datagrams(frames, first_number, bunch_id, name, ports):
    """(port, datagram) for each packet of a train. A burst begins at storage cell 15."""
    module_id, row, column = name
    for position, frame in enumerate(frames):
        cell = (15 + position) % 16
        for port, half in enumerate(frame.astype("<u2").reshape(ports, -1, PIXELS)):
            for number, pixels in enumerate(half):
                fields = (first_number + position, 10, number, bunch_id, 0, module_id, row + port)
                yield port, HEADER.pack(*fields, column, 0, cell << 8, 0, 3, 2) + pixels.tobytes()


class Sender:
    """Sends the hall's replay files to loopback, at the hall's rate, until it is closed.

    `faults[train, module]` changes the list of that burst's packets. `ids[train]` is the ID that
    the timing system goes on with instead of that one, and `pauses[train]` the seconds before it.

    The other attributes begin as the hall's configuration has them, and may be changed: `frames`
    changes each train's frames, `every_burst` is the fault of bursts that have no other, `names`
    has each module's (module ID, row, column), and `cables` the UDP port of each (module, port).
    """

    def __init__(self, hall, first_train, **changes):
        self._hall = hall
        keys, modules = hall.spec.detector_keys, range(hall.spec.shape.modules)
        self.cables = self.cables_of(hall)
        self.names = [(module, 0, 0) for module in modules]
        self.encoding = "<d" if keys.get("udp_train_id") == "double" else "<Q"
        self.rate_hz, self.step = hall.spec.rate_hz, keys.get("train_id_step", 1)
        self.frames = lambda frames: frames
        self.every_burst = list
        self.frame_number = 1
        vars(self).update(changes)
        self.train = first_train
        self.faults, self.ids, self.pauses = {}, {}, {}
        self.due_at = {}
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._send)
        self._thread.start()

    @staticmethod
    def cables_of(hall):
        keys, modules = hall.spec.detector_keys, range(hall.spec.shape.modules)
        ports = [keys[key] for key in ("udp_port", "udp_second_port") if key in keys]
        stride = 2 if ports[-1] == ports[0] + 1 else 1
        return {(m, i): port + stride * m for m in modules for i, port in enumerate(ports)}

    def close(self):
        self._closed.set()
        self._thread.join()

    def _send(self):
        due, read = time.time(), lru_cache(1)(self._read)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            while True:
                read(self.ids.get(self.train, self.train))  # While there is time.
                due += 1 / self.rate_hz + self.pauses.pop(self.train, 0)
                if self._closed.wait(due - time.time()):
                    return
                train = self.train = self.ids.pop(self.train, self.train)
                self.due_at[train] = due
                # With no timestamps, only their arrivals show that the modules are in step.
                side_by_side = chain(*zip_longest(*self._bursts(train, read(train))))
                for port, datagram in filter(None, side_by_side):
                    out.sendto(datagram, ("127.0.0.1", port))
                self.train += self.step

    def _read(self, train):
        modules = range(self._hall.spec.shape.modules)
        return [self._hall.truth.frames(module, [train], False)[0] for module in modules]

    def _bursts(self, train, images):
        """Each module's list of (UDP port, datagram)."""
        cables, change, every_burst = self.cables, self.frames, self.every_burst
        bunch_id, ports = struct.pack(self.encoding, train), len(cables) // len(images)
        bursts = []
        for module, frames in enumerate(map(change, images)):
            burst = list(datagrams(frames, self.frame_number, bunch_id, self.names[module], ports))
            sent = self.faults.get((train, module), every_burst)(burst)
            bursts.append([(cables[module, port], datagram) for port, datagram in sent])
        self.frame_number += len(frames)
        return bursts


def with_bunch_id(bunch_id):
    """A fault that gives a burst this ID."""
    field = struct.pack("<Q", bunch_id)
    return lambda burst: [(port, data[:16] + field + data[24:]) for port, data in burst]
