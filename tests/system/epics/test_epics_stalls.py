"""Changes that a stalled link has held up do not pass for new ones."""

import math
import queue
import socket
import threading
import time
from contextlib import suppress

import device_halls
import pytest
from device_halls import await_value, frozen, trainline
from devices.test_device_recording import await_trains
from devices.test_recorded_truth import await_known, end, known_values
from epics_ioc import Ioc, confine, record

from epics.test_epics_truth import plain_table, writable
from trainline_check.rig.waiting import wait_for

RELAY_PORT, IOC_PORT = 6064, 5064
CANCEL_MONITOR = b"\0\2"


class Relay:
    """Passes Channel Access on, unless `gate` is held."""

    def __init__(self, rig):
        self.bytes_per_s = math.inf  # Of each connection, each way.
        self.gate = threading.Lock()
        self.on_bytes = lambda _: None
        listener = rig.stack.enter_context(socket.create_server(("127.0.0.1", RELAY_PORT)))
        rig.stack.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def _accept(self, listener):
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(("127.0.0.1", IOC_PORT))
                for way in ends, ends[::-1]:
                    threading.Thread(target=self._pass_on, args=way, daemon=True).start()

    def _pass_on(self, source, sink):
        with suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while received := source.recv(1 << 12):
                self.on_bytes(received)
                with self.gate:
                    sink.sendall(received)
                if delay_s := len(received) / self.bytes_per_s:
                    time.sleep(delay_s)


class DelayLine(Relay):
    delay_s = 0  # Each way.

    def _pass_on(self, source, sink):
        def deliver():
            with suppress(OSError):
                for due, received in iter(held.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(received)

        held = queue.Queue()
        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while received := source.recv(1 << 12):
                held.put((time.monotonic() + self.delay_s, received))
        held.put(None)


def start_behind_relay(rig, monkeypatch, database, tables, kind=Relay):
    confine(monkeypatch)
    ioc = Ioc(rig, database)
    ioc.start()
    relay = kind(rig)
    with monkeypatch.context() as patch:
        patch.setenv("EPICS_CA_ADDR_LIST", "")
        patch.setenv("EPICS_CA_NAME_SERVERS", f"127.0.0.1:{RELAY_PORT}")
        return ioc, relay, device_halls.start(rig, tables, modules=1)[1]


def test_pvs_come_back_though_renewing_their_monitors_takes_long(rig, monkeypatch):
    """The slow link stands for the many thousands of PVs that keep an IOC as busy."""
    count = 1000
    database = "".join(record("ai", f"G{n}", VAL=1, PINI="YES") for n in range(count))
    table = f'[[devices]]\nname = "G/{{n}}"\nclass = "epics"\ncount = {count}\n'
    table += 'server = "device-server-0"\npvs.level = "G{n}"\n'
    _, relay, devices = start_behind_relay(rig, monkeypatch, database, table)

    def states():
        readings = devices.read("G/*", properties="state").values()
        return {it["state"].value if it else None for it in readings}

    wait_for("the devices", lambda: states() == {"ON"}, 60)
    with relay.gate:
        relay.bytes_per_s = 8000
        wait_for("the silence", lambda: states() == {"ERROR"}, 60)
    wait_for("their return", lambda: states() == {"ON"}, 40)


@pytest.mark.hall_only
@pytest.mark.parametrize("servers", [1, 12])
def test_12000_devices_all_come_back_after_their_ioc_pauses(rig, monkeypatch, servers):
    count, fields = 12_000, "ABCD"
    names = [f"G{n}:{it}" for n in range(count) for it in fields]
    confine(monkeypatch)
    ioc = Ioc(rig, "".join(record("ao", name, VAL=1, PINI="YES") for name in names))
    ioc.start()
    table = f'[[devices]]\nname = "G/{{n}}"\nclass = "epics"\ncount = {count}\n'
    table += "".join(f'pvs.level{it} = "G{{n}}:{it}"\n' for it in fields)
    spec = rig.spec(extra_toml=table, hall_keys={"device_servers": servers})
    devices = trainline.connect(rig.start(spec, dark=False).cli.config, timeout=60)

    def all_show(state, level):
        wanted = {"state": state} | {f"level{it}": level for it in fields}
        readings = devices.read("G/*", properties=list(wanted)).values()
        shown = [{name: it.value for name, it in (each or {}).items()} for each in readings]
        return shown == [wanted] * count

    wait_for("the devices", lambda: all_show("ON", 1), 120)
    for _ in range(3):
        with frozen(ioc.process):
            time.sleep(5)
            wait_for("the silence", lambda: all_show("ERROR", None), 60)
        resumed = time.monotonic()
        wait_for("their return", lambda: all_show("ON", 1), 30)
        print(f"all were back after {time.monotonic() - resumed:.1f} s")
        for _ in range(5):
            time.sleep(1)
            assert all_show("ON", 1)


def test_the_history_has_no_value_from_the_start_of_a_stall(rig, monkeypatch):
    gauge = '[[devices]]\nname = "G"\nclass = "epics"\npvs.level = "G"\n'
    database = record("ao", "G", VAL=7, PINI="YES")
    _, relay, devices = start_behind_relay(rig, monkeypatch, database, gauge)
    devices.timeout = 60

    def level_at(moment):
        return devices["G"].history("level", moment, moment)[0].value

    await_value(devices["G"], "level", 7)
    with relay.gate:
        stalled = time.time()
        await_value(devices["G"], "level", None)
        assert level_at(stalled + 0.3) is None
    wait_for("its return", lambda: level_at(time.time()) == 7)


def test_a_write_does_not_finish_if_its_ioc_dies_before_the_scan(rig, monkeypatch):
    table = plain_table(volts=writable("V"))
    database = record("ao", "V", VAL=0, PINI="YES", SCAN="Event", EVNT="never")
    ioc, relay, devices = start_behind_relay(rig, monkeypatch, database, table)
    await_value(devices["D"], "volts", 0)
    await_value(devices["D"], "state", "ON")
    # The gateway has read the value back, and renews the monitor, which has not told of it.
    relay.on_bytes = lambda received: received.startswith(CANCEL_MONITOR) and ioc.kill()
    with pytest.raises(trainline.Unknown):
        devices["D"].set("volts", 5, timeout=60).wait()


def test_no_train_of_a_short_stall_has_a_value_that_had_been_replaced(rig, monkeypatch, tmp_path):
    gauge = '[[devices]]\nname = "G"\nclass = "epics"\nrecord = true\npvs.level = "G"\n'
    database = record("ao", "G", VAL=0, PINI="YES")
    ioc, relay, devices = start_behind_relay(rig, monkeypatch, database, gauge)
    await_value(devices["G"], "level", 0)
    run = devices.start_run()
    await_known(run, devices, "G", "level")
    replaced = {}
    for old in range(6):
        with relay.gate:
            began = time.monotonic()
            ioc.put("G", old + 1)
            replaced[old] = time.time()
            time.sleep(max(0, began + 0.25 - time.monotonic()))
        await_value(devices["G"], "level", old + 1)
        await_trains(run, devices, 3)
    await_known(run, devices, "G", "level", devices.train_id())
    data = end(run, devices, tmp_path)
    triggers = {row.train_id: row.triggered_at for row in run.ledger()}
    known, values = (data["G", key].ndarray() for key in ("level.known", "level"))
    for train, is_known, value in zip(data.train_ids, known, values, strict=True):
        assert not is_known or value == 6 or triggers[train] < replaced[value]


def test_steady_changes_do_not_hide_a_delay_that_builds_up(rig, monkeypatch, tmp_path):
    gauge = '[[devices]]\nname = "G"\nclass = "epics"\nrecord = true\npvs.level = "G"\n'
    database = record("calc", "G", CALC="VAL+1", SCAN=".1 second")
    _, line, devices = start_behind_relay(rig, monkeypatch, database, gauge, DelayLine)
    devices.timeout = 60
    run = devices.start_run()
    await_known(run, devices, "G", "level")
    for step in range(60):
        line.delay_s = step / 100
        time.sleep(0.05)
    late = devices.train_id() + 15
    await_trains(run, devices, 35)
    assert not known_values(end(run, devices, tmp_path), "G", "level", late)
