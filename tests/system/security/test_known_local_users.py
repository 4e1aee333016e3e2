"""Open bugs of a hall on one machine that has other users. See docs/known-issues.md."""

import socket
from contextlib import suppress

from recording.test_known_requests import known

from security.test_local_users import STRANGER, as_user, configure
from security.test_security import ETCD_PEER


@known("etcd calls its peers itself, and cannot ask whose socket answers")
def test_no_etcd_member_talks_to_another_user_who_has_taken_a_peers_port(rig):
    (hall := configure(rig)).start()
    port = hall.cli.status()["control-1"]["ports"][ETCD_PEER]
    hall.cli("down", "control-1").ok()
    with as_user(STRANGER):
        server = rig.stack.enter_context(socket.create_server(("127.0.0.1", port)))
    server.settimeout(30)
    for _ in range(20):
        with server.accept()[0] as caller, suppress(ConnectionError):
            assert caller.recv(100) == b""
