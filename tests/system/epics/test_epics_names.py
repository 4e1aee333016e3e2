"""IOCs are told apart by their addresses, whatever names those have."""

import subprocess
from pathlib import Path
from types import SimpleNamespace

import device_halls
from device_halls import await_value, frozen
from epics_ioc import Ioc, confine, record

from trainline_check.rig.namespaces import own_mounts

ADDRESSES = {"A": "127.0.0.2", "B": "127.0.0.3"}


def give_one_name(rig):
    hosts = rig.folder / "hosts"
    lines = "".join(f"{address} iocs\n" for address in ADDRESSES.values())
    hosts.write_text(lines + Path("/etc/hosts").read_text())
    own_mounts()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    rig.stack.callback(subprocess.run, ["umount", "--lazy", "/etc/hosts"], check=True)


def test_of_two_iocs_with_one_name_only_the_frozen_one_is_unknown(rig, monkeypatch):
    confine(monkeypatch)
    give_one_name(rig)
    iocs, tables = {}, ""
    for name, address in ADDRESSES.items():
        monkeypatch.setenv("EPICS_CAS_INTF_ADDR_LIST", address)
        monkeypatch.setenv("EPICS_CA_ADDR_LIST", address)
        home = SimpleNamespace(folder=rig.folder / name, stack=rig.stack)
        home.folder.mkdir()
        iocs[name] = Ioc(home, record("ao", name, VAL=0, PINI="YES"))
        iocs[name].start()
        tables += f'[[devices]]\nname = "{name}"\nclass = "epics"\n'
        tables += f'server = "device-server-0"\npvs.level = "{name}"\n'
    monkeypatch.setenv("EPICS_CA_ADDR_LIST", " ".join(ADDRESSES.values()))
    _, devices = device_halls.start(rig, tables)

    for silent, healthy in "AB", "BA":
        await_value(devices[silent], "state", "ON")
        with frozen(iocs[silent].process):
            await_value(devices[silent], "state", "ERROR")
            iocs[healthy].put(healthy, 5)
            await_value(devices[healthy], "level", 5)
