"""Changes that a stalled link has held up do not pass for new ones."""

import socket
import threading
import time
from contextlib import suppress

import device_halls
from device_halls import await_value
from devices.test_device_recording import await_trains
from devices.test_recorded_truth import await_known, end
from epics_ioc import Ioc, confine, record

RELAY_PORT, IOC_PORT = 6064, 5064


class Relay:
    """Passes Channel Access on, unless `gate` is held."""

    def __init__(self, rig):
        self.gate = threading.Lock()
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
            while received := source.recv(1 << 16):
                with self.gate:
                    sink.sendall(received)


def test_no_train_of_a_short_stall_has_a_value_that_had_been_replaced(rig, monkeypatch, tmp_path):
    confine(monkeypatch)
    ioc = Ioc(rig, record("ao", "G", VAL=0, PINI="YES"))
    ioc.start()
    relay = Relay(rig)
    gauge = '[[devices]]\nname = "G"\nclass = "epics"\nrecord = true\npvs.level = "G"\n'
    with monkeypatch.context() as patch:
        patch.setenv("EPICS_CA_ADDR_LIST", "")
        patch.setenv("EPICS_CA_NAME_SERVERS", f"127.0.0.1:{RELAY_PORT}")
        _, devices = device_halls.start(rig, gauge, modules=1)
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
