"""What clients sent and got, against what drivers applied, while parts of the hall fail."""

import time

import pytest
from device_trial import DESK, FAR_BROKER, FAR_SERVER, Size, Trial
from halls import need_privileges

from trainline_check.rig import faults
from trainline_check.rig.disks import VolatileDisk
from trainline_check.rig.preloads import SickDisk

FAULT_S = 2.5  # Past a command's deadline, the stale mark, and a broker's patience with a reader.
RESUME_S = 2  # For updates to be on time again after a pause or restart.
RECONNECT_S = 5  # After a cut, which TCP probes at doubling intervals.
PAST_THE_LOG_S = 42  # Servers keep 30 s of changes, and the subscriber queues a few more.
CATCH_UP_S = 5

HALL = Size(12_000, 100_000, 12, 100)
sizes = pytest.mark.parametrize(
    "size",
    [
        pytest.param(Size(600, 3_000, 3, 6), id="600"),
        pytest.param(HALL, id="12k", marks=pytest.mark.hall_only),
        pytest.param(Size(100_000, 100_000, 12, 100), id="100k", marks=pytest.mark.hall_only),
    ],
)


def assert_held(trial):
    violations = trial.judge()
    assert not violations, "\n".join([f"{len(violations)} violations", *violations[:30]])
    assert trial.totals["complete"] and not trial.totals["partial"] + trial.totals["lost"]
    assert {0, 1, 2, 3} <= set(trial.codes)


@sizes
@pytest.mark.alone
def test_no_update_is_late_and_no_command_fails_while_one_broker_is_paused_or_killed(rig, size):
    trial = Trial(rig, size, apart=False)
    with trial.phase("no fault"):
        time.sleep(3)
    for broker in trial.hall.spec.nodes("control"):
        with trial.phase(f"{broker} paused"):
            faults.pause(trial.hall, FAULT_S, broker)
            trial.hall.await_up([broker])
        with trial.phase(f"{broker} killed"):
            faults.kill(trial.hall, broker)
            time.sleep(1)
            trial.hall.revive(broker)
            time.sleep(1)
    assert_held(trial)


@pytest.mark.hall_only
def test_a_frozen_subscriber_of_a_busy_hall_delays_nobody_and_is_told_of_its_gap(rig):
    trial = Trial(rig, HALL, apart=False)
    with trial.phase("a subscriber frozen"), trial.frozen_subscriber(CATCH_UP_S) as frozen:
        time.sleep(PAST_THE_LOG_S)
        peak_mb = frozen.peak_bytes() / 1e6
    print(f"the frozen subscriber held at most {peak_mb:.0f} MB")
    assert_held(trial)
    assert trial.marks["gap"]
    assert peak_mb < 150


@pytest.mark.hall_only
def test_the_promises_hold_while_servers_lose_power_and_their_disks_stall(rig):
    need_privileges()
    server, sick = "device-server-0", SickDisk(rig.folder)
    folder = rig.folder / "hall/data" / server
    disk = VolatileDisk(folder, rig.folder / "disk", 4 << 30)
    rig.stack.callback(disk.close)
    (folder / "applied.jsonl").symlink_to(rig.folder / "applied.jsonl")  # The judges need it whole.
    trial = Trial(rig, HALL, apart=False, wrappers={"device-server-1": sick.wrapper})
    with trial.phase("syncs stall"), sick.sick(3):
        time.sleep(2 * FAULT_S)
    with trial.phase("writes stall"), trial.outage(RESUME_S, server), disk.frozen():
        time.sleep(FAULT_S)
    trial.await_recovery()
    with trial.phase("a power cut"), trial.outage(RESUME_S, server):
        disk.cut_power()
        faults.kill(trial.hall, server)
        disk.restore_power()
        trial.hall.revive(server)
    assert_held(trial)


@sizes
@pytest.mark.alone
def test_commands_and_updates_keep_their_promises_through_every_kind_of_fault(rig, size):
    trial = Trial(rig, size, apart=True)
    hall, cut = trial.hall, trial.network.cut
    watcher, commander = trial.watchers[3], trial.commanders[0]
    with trial.phase("no fault"):
        time.sleep(2)
    with trial.phase("a broker cut off"), cut(FAR_BROKER, None), cut(None, FAR_BROKER):
        time.sleep(FAULT_S)
    with trial.phase("a watch paused"), trial.outage(RESUME_S, user=watcher), trial.paused(watcher):
        time.sleep(FAULT_S)

    # The commander sleeps through the deadlines of commands that wait in the server's socket.
    with (
        trial.phase("a server paused"),
        trial.outage(RESUME_S, trial.servers[0]),
        faults.paused(hall, trial.servers[0]),
    ):
        time.sleep(0.5)
        with trial.outage(0, user=commander), trial.paused(commander):
            time.sleep(FAULT_S)
    with trial.phase("a server killed"), trial.outage(RESUME_S, trial.servers[1]):
        faults.kill(hall, trial.servers[1])
        hall.revive(trial.servers[1])

    # Commands arrive and their answers do not; then commands are held up on their way.
    with trial.phase("a server cut off"), trial.outage(RECONNECT_S, FAR_SERVER):
        for ends in [(FAR_SERVER, None), (None, FAR_SERVER)]:
            with cut(*ends):
                time.sleep(FAULT_S / 2)
    far_watcher, far_commander = trial.at_desk
    with (
        trial.phase("clients cut off"),
        trial.outage(RECONNECT_S, user=far_watcher),
        trial.outage(RECONNECT_S, user=far_commander),
        cut(DESK, None),
        cut(None, DESK),
    ):
        time.sleep(FAULT_S)
    with trial.phase("clients killed"):
        trial.kill(trial.watchers[4])
        trial.kill(trial.commanders[1])
        trial.await_recovery()
    with trial.phase("all brokers paused"), trial.outage(RESUME_S):
        faults.pause(hall, FAULT_S, *hall.spec.nodes("control"))
    assert_held(trial)
    assert any(command.cancelled for command in trial.commands)
    assert trial.codes[4] and trial.marks["stale"] and trial.marks["gap"]
