"""A real IOC with 1,000 PVs and a motor is killed and restarted, under the device checker."""

import time
from collections import Counter, defaultdict

import device_halls
import numpy as np
import pytest
from bluesky import RunEngine
from bluesky.plans import scan
from device_halls import SERVERS, await_value
from epics_ioc import MOTOR_FIELDS, record, start_beamline, witnessed
from extra_data import RunDirectory
from extra_data.validation import RunValidator

from trainline_check.judge.commands import NOT_APPLIED, judge_commands
from trainline_check.judge.subscribers import Expectation, judge_subscriber, read_tap
from trainline_check.rig.device_users import Commander, Shell, Watcher, whole_lines
from trainline_check.rig.waiting import wait_for

DEVICES, GAUGES, MOTOR = 100, 8, "EXP/DELAY"
COUNTING = {"CALC": "VAL+1", "VAL": 0}

DATABASE = record("motor", "M1", **MOTOR_FIELDS) + "".join(
    record("calc", f"L{n}:COUNT", SCAN=".1 second", **COUNTING)
    + witnessed("ao", f"L{n}:SET")
    + "".join(record("calc", f"L{n}:G{g}", SCAN=".5 second", **COUNTING) for g in range(GAUGES))
    for n in range(DEVICES)
)

TABLES = f"""
[[devices]]
name = "LOAD/{{n}}"
class = "epics"
count = {DEVICES}
record = true
applied_log = true
pvs.count = {{ pv = "L{{n}}:COUNT", type = "integer" }}
pvs.setpoint = {{ pv = "L{{n}}:SET", access = "setting" }}
{"".join(f'pvs.gauge{g} = "L{{n}}:G{g}"{chr(10)}' for g in range(GAUGES))}
[[devices]]
name = "{MOTOR}"
class = "epics_motor"
pv = "M1"
writable = true
record = true
"""
# The checker's users also command these.
TABLES += device_halls.plugged("AWKWARD/0", "awkward", "applied_log = true")
TABLES += device_halls.plugged("STAGE/{n}", "stage", "count = 3\napplied_log = true")


def await_connected(connection):
    for device in connection.devices("LOAD/*"):
        wait_for(device.name, lambda it=device: "disconnected" not in it.status and it.gauge7)
    await_value(connection[MOTOR], "status", "")


def open_run(run, folder):
    RunValidator(str(run.fetch(folder))).validate()
    return RunDirectory(folder)


@pytest.mark.alone
def test_the_promises_hold_while_the_ioc_is_killed_and_restarted(rig, monkeypatch, tmp_path):
    ioc, hall, connection = start_beamline(rig, monkeypatch, DATABASE, TABLES)
    await_connected(connection)
    run = connection.start_run()
    watcher = Watcher(hall, "watcher", ["LOAD/*"])
    rig.stack.callback(watcher.stop)
    wait_for("the watcher", lambda: watcher.file.read_bytes().count(b'"lockedBy"') == DEVICES)
    since = time.time()
    commanders, shell = [Commander(hall, n, DEVICES) for n in (1, 2)], Shell(hall, DEVICES, 2)
    for user in [*commanders, shell]:
        rig.stack.callback(user.stop)

    def await_traffic():
        began, before = time.time(), len(ioc.taken())
        wait_for("commands", lambda: len(ioc.taken()) > before + 300 and time.time() > began + 1.5)

    outages = []  # Killed, found dead, started, and wholly back.
    for _ in range(2):
        await_traffic()
        killed = time.time()
        ioc.kill()
        for device in connection.devices("LOAD/*"):
            await_value(device, "state", "ERROR")
        noticed = time.time()
        time.sleep(1)
        started = time.time()
        ioc.start()
        await_connected(connection)
        outages.append((killed, noticed, started, time.time()))
    await_traffic()
    for user in [shell, *commanders]:
        user.stop()
    connection.stop_run()
    run.wait()
    time.sleep(1)
    watcher.stop()

    commands = shell.commands + [it for user in commanders for it in user.commands()]
    logs = [hall.folders[server] / "applied.jsonl" for server in SERVERS]
    assert not list(judge_commands(commands, [it for log in logs for it in whole_lines(log)]))
    sets = [it for it in commands if it.device.startswith("LOAD/")]
    check_what_the_ioc_took(sets, ioc.taken())
    for command in sets:
        if command.code and command.value >= 10**6:  # The shell's are often meant to fail.
            assert any(command.ended_at > o[0] and command.given_at < o[3] for o in outages)
    hearing = check_what_was_heard(list(read_tap(watcher.file)), since, sets, len(outages))
    check_the_files(open_run(run, tmp_path / "fetched"), run.ledger(), outages)

    trips = [it.ended_at - it.given_at for it in sets if it.code == 0 and it.value >= 10**6]
    print(f"\nexit codes {Counter(it.code for it in sets)}")
    print(f"sets: p50, p99, max {np.percentile(trips, [50, 99, 100]) * 1000} ms")
    print(f"{len(hearing.delay_s)} updates: {np.percentile(hearing.delay_s, [50, 99, 100]) * 1000}")
    print("noticed, back after", [(o[1] - o[0], o[3] - o[2]) for o in outages])


def check_what_the_ioc_took(sets, taken):
    times = Counter(taken)
    for command in sets:
        took = times.pop((f"L{command.device.partition('/')[2]}:SET", command.value), 0)
        allowed = [1] if command.code == 0 else [0] if command.code in NOT_APPLIED else [0, 1]
        assert took in allowed, command
    assert not times, "written with no command"


def check_what_was_heard(reads, since, sets, outages):
    """Channel Access may skip changes, so counts need only rise, but for a marked disconnection."""
    reads = [(at, [it for it in lines if "doubt_mark" not in it]) for at, lines in reads]
    counts = defaultdict(list)
    for line in (line for _, lines in reads for line in lines):
        if line.get("property") == "count" or line.get("property", "").startswith("gauge"):
            counts[line["device"], line["property"]].append(line["value"])
    assert len(counts) == DEVICES * (1 + GAUGES)
    for name, values in counts.items():
        steps = np.diff(np.array(values, dtype=float))
        assert (values.count(None), (steps <= 0).sum()) == (outages, 0), (name, values)
        assert values[-1] is not None

    def for_the_judge(line):
        if line.get("property") == "count" or ("value" in line and line["value"] is None):
            return line | {"property": "judged above"}
        return line

    reads = [(at, list(map(for_the_judge, lines))) for at, lines in reads]
    hearing = judge_subscriber(reads, Expectation(len(SERVERS), since, commands=sets))
    assert not hearing.violations
    return hearing


def check_the_files(data, ledger, outages):
    assert {row.outcome for row in ledger} == {"complete"}
    assert data.train_ids == [row.train_id for row in ledger]
    times = np.array([row.triggered_at for row in ledger])
    down = np.any([(o[1] <= times) & (times <= o[2]) for o in outages], axis=0)
    up = np.all([(times < o[0]) | (o[3] < times) for o in outages], axis=0)
    assert down.sum() >= 15 and up.sum() >= 30
    recorded = [(f"LOAD/{n}", key) for n in range(DEVICES) for key in ("count", "gauge7")]
    for device, key in [*recorded, (MOTOR, "actualPosition")]:
        known = data[device, f"{key}.known"].ndarray() == 1
        assert known[up].all() and not known[down].any(), (device, key)
        assert (np.isnan(data[device, key].ndarray()) == ~known).all()


def test_a_bluesky_scan_has_the_motors_positions_by_train(rig, monkeypatch, tmp_path):
    from trainline.bluesky import Detector, Motor

    ioc, _, connection = start_beamline(rig, monkeypatch, DATABASE, TABLES)
    await_connected(connection)
    motor, detector, steps = Motor(connection[MOTOR], "x"), Detector(connection, trains=3), []
    note = {"event": lambda _, document: steps.append(document["data"])}
    RunEngine()(scan([detector], motor, -2, 2, 5), note)

    targets = [-2, -1, 0, 1, 2]
    assert [step["x"] for step in steps] == targets
    assert ioc.taken() == [("M1", target) for target in targets]
    data = open_run(detector.run, tmp_path / "fetched")
    positions = dict(zip(data.train_ids, data[MOTOR, "actualPosition"].ndarray(), strict=True))
    for step in steps:
        trains = range(step["detector_first_train"], step["detector_last_train"] + 1)
        assert [positions[train] for train in trains] == [step["x"]] * 3
