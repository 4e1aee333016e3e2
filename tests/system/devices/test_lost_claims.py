"""The control nodes lose their disks, and with them the records of who drives which device."""

import json
import os
import shutil
import signal
import time
from base64 import b64decode, b64encode
from contextlib import contextmanager

import expect
import pytest
from device_halls import frozen, trainline
from security.test_security import ETCD_RELAY, ask, port, tls

from devices.test_device_claims import MOTOR, SERVER, TABLE, Twin, start
from trainline_check.rig import faults
from trainline_check.rig.waiting import wait_for

LOST = f"{SERVER} may still drive {MOTOR}"


@contextmanager
def cut_off(rig):
    with rig.network.cut(SERVER, None), rig.network.cut(None, SERVER):
        yield


def lose_control_disks(hall):
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    for node in controls:
        hall.wipe(node)
    hall.revive(*controls)


def assert_refused(twin):
    with twin.running() as process:

        def has_exited():
            assert twin.cli.status()[SERVER]["state"] != "up", "two servers drive the motor"
            return process.poll() is not None

        wait_for("the twin to exit", has_exited, 90)
        assert process.returncode == 1 and LOST in process.stderr.read()


@pytest.mark.parametrize("folder", ["empty", "copied"])
def test_a_server_that_is_cut_off_keeps_its_devices_though_the_control_disks_are_lost(rig, folder):
    hall, motor = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    motor.set("speed", 2, timeout=60).wait()
    if folder == "copied":
        with faults.paused(hall, SERVER):
            shutil.copytree(hall.folders[SERVER], twin.folder)
    with cut_off(rig):
        lose_control_disks(hall)
        assert_refused(twin)
        assert_refused(twin)
    motor = trainline.connect(hall.cli.config, timeout=60)[MOTOR]
    motor.speed = 3
    await_end_of_stand_ins(hall)
    faults.kill(hall, SERVER)
    hall.revive(SERVER)
    assert motor.speed == 3


def await_exit(hall, server):
    pid = hall.pids[server]

    def has_exited():
        assert hall.cli.status()[server]["state"] != "up", "two servers drive the motor"
        return all(it.pid != pid for it in hall.processes())

    wait_for("it to exit", has_exited, 90)


def keys_in_etcd(hall, prefix):
    first, end = (b64encode(it.encode()).decode() for it in (prefix, prefix + "~"))
    relay = port(hall, "control-0", ETCD_RELAY)
    body = {"key": first, "range_end": end}
    answer = ask(relay, "/v3/kv/range", tls(hall, "node"), body)
    found = json.loads(answer.text) if answer else {}
    return [b64decode(it["key"]).decode() for it in found.get("kvs", [])]


def test_a_server_that_was_replaced_stays_out_though_the_control_disks_are_lost(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    faults.kill(hall, SERVER)
    hall.cli("disown", SERVER, "--yes").ok()
    with twin.running() as process:
        twin.await_up()
        with frozen(process):
            lose_control_disks(hall)
            hall.launch(SERVER)
            await_exit(hall, SERVER)


def test_a_server_that_is_given_a_device_as_the_control_disks_are_lost_stays_out(rig):
    other = "device-server-1"
    own = f'\n[[devices]]\nname = "OWN"\nclass = "motor"\nserver = "{other}"\n'
    spec = rig.spec(
        extra_toml=f'{TABLE}\nserver = "{SERVER}"{own}', hall_keys={"device_servers": 2}
    )
    hall = rig.configure(spec, apart=[SERVER])
    hall.start()
    hall.revive(SERVER, other)
    with faults.paused(hall, SERVER):
        faults.kill(hall, *(controls := spec.nodes("control")))
        config = hall.cli.config
        config.write_text(config.read_text().replace(f'server = "{SERVER}"', f'server = "{other}"'))
        for node in controls:
            hall.wipe(node)
        hall.revive(*controls)
        wait_for("the stand-in claims", lambda: "deeds-lost" in keys_in_etcd(hall, "deeds"), 60)
        time.sleep(5)  # In which a running server looks at them twice.
        hall.cli("reload")
        expect.warning(hall, other, f"may still drive {MOTOR}", timeout_s=60)


def await_end_of_stand_ins(hall):
    def are_gone():
        keys = keys_in_etcd(hall, "deeds")
        return "deeds-lost" in keys and not any("/lost/" in it for it in keys)

    wait_for("the stand-in claims to go", are_gone, 60)


@pytest.mark.parametrize("others", [True, False])
def test_a_device_that_was_not_configured_as_the_control_disks_were_lost_keeps_its_server(
    rig, others
):
    other = "device-server-1"
    own = f'[[devices]]\nname = "OWN"\nclass = "motor"\nserver = "{other}"\n'
    motor = f'{TABLE}\nserver = "{SERVER}"\n'
    spec = rig.spec(extra_toml=own + motor, hall_keys={"device_servers": 2})
    hall = rig.configure(spec, apart=[SERVER])
    hall.start()
    hall.revive(SERVER, other)
    config = hall.cli.config
    whole = config.read_text()
    with faults.paused(hall, SERVER):
        config.write_text(whole.replace(motor if others else own + motor, ""))
        lose_control_disks(hall)
        await_end_of_stand_ins(hall)
        config.write_text(whole.replace(motor, motor.replace(SERVER, other)))
        hall.cli("reload")

        def refuses():
            status = hall.cli.status()[other]
            assert status.get("devices") != 2, "two servers drive the motor"
            return "may still drive" in str(status) and "disown former-servers" in str(status)

        wait_for("it to take the device or refuse it", refuses, 60)
    faults.kill(hall, SERVER)
    hall.cli("disown", SERVER, "--yes").ok()
    assert hall.cli("disown", "former-servers", "--yes").one()["held_devices"]
    wait_for("it to take the device", lambda: hall.cli.status()[other].get("devices") == 2, 60)


def test_no_server_starts_on_the_word_of_old_control_disks(rig, tmp_path):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    controls, storage = hall.spec.nodes("control"), hall.spec.nodes("storage")
    faults.kill(hall, SERVER)
    hall.cli("disown", SERVER, "--yes").ok()
    faults.kill(hall, *controls)
    for node in controls:
        shutil.copytree(
            hall.folders[node], tmp_path / node, ignore=shutil.ignore_patterns("*.sock")
        )
    hall.revive(*controls)
    hall.revive(SERVER)
    hall.record_when_ready("--trains", 1).wait()
    with faults.paused(hall, SERVER):
        faults.kill(hall, *controls, *storage)
        for node in controls:
            hall.wipe(node)
            shutil.move(tmp_path / node, hall.folders[node])
        hall.revive(*controls)
        with twin.running() as process:

            def waits():
                status = twin.cli.status()[SERVER]
                assert status["state"] != "up", "two servers drive the motor"
                return "to serve the catalog" in str(status.get("warnings"))

            wait_for("it to wait", waits, 90)
            hall.revive(*storage)
            assert process.wait(90) == 1 and LOST in process.stderr.read()


def test_an_operator_can_start_a_server_while_storage_is_away(rig):
    hall, _ = start(rig, apart=[SERVER])
    controls = hall.spec.nodes("control")
    faults.kill(hall, SERVER, *controls, *hall.spec.nodes("storage"))
    hall.revive(*controls)
    hall.launch(SERVER)
    expect.warning(hall, SERVER, f"`trainline disown {SERVER}` ends the wait", timeout_s=60)
    wait_for("the order", lambda: hall.cli("disown", SERVER, "--yes").code == 0)
    hall.await_up([SERVER])


def test_a_server_that_has_run_through_the_loss_can_hand_its_devices_on(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    with faults.paused(hall, SERVER):
        lose_control_disks(hall)
        assert_refused(twin)
    await_end_of_stand_ins(hall)
    os.kill(pid := hall.pids[SERVER], signal.SIGTERM)
    wait_for("its end", lambda: all(it.pid != pid for it in hall.processes()))
    with twin.running():
        twin.await_up()


def test_a_server_whose_claims_were_lost_can_be_disowned(rig):
    hall, _ = start(rig, apart=[SERVER])
    twin = Twin(rig, hall)
    faults.kill(hall, SERVER)
    lose_control_disks(hall)
    assert_refused(twin)
    assert hall.cli("disown", SERVER, "--yes").one()["held_devices"]
    controls = hall.spec.nodes("control")
    faults.kill(hall, *controls)
    hall.revive(*controls)
    with twin.running():
        twin.await_up()
