"""Subscribers while brokers, servers and the subscribers themselves fail."""

import json
import signal
import subprocess
from pathlib import Path

import device_halls
import pytest
from device_halls import SERVERS, events_until

from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

DEVICES = 12_000
HOT = ["LOAD/0", "LOAD/1", "LOAD/2"]  # One on each server.


def assert_in_order(events):
    """Counts rise by one, except where a gap or a stale mark says otherwise."""
    counts, marks = {}, {}
    for kind, device, _, value, _ in events:
        if kind in ("gap", "stale"):
            marks.setdefault(device, set()).add(kind)
            continue
        if device in counts:
            excuses = marks.pop(device, set())
            step = value - counts[device]
            assert step == 1 or "gap" in excuses or (step == 0 and excuses and kind == "current")
        counts[device] = value


def caught_up(devices, subscription):
    """Events until the subscription has passed the present count of a device on each server."""
    owed = {name: devices.get(name, "count") for name in HOT}

    def last(event):
        if event.property and event.value > owed.get(event.device, event.value):
            del owed[event.device]
        return not owed

    return events_until(subscription, last)


def test_a_server_with_more_current_values_than_a_message_holds_can_be_watched(rig):
    count = 300_000
    hall = rig.configure(
        rig.spec(extra_toml=device_halls.counters(count, 1000), hall_keys={"device_servers": 1})
    )
    hall.revive(*hall.spec.nodes("control"), SERVERS[0])
    current, changed_at = 0, None

    with device_halls.trainline.connect(hall.cli.config).subscribe("*") as subscription:

        def all_are_in():
            nonlocal current, changed_at
            for event in subscription.poll(0.1):
                current += event.kind == "current"
                changed_at = changed_at or (event.kind == "change" and current)
            return current >= 6 * count

        wait_for("every current value", all_are_in, 240, 0)
    assert 0 < changed_at < 6 * count, "changes waited for all the current values"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_losing_any_one_broker_is_invisible(rig, fault):
    hall, devices = device_halls.start(rig, device_halls.counters(DEVICES, 10_000))
    with devices.subscribe("*", properties="count") as subscription:
        events = caught_up(devices, subscription)
        for node in hall.spec.nodes("control"):
            if fault == "kill":
                faults.kill(hall, node)
                events += caught_up(devices, subscription)
                hall.cli("set", "LOAD/0", "setpoint", 1).ok()
                hall.revive(node)
            else:
                with faults.paused(hall, node):
                    events += caught_up(devices, subscription)
                    hall.cli("set", "LOAD/0", "setpoint", 1).ok()
            events += caught_up(devices, subscription)
    assert {event.kind for event in events} == {"current", "change"}
    assert len({event.device for event in events}) == DEVICES
    assert_in_order(events)


@pytest.mark.parametrize("victim", ["server", "all brokers"])
def test_a_restart_gives_stale_marks_where_they_apply_and_then_current_values(rig, victim):
    hall, devices = device_halls.start(rig, device_halls.counters(DEVICES, 10_000))
    nodes = [SERVERS[1]] if victim == "server" else hall.spec.nodes("control")
    hit = {f"LOAD/{n}" for n in range(DEVICES) if victim != "server" or n % 3 == 1}

    def until_each_has(subscription, *kinds, but=frozenset()):
        owed = hit - but
        return events_until(
            subscription, lambda e: not (e.kind in kinds and owed.discard(e.device)) and not owed
        )

    with devices.subscribe("*", properties="count") as subscription:
        events = caught_up(devices, subscription)
        known = {event.device for event in events if event.property}
        events += until_each_has(subscription, "current", but=known)  # Or it would get no gap.
        faults.kill(hall, *nodes)
        events += until_each_has(subscription, "stale")
        hall.revive(*nodes)
        events += until_each_has(subscription, "current", "change")
    assert {event.device for event in events if event.kind == "stale"} == hit
    gaps = {event.device for event in events if event.kind == "gap"}
    assert gaps == (hit if victim == "server" else set())
    assert_in_order(events)


def test_twelve_thousand_separate_subscriptions_come_back_after_a_restart(rig):
    hall, devices = device_halls.start(rig, device_halls.counters(DEVICES, 0))
    subscriptions = [device.subscribe("setpoint") for device in devices.devices()]
    for subscription in subscriptions:
        events_until(subscription, lambda event: event.kind == "current")
    faults.kill(hall, SERVERS[0])
    hall.revive(SERVERS[0])
    for subscription in subscriptions[::3]:
        events = events_until(subscription, lambda event: event.kind == "current")
        assert [event.kind for event in events] == ["stale", "gap", "current"]


def resident_mb(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 / 1e6


@pytest.mark.parametrize("how", ["stopped", "output unread"])
def test_a_frozen_subscriber_delays_nobody_holds_little_and_is_told_of_its_gap(rig, how):
    hall, devices = device_halls.start(rig, device_halls.counters(3, 400_000))
    argv = hall.cli.argv("watch", "LOAD/0", "--property", "count")
    frozen = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=hall.cli.env)
    count = json.loads(frozen.stdout.readline())["value"]
    if how == "stopped":
        frozen.send_signal(signal.SIGSTOP)

    # More than the server's log, the window and the subscriber's queue hold together.
    with devices.subscribe("LOAD/2", properties="count") as healthy:
        events = []

        def far_enough():
            events.extend(healthy.poll())
            return devices.get("LOAD/0", "count") > count + 2_000_000

        wait_for("two million changes", far_enough, 120)
    assert {event.kind for event in events[1:]} == {"change"}
    assert_in_order(events)
    assert resident_mb(frozen.pid) < 150

    frozen.send_signal(signal.SIGCONT)
    for line in map(json.loads, frozen.stdout):
        if "event" in line:
            break
        count += 1
        assert line["value"] == count
    assert line == {"device": "LOAD/0", "event": "gap"}
    assert json.loads(frozen.stdout.readline())["value"] > count + 1
    frozen.kill()
    frozen.wait()
