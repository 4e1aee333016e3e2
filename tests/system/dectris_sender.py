"""A DECTRIS detector's stream V2, written with none of Trainline's code."""

import io
import struct
from dataclasses import dataclass

import h5py
import hdf5plugin
import numpy as np
import zmq

ARRAY_TAGS = {"uint8": 64, "uint16": 69, "uint32": 70}


@dataclass
class Tag:
    number: int
    content: object


def _head(kind, number):
    if number < 24:
        return bytes([kind << 5 | number])
    return bytes([kind << 5 | 27]) + number.to_bytes(8, "big")


def cbor(item):
    match item:
        case int():
            return _head(0, item)
        case float():
            return b"\xfb" + struct.pack(">d", item)
        case bytes():
            return _head(2, len(item)) + item
        case str():
            return _head(3, len(item)) + item.encode()
        case list():
            return _head(4, len(item)) + b"".join(map(cbor, item))
        case dict():
            return _head(5, len(item)) + b"".join(cbor(k) + cbor(v) for k, v in item.items())
    return _head(6, item.number) + cbor(item.content)


def packed(frame, algorithm):
    """As the HDF5 filter of that name packs it."""
    options = hdf5plugin.LZ4(nbytes=8192) if algorithm == "lz4" else hdf5plugin.Bitshuffle()
    with h5py.File(io.BytesIO(), "w") as file:
        dataset = file.create_dataset("frame", data=frame, chunks=frame.shape, **options)
        return dataset.id.read_direct_chunk((0, 0))[1]


def matrix(frame, algorithm=None):
    content = frame.tobytes()
    if algorithm:
        modifier = 0 if algorithm == "lz4" else frame.itemsize
        content = Tag(56500, [algorithm, modifier, packed(frame, algorithm)])
    return Tag(40, [list(frame.shape), Tag(ARRAY_TAGS[frame.dtype.name], content)])


class Detector:
    def __init__(self, rig):
        self.address = f"tcp://127.0.0.1:{rig.base_port + 1990}"
        context = rig.stack.enter_context(zmq.Context())
        self._socket = context.socket(zmq.PUSH)
        rig.stack.callback(self._socket.close, linger=0)
        self._socket.sndtimeo = 60_000
        self._socket.bind(self.address)

    def send(self, message):
        self._socket.send(message)

    def say(self, kind, series, **keys):
        names = {"type": kind, "series_id": 1, "series_unique_id": series}
        self.send(b"\xd9\xd9\xf7" + cbor(names | keys))

    def image(self, series, number, frames, algorithm="bslz4"):
        data = {f"threshold_{at + 1}": matrix(it, algorithm) for at, it in enumerate(frames)}
        self.say("image", series, image_id=number, data=data)

    def series(self, series, images, **start):
        self.say("start", series, number_of_images=len(images), **start)
        for number, frames in enumerate(images):
            self.image(series, number, frames)
        self.say("end", series)


def counts(shape, dtype="uint16", seed=0):
    return np.random.default_rng(seed).poisson(0.3, shape).astype(dtype)
