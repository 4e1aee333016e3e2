"""Open bugs of the Karabo bridge. See docs/known-issues.md."""

import karabo_bridge
import zmq
from catalog.small_halls import tiny
from recording.test_known_requests import known

from trainline_check.rig import viewers


@known("a client is known by its whole envelope, which then has a new request ID each time")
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
