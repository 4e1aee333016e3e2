"""The stock Karabo bridge client reads the right frames."""

import subprocess
import sys
from contextlib import closing

import h5py
import karabo_bridge
import numpy as np
import pytest
import zmq
from catalog.small_halls import tiny
from science import ADU_PER_PHOTON

from trainline_check.rig import faults, viewers
from trainline_check.rig.network import HOME
from trainline_check.rig.viewers import BRIDGE_SOURCE


def read(client, wanted=lambda data: True):
    """The first message that is wanted, of a hundred."""
    for _ in range(100):
        data, meta = client.next()
        if wanted(data[BRIDGE_SOURCE]):
            return data[BRIDGE_SOURCE], meta[BRIDGE_SOURCE]
    raise AssertionError("no such train came")


def raw_frames(hall, train, positions):
    modules = range(hall.spec.shape.modules)
    return np.stack([hall.truth.frames(m, [train], False)[0][positions] for m in modules], axis=1)


@pytest.mark.parametrize(("server", "client"), [("REP", "REQ"), ("PUB", "SUB"), ("PUSH", "PULL")])
def test_listed_frames_arrive_corrected_with_their_metadata(rig, server, client):
    hall = rig.start()
    shape, positions = hall.spec.shape, [0, 5, 6, 7, 43]
    with (
        viewers.bridge(hall, "--socket", server, "--frames", "43, 0,5-7") as bridge,
        karabo_bridge.Client(bridge.endpoint, sock=client, timeout=20) as reader,
    ):
        assert bridge.endpoint == f"tcp://127.0.0.1:{rig.base_port + 90}"
        run = hall.record(seconds=5)
        data, meta = read(reader, lambda data: data["run"] == run.run)
        assert read(reader)[1]["timestamp.tid"] > meta["timestamp.tid"]

    train, image = meta["timestamp.tid"], data["image.data"]
    assert meta["source"] == BRIDGE_SOURCE
    assert meta["timestamp"] == pytest.approx(run.trigger_of(train), abs=1e-3)
    assert (meta["timestamp.sec"], meta["timestamp.frac"]) == (
        str(train // 10),
        f"{train % 10:0<18}",
    )
    assert data["modulesPresent"] == [True] * shape.modules
    assert data["sources"][3] == "HLS_DET_AGIPD1M-1/DET/3CH0:xtdf"
    for key, dtype, values in [
        ("cellId", "u2", positions),
        ("pulseId", "u8", positions),
        ("trainId", "u8", [train] * len(positions)),
    ]:
        assert (data[f"image.{key}"].dtype, data[f"image.{key}"].tolist()) == (dtype, values)

    run.wait()
    with h5py.File(run.fetch(rig.folder / "run") / "calibration/offset.h5") as file:
        offsets = file["offset"][:, positions].swapaxes(0, 1)
    adu = raw_frames(hall, train, positions).astype(int) - offsets
    photons = adu / ADU_PER_PHOTON
    good = ~np.isnan(image)
    assert (image.dtype, image.shape) == ("f4", photons.shape)
    assert good.mean() > 0.9
    np.testing.assert_allclose(image[good], photons[good], rtol=1e-5)


def test_between_runs_and_with_no_dark_run_frames_are_raw_and_say_so(rig):
    hall = rig.start(dark=False)
    with (
        viewers.bridge(hall, "--frames", "first", "--max-frames", 2) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=20) as reader,
    ):
        data, meta = read(reader, lambda data: all(data["modulesPresent"]))
    assert (data["run"], data["image.unit"]) == (0, "raw ADU")
    raw = raw_frames(hall, meta["timestamp.tid"], [0, 1])
    assert np.array_equal(data["image.data"], raw)


def test_hits_are_the_sources_own_and_a_missing_module_is_nan(rig):
    hall = rig.start(rig.spec(synthetic=True, rows=128, cols=64), dark=False)
    hall.take_dark(32)
    with (
        viewers.bridge(hall, "--frames", "hits", "--max-frames", 44) as bridge,
        karabo_bridge.Client(bridge.endpoint, timeout=30) as reader,
    ):
        run = hall.record()
        data, meta = read(reader, lambda data: data["run"] == run.run)
        train = meta["timestamp.tid"]
        truth = hall.cli("frames", "--module", 0, "--first-train", train).one()
        assert data["image.pulseId"].tolist() == truth["hits"]
        assert all(data["image.isHit"])

        faults.kill(hall, "frontend-2")
        data, _ = read(reader, lambda data: not all(data["modulesPresent"]))
    assert data["modulesPresent"] == [True, True, False, True]
    assert np.isnan(data["image.data"]).all(axis=(0, 2, 3)).tolist() == [False, False, True, False]


def test_routing_frames_are_echoed_and_a_stray_request_is_ignored(rig):
    hall = rig.start(dark=False)
    with viewers.bridge(hall) as bridge, zmq.Context() as context:
        with closing(context.socket(zmq.DEALER)) as proxy:
            proxy.rcvtimeo, proxy.linger = 20_000, 0
            proxy.connect(bridge.endpoint)
            proxy.send_multipart([b"", b"previous"])
            for name in (b"one", b"two"):
                proxy.send_multipart([name, b"", b"next"])
            replies = [proxy.recv_multipart() for _ in range(2)]
        assert sorted(reply[:2] for reply in replies) == [[b"one", b""], [b"two", b""]]
        assert BRIDGE_SOURCE in karabo_bridge.deserialize([*map(zmq.Frame, replies[0][2:])])[0]
        assert "Address already in use" in hall.cli("bridge").err


@pytest.mark.parametrize("frames", ["9999", "5-2", "best", "1,,2", "-1", ""])
def test_a_bad_frame_list_is_bad_usage(rig, frames):
    reply = rig.configure().cli("bridge", "--frames", frames, timeout_s=10)
    assert (reply.code, "--frames" in reply.err) == (2, True)


STRANGER = """
import os, sys, karabo_bridge
os.setuid(65534)
with karabo_bridge.Client(sys.argv[1], sock=sys.argv[2], timeout=float(sys.argv[3])) as client:
    try:
        print(*client.next()[0])
    except TimeoutError:
        print("nothing")
"""


def test_a_hall_with_credentials_serves_only_the_bridges_own_user(rig):
    hall = rig.start(dark=False, apart=["builder-0"])

    def stranger(endpoint, kind, timeout_s, host=None):
        script = [sys.executable, "-c", STRANGER, endpoint, kind, str(timeout_s)]
        return subprocess.check_output([*rig.network.prefix(host), *script], text=True).strip()

    any_port = ["--bind", "tcp://127.0.0.1:*"]
    for server, client, bind in [
        ("REP", "REQ", []),
        ("PUB", "SUB", any_port),
        ("PUSH", "PULL", []),
    ]:
        with (
            viewers.bridge(hall, "--socket", server, *bind) as bridge,
            karabo_bridge.Client(bridge.endpoint, sock=client, timeout=20) as reader,
        ):
            read(reader)
            assert stranger(bridge.endpoint, client, 1) == "nothing"
            read(reader)

    endpoint = f"tcp://{HOME}:{rig.base_port + 90}"
    reply = hall.cli("bridge", "--bind", endpoint, timeout_s=10)
    assert (reply.code, "--public" in reply.err) == (2, True)
    with viewers.bridge(hall, "--bind", endpoint, "--public"):
        assert stranger(endpoint, "REQ", 20, "builder-0") == BRIDGE_SOURCE


def test_a_client_that_numbers_its_requests_gets_no_train_twice(rig):
    hall = rig.start(tiny(rig, rate_hz=2))
    with viewers.bridge(hall) as bridge, zmq.Context() as context, context.socket(zmq.REQ) as asker:
        asker.req_correlate, asker.rcvtimeo, asker.linger = 1, 60_000, 0
        asker.connect(bridge.endpoint)
        trains = []
        for _ in range(30):
            asker.send(b"next")
            _, meta = karabo_bridge.deserialize(asker.recv_multipart(copy=False))
            trains.append(meta[viewers.BRIDGE_SOURCE]["timestamp.tid"])
    assert trains == sorted(set(trains))


def test_viewers_behind_a_proxy_are_not_taken_for_one_that_numbers_its_requests(rig):
    hall = rig.start(tiny(rig))
    with (
        viewers.bridge(hall) as bridge,
        zmq.Context() as zeromq,
        zeromq.socket(zmq.DEALER) as proxy,
    ):
        proxy.rcvtimeo, proxy.linger = 30_000, 0
        proxy.connect(bridge.endpoint)
        for name in b"Acam", b"Bcam":
            proxy.send_multipart([name, b"", b"next"])
        assert {proxy.recv_multipart()[0] for _ in range(2)} == {b"Acam", b"Bcam"}
