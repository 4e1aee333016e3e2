"""At 2 kHz, each fault costs what it costs at 10 Hz. `--profile khz` tries many more."""

import expect
import pytest
from halls import PROFILES

from recording.test_frontend_faults import FOREVER, IN_FLIGHT_S, lack_only
from trainline_check.rig import faults
from trainline_check.rig.waiting import sleep_until

pytestmark = pytest.mark.alone


def record_fast(rig, seconds):
    """Noise does not pack, so the buffers last for only `buffer_s`."""
    rig.base = PROFILES["khz"].spec
    hall = rig.start(rig.spec(noise=True, builders=3))
    run = hall.record(seconds=seconds)
    run.await_trigger(run.first, plus_s=1)
    return hall, run


def test_a_front_end_that_stays_dead_costs_its_module_and_soon_no_second_builder(rig):
    hall, run = record_fast(rig, 9)
    died_at = faults.kill(hall, "frontend-0")

    def copies():
        return sum(node.get("second_copies", 0) for node in hall.cli.status().values())

    sleep_until(died_at + 5)
    so_far = copies()
    expect.sound(hall, run)
    may = run.triggered_between(died_at - IN_FLIGHT_S, died_at)
    lack_only(run, 0, run.triggered_between(died_at, FOREVER), may)
    assert copies() == so_far > 0


@pytest.mark.parametrize(("role", "seconds"), [("storage", 3), ("control", 20)])
def test_a_stall_of_a_whole_role_costs_no_train(rig, role, seconds):
    hall, run = record_fast(rig, seconds + 6)
    faults.pause(hall, seconds, *hall.spec.nodes(role))
    hall.await_up()
    expect.survives(hall, run)


def test_a_paused_builder_a_killed_one_and_a_killed_storage_node_cost_no_train(rig):
    hall, run = record_fast(rig, 10)
    faults.pause(hall, 3, "builder-0")
    run.await_trigger(run.first, plus_s=5.5)
    faults.kill(hall, "builder-1")
    run.await_trigger(run.first, plus_s=7)
    sleep_until(faults.kill(hall, "storage-1") + 2)
    hall.revive("storage-1")
    expect.survives(hall, run)
    expect.saved_within(run, 2.5)
