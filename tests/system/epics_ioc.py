"""EPICS base's own IOC and command-line clients, from build/epics, with a motor record.

The motor record is an imitation, unless EPICS_MOTOR names a checkout of epics-modules/motor.
"""

import json
import os
import subprocess
from pathlib import Path

import device_halls
import pytest
from device_halls import BUILD
from halls import need_privileges

from trainline_check.rig.waiting import wait_for

BASE = BUILD / "epics/epics"
SOURCES = Path(__file__).parent / "ioc"
ON_LOOPBACK = {
    "EPICS_CA_ADDR_LIST": "127.0.0.1",
    "EPICS_CA_AUTO_ADDR_LIST": "NO",
    "EPICS_CAS_INTF_ADDR_LIST": "127.0.0.1",
}

MOTOR_FIELDS = {"VELO": 10, "MRES": 0.001, "RDBD": 0.002, "DHLM": 10, "DLLM": -10}


def tool(name):
    return next(BASE.glob(f"bin/*/{name}"))


def record(kind, name, **fields):
    body = " ".join(f'field({field}, "{value}")' for field, value in fields.items())
    return f'record({kind}, "{name}") {{ {body} }}\n'


def witnessed(kind, name, **fields):
    """An output that tells `Ioc.taken` of each value that it processes."""
    witness = {"DTYP": "stdio", "OUT": "@stderr", "FMT": f"took {name} %.15g", "INP0": name}
    return record(kind, name, FLNK=f"{name}:LOG", **fields) + record(
        "printf", f"{name}:LOG", SIZV=100, **witness
    )


def confine(monkeypatch):
    """EPICS broadcasts, so this must come before any of it starts, and after the `rig`."""
    need_privileges()
    if not BASE.exists():
        pytest.skip("needs build/epics, which scripts/test installs with micromamba")
    links = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"]))
    assert [link["ifname"] for link in links if link] == ["lo"]
    for name, value in ON_LOOPBACK.items():
        monkeypatch.setenv(name, value)


def build_motor(folder):
    """Makes motor.dbd and motor.so in the folder."""

    def run(*argv):
        subprocess.run(list(map(str, argv)), cwd=folder, check=True)

    home, sources = SOURCES, [SOURCES / "imitation.c"]
    definition = 'include "motorRecord.dbd"\n'
    if real := os.environ.get("EPICS_MOTOR"):
        home = Path(real, "motorApp/MotorSrc")
        sources = [home / "motorRecord.cc", SOURCES / "controller.c"]
        definition += 'device(motor, CONSTANT, simulatedController, "simulated")\n'
    (folder / "whole.dbd").write_text(f'include "menuGlobal.dbd"\n{definition}')
    perl, search = BUILD / "epics/bin/perl", ["-I", BASE / "dbd", "-I", home]
    run(perl, tool("dbdToRecordtypeH.pl"), *search, "-o", "motorRecord.h", home / "motorRecord.dbd")
    run(perl, tool("dbdExpand.pl"), *search, "-o", "motor.dbd", "whole.dbd")
    run(perl, tool("registerRecordDeviceDriver.pl"), "-o", "register.cpp", "motor.dbd", "motor_add")
    headers = [".", home, *(BASE / "include" / it for it in ("", "os/Linux", "compiler/gcc"))]
    options = ["-shared", "-fPIC", "-w", "-DUSE_TYPED_RSET", *(f"-I{it}" for it in headers)]
    run("gcc", *options, "-o", "motor.so", "register.cpp", *sources, "-lstdc++", "-lm")


class Ioc:
    def __init__(self, rig, database):
        self.folder = rig.folder / "ioc"
        self.folder.mkdir()
        build_motor(self.folder)
        (self.folder / "test.db").write_text(database + record("ai", "READY", VAL=1))
        (self.folder / "access.acf").write_text(
            "ASG(DEFAULT) { RULE(1, WRITE) }\nASG(GUARDED) { RULE(1, READ) }\n"
        )
        (self.folder / "start.cmd").write_text(
            f"dlload {self.folder}/motor.so\ndbLoadDatabase motor.dbd\nmotor_add pdbbase\n"
            "dbLoadRecords test.db\nasSetFilename access.acf\niocInit\n"
        )
        self.process = None
        rig.stack.callback(self.kill)

    def start(self, *options):
        with open(self.folder / "ioc.log", "ab") as log:
            argv = [tool("softIoc"), *options, "-S", "start.cmd"]
            self.process = subprocess.Popen(argv, cwd=self.folder, stdout=log, stderr=log)
        ask = [tool("caget"), "-w", "0.3", "READY"]
        wait_for("the IOC", lambda: subprocess.run(ask, capture_output=True).returncode == 0)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def get(self, pv):
        return subprocess.check_output([tool("caget"), "-t", "-w", "10", pv], text=True).strip()

    def put(self, pv, value):
        argv = [tool("caput"), "-t", "-w", "10", "--", pv, str(value)]
        subprocess.run(argv, check=True, capture_output=True)

    def taken(self):
        """Each record's name and value that reached its hardware, in all of the IOC's lives."""
        lines = map(str.split, (self.folder / "ioc.log").read_text().splitlines())
        return [(words[1], float(words[2])) for words in lines if words[:1] == ["took"]]


def start_beamline(rig, monkeypatch, database, tables):
    """A running IOC with these records, a hall with these device tables, and a connection to it."""
    confine(monkeypatch)
    ioc = Ioc(rig, database)
    ioc.start()
    return ioc, *device_halls.start(rig, tables)
