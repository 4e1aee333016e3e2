"""Open bugs in who may do what. See the README's known issues."""

import select
import socket
import threading
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

from test_known_gaps_catalog import record, tiny
from test_known_requests import known
from test_one_catalog import samples
from test_security import tell_broker

from trainline_check.rig.client import Client


class FaultyLink(BaseRequestHandler):
    """Carries a connection to the server's `target`, and changes one letter on the way."""

    def handle(self):
        with suppress(OSError), socket.create_connection(self.server.target, 5) as node:
            other = {node: self.request, self.request: node}
            while ready := select.select(list(other), [], [], 5)[0]:
                if not (data := ready[0].recv(65536)):
                    return
                other[ready[0]].sendall(data.replace(b"lysozyme", b"mysozyme"))


@known("requests are not signed after the handshake")
def test_a_request_that_is_changed_on_its_way_is_not_obeyed(rig):
    spec = tiny(rig, hall_keys={"id": "a"})
    hall = rig.start(spec, dark=False, apart=["builder-0"])
    run, host = record(hall), hall.spec.hosts["control-0"]
    link = rig.stack.enter_context(ThreadingTCPServer((host, rig.base_port + 2000), FaultyLink))
    link.target, link.daemon_threads = (host, rig.base_port), True
    threading.Thread(target=link.serve_forever, daemon=True).start()
    rig.stack.callback(link.shutdown)
    hall.spec.write(config := hall.folder / "beyond-the-link.toml", link.server_address[1])
    Client(config)("run", "edit", run, "--sample", "lysozyme")
    assert samples(hall) != ["mysozyme"]


@known("all observers share one set of subjects")
def test_an_observer_has_no_access_to_other_observers_subscriptions(rig):
    hall = rig.start(tiny(rig), dark=False, apart=["builder-0"])
    assert "Permissions Violation" in tell_broker(hall, "observer", "SUB trainline.view.> 1")


@known("a file with no id, in a folder with no data, fits any hall")
def test_a_configuration_without_an_id_does_not_reach_another_hall(rig):
    other = rig.configure(tiny(rig), folder="other")
    hall = rig.start(other.spec, dark=False)
    assert other.cli("run", "delete", record(hall), "--yes").code != 0
