"""A JUNGFRAU module, written from the description of its datagrams alone."""

import socket
import struct
import threading
import time

# Frame number, exposure, packet number, bunch ID, time, module, row, column, 0, flags, 0, detector
# type and header version.
HEADER = struct.Struct("<QII8sQHHHHIHBB")
PIXELS = 4096


def datagrams(frames, first_number, bunch_id, module, ports):
    """(port, datagram) for each packet of a train. A burst begins at storage cell 15."""
    for position, frame in enumerate(frames):
        cell = (15 + position) % 16
        for port, half in enumerate(frame.astype("<u2").reshape(ports, -1, PIXELS)):
            for number, pixels in enumerate(half):
                fields = (first_number + position, 10, number, bunch_id, 0, module, port, 0, 0)
                yield port, HEADER.pack(*fields, cell << 8, 0, 3, 2) + pixels.tobytes()


class Sender:
    """Sends the hall's replay files to loopback, at the hall's rate, until it is closed.

    `faults[train, module]` changes the list of that burst's packets. `ids[train]` is the ID that
    the timing system goes on with instead of that one, and `pauses[train]` the seconds before it.
    """

    def __init__(self, hall, first_train):
        self._hall = hall
        self.train = first_train
        self.faults, self.ids, self.pauses = {}, {}, {}
        self.sent_at = {}
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._send)
        self._thread.start()

    def close(self):
        self._closed.set()
        self._thread.join()

    def _send(self):
        spec = self._hall.spec
        keys = spec.detector_keys
        ports = [keys[key] for key in ("udp_port", "udp_second_port") if key in keys]
        encoding = "<d" if keys.get("udp_train_id") == "double" else "<Q"
        due, frame_number = time.time(), 1
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            while True:
                due += 1 / spec.rate_hz + self.pauses.pop(self.train, 0)
                if self._closed.wait(due - time.time()):
                    return
                train = self.train = self.ids.pop(self.train, self.train)
                self.sent_at[train] = time.time()
                for module in range(spec.shape.modules):
                    [frames] = self._hall.truth.frames(module, [train], False)
                    bunch_id = struct.pack(encoding, train)
                    burst = list(datagrams(frames, frame_number, bunch_id, module, len(ports)))
                    for port, datagram in self.faults.get((train, module), list)(burst):
                        out.sendto(datagram, ("127.0.0.1", ports[port] + module))
                frame_number += spec.shape.frames
                self.train += 1
