"""Copies of settings share etcd with the catalog, and do not fill it."""

import os
from base64 import b64encode
from contextlib import suppress

from catalog.test_etcd_store import ask_etcd

from trainline_check.rig.waiting import wait_for


def test_etcd_forgets_old_copies_though_the_catalog_is_idle(rig):
    hall = rig.start(rig.spec(modules=1), dark=False)
    key = b64encode(b"device-settings/lab/MIRROR/shape").decode()
    value = b64encode(os.urandom(1_000_000)).decode()

    def ask(path, **request):
        with suppress(OSError):  # As while etcd chooses a leader.
            return ask_etcd(hall, path, **request)

    def put():
        wait_for("a put", lambda: ask("kv/put", key=key, value=value), 30)

    def has_shrunk():
        put()
        return (status := ask("maintenance/status")) and int(status["dbSizeInUse"]) < 15e6

    for _ in range(30):
        put()
    # What comes during a compaction stays until the next, and only more copies bring that on.
    wait_for("the store to shrink", has_shrunk, 30, every_s=1)
