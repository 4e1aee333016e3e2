"""etcd's store is never rewritten, because the bundled etcd does not survive a full disk then."""

import json
import os
import tomllib
import urllib.request
from base64 import b64encode

import expect
from halls import need_privileges

from trainline_check.rig.disks import leave_free, small_disk
from trainline_check.rig.waiting import wait_for

MB = 1_000_000


def ask_etcd(hall, path, node="control-0", **request):
    port = tomllib.loads(hall.cli.config.read_text())["hall"]["base_port"] + 2
    port += 10 * hall.spec.nodes("control").index(node)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/v3/{path}", json.dumps(request).encode()) as reply:
        return json.load(reply)


def test_the_alarm_that_the_store_is_full_is_cleared_on_nearly_full_disks(rig):
    """Release 0.2.0 gave the store a quota, so its data may hold that alarm."""
    need_privileges()
    disks = [rig.folder / "hall/data" / node for node in rig.spec().nodes("control")]
    for disk in disks:
        rig.stack.enter_context(small_disk(disk, 400 * MB))
    hall = rig.start()
    for key in range(20):
        value = b64encode(os.urandom(MB)).decode()
        ask_etcd(hall, "kv/put", key=b64encode(f"ballast/{key}".encode()).decode(), value=value)
    expect.flawless(hall, hall.record(seconds=1))
    for disk in disks:
        leave_free(disk, 8 * MB)  # Too little for a second copy of the store.
    etcds = {process.pid for process in hall.processes() if process.name == "etcd"}

    member = ask_etcd(hall, "maintenance/status")["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member}
    assert ask_etcd(hall, "maintenance/alarm", **alarm)["alarms"]
    wait_for("no alarm", lambda: not ask_etcd(hall, "maintenance/alarm").get("alarms"), 20)
    hall.await_up()
    expect.flawless(hall, hall.record(seconds=1))
    assert etcds == {process.pid for process in hall.processes() if process.name == "etcd"}
