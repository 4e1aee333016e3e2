"""Nobody obeys a request that was altered on its way."""

import select
import socket
import threading
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

from catalog.test_one_catalog import samples

from trainline_check.rig.client import Client


class FaultyLink(BaseRequestHandler):
    """Carries a connection to the server's `target`, and changes one letter on the way."""

    def handle(self):
        with suppress(OSError), socket.create_connection(self.server.target, 5) as node:
            other = {node: self.request, self.request: node}
            while ready := select.select(list(other), [], [], 30)[0]:
                if not (data := ready[0].recv(65536)):
                    return
                self.server.changes += data.count(b"lysozyme")
                other[ready[0]].sendall(data.replace(b"lysozyme", b"mysozyme"))


def test_a_request_that_is_changed_on_its_way_is_not_obeyed(rig):
    spec = rig.spec(builders=1, control=1, hall_keys={"redundancy": False})
    hall = rig.start(spec, dark=False, apart=["builder-0"])
    (run := hall.record_when_ready("--trains", 2)).wait()
    host = hall.spec.hosts["control-0"]
    link = rig.stack.enter_context(ThreadingTCPServer((host, rig.base_port + 2000), FaultyLink))
    link.target, link.daemon_threads, link.changes = (host, rig.base_port), True, 0
    threading.Thread(target=link.serve_forever, daemon=True).start()
    rig.stack.callback(link.shutdown)
    hall.spec.write(config := hall.folder / "beyond-the-link.toml", link.server_address[1])

    Client(config)("run", "edit", run.run, "--sample", "water").ok()
    assert Client(config)("run", "edit", run.run, "--sample", "lysozyme").code != 0
    assert link.changes > 0
    assert samples(hall) == ["water"]
