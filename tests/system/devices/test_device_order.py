"""Commands keep their order, and a stop cancels the moves that were given before it."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import device_halls
import pytest
from device_halls import MOTOR, OTHER_MOTOR, SERVERS, await_value, plugged, trainline
from playwright.sync_api import expect

from trainline_check.rig import faults, viewers

PAST_THE_DEADLINE_S = 5.5


def applied(hall, server=SERVERS[0]):
    file = hall.folders[server] / "applied.jsonl"
    lines = map(json.loads, file.read_text().splitlines() if file.exists() else [])
    return [(line["name"], *line["arguments"]) for line in lines if line["event"] == "applied"]


def give(pool, act, *arguments):
    """Does not wait for the answer, but leaves time for the command to be given."""
    answer = pool.submit(act, *arguments, timeout=60)
    time.sleep(0.33)
    return answer


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_stop_cancels_earlier_moves_that_wait_for_an_absent_server(rig, fault):
    hall, devices = device_halls.start(rig)
    other = trainline.connect(hall.cli.config)
    devices[MOTOR].speed = 0.01
    for stopper in (devices, other) * 2:
        with ThreadPoolExecutor() as pool, ExitStack() as absence:
            if fault == "pause":
                absence.enter_context(faults.paused(hall, SERVERS[0]))
            else:
                faults.kill(hall, SERVERS[0])
                absence.callback(hall.revive, SERVERS[0])
            give(pool, devices.set, MOTOR, "targetPosition", 50)
            give(pool, devices.set, MOTOR, "targetPosition", 60)
            stop = give(pool, stopper.call, MOTOR, "stop")
        if isinstance(stop.exception(), trainline.Unknown):  # It was sent to the server that died.
            assert fault == "kill"
            stopper.call(MOTOR, "stop")
        assert (devices[MOTOR].state, applied(hall)[-1]) == ("ON", ("stop",))


def test_one_clients_commands_apply_in_order_after_an_outage(rig):
    hall, devices = device_halls.start(rig)
    with ThreadPoolExecutor(8) as pool, faults.paused(hall, *hall.spec.nodes("control")):
        for speed in range(1, 8):
            give(pool, devices.set, MOTOR, "speed", speed)
    assert applied(hall) == [("speed", speed) for speed in range(1, 8)]


def test_a_move_that_follows_another_clients_stop_is_never_cancelled(rig):
    hall, devices = device_halls.start(rig)
    other = trainline.connect(hall.cli.config)
    for target in range(100):
        other.call(MOTOR, "stop")
        devices.set(MOTOR, "targetPosition", target)
    assert {row.outcome for row in devices[MOTOR].commands()} == {"applied"}


def test_a_stop_is_remembered_across_a_restart(rig):
    hall, devices = device_halls.start(rig)
    devices[MOTOR].speed = 0.01
    script = (
        "import sys, trainline; motor = trainline.connect(sys.argv[1])[sys.argv[2]]; "
        "print(flush=True); motor.set('targetPosition', 50, timeout=120)"
    )
    with ExitStack() as stack:
        with faults.paused(hall, SERVERS[0]):
            mover = stack.enter_context(device_halls.python(script, hall.cli.config, MOTOR))
            mover.stdout.readline()
            time.sleep(0.5)
            stack.enter_context(device_halls.frozen(mover))
        devices.call(MOTOR, "stop")
        faults.kill(hall, SERVERS[0])
        hall.revive(SERVERS[0])
    assert mover.returncode != 0
    assert (devices[MOTOR].state, applied(hall)[-1]) == ("ON", ("stop",))


def test_a_stop_goes_first_in_a_blocked_drivers_queue(rig):
    hall, _ = device_halls.start(rig, plugged("STAGE", "stage", "applied_log = true"))
    blocker, mover, setter, stopper = (trainline.connect(hall.cli.config) for _ in range(4))
    with ThreadPoolExecutor() as pool:
        give(pool, blocker.call, "STAGE", "block", 3)
        move = give(pool, mover.set, "STAGE", "aim", 1)
        give(pool, setter.set, "STAGE", "level", 2)
        give(pool, stopper.call, "STAGE", "stop", 4)
    assert isinstance(move.exception(), trainline.Refused)
    assert applied(hall) == [("block", 3), ("stop", 4), ("level", 2)]
    cancelled = next(row for row in mover["STAGE"].commands() if "aim" in row.command)
    assert cancelled.outcome == "refused" and "stop" in cancelled.cause


def post(stack, hall_url, path, **body):
    """Returns when the request is in the console's socket. getresponse() gives the answer."""
    connection = stack.enter_context(closing(HTTPConnection(urlsplit(hall_url).netloc, timeout=60)))
    headers = {"Content-Type": "application/json"}
    connection.request("POST", f"/api/{path}", json.dumps(body), headers)
    return connection


def test_the_console_stops_a_motor_while_many_commands_wait_for_a_dead_server(rig):
    hall, devices = device_halls.start(rig)
    url, dead = viewers.console_url(hall), [f"AWKWARD/{n}" for n in range(1, 30, 3)]
    devices[MOTOR].speed = 0.01
    with ExitStack() as stack, viewers.browser_page() as page:
        page.goto(f"{url}#devices/{MOTOR}")
        page.wait_for_selector("[data-command=stop]")
        faults.kill(hall, SERVERS[1])
        devices.set(MOTOR, "targetPosition", 50)
        waiting = [
            post(stack, url, "device/call", device=name, command="refuse") for name in dead * 2
        ]
        stop = post(stack, url, "device/call", device=MOTOR, command="stop").getresponse()
        assert (stop.status, devices[MOTOR].state) == (200, "ON")
        assert all("busy" not in it.getresponse().read().decode() for it in waiting)

        # A browser has only six connections to the console.
        devices.set(MOTOR, "targetPosition", 50)
        page.evaluate(
            """async (dead) => {
              const { command } = await import("./requests.js");
              for (const device of dead) {
                command("device/call", { device, command: "refuse" });
                await new Promise((done) => setTimeout(done, 50));
              }
            }""",
            dead,
        )
        page.click("[data-command=stop] button")
        await_value(devices[MOTOR], "state", "ON")
        stopped_at = devices[MOTOR].read("state").time
    assert stopped_at - devices[MOTOR].commands()[-2].time < 4.5, "it waited for their deadline"


def test_a_frozen_console_applies_nothing_after_its_deadline(rig):
    hall, _ = device_halls.start(rig)
    url = viewers.console_url(hall)
    with ExitStack() as stack, viewers.browser_page() as page:
        page.goto(f"{url}#devices/{MOTOR}")
        page.fill("[data-property=targetPosition] input", "50")
        with faults.paused(hall, "control-0"):
            move = {"device": OTHER_MOTOR, "property": "targetPosition", "value": "50"}
            waiting = [post(stack, url, "device/set", **move), post(stack, url, "run/start")]
            page.keyboard.press("Enter")
            time.sleep(PAST_THE_DEADLINE_S)
        assert [it.getresponse().status for it in waiting] == [503, 503]
        expect(page.locator(".outcome")).to_contain_text("Not applied", timeout=30_000)
    assert applied(hall) == applied(hall, SERVERS[1]) == hall.cli("run", "list").lines() == []


def test_the_shell_cannot_move_a_motor_after_a_later_stop(rig):
    hall, devices = device_halls.start(rig)
    devices[MOTOR].speed = 0.01
    for _ in range(3):
        with ExitStack() as stack, faults.paused(hall, SERVERS[0]):
            for words in (["set", MOTOR, "targetPosition", 50], ["call", MOTOR, "stop"]):
                argv = hall.cli.argv(*words, "--timeout", 60)
                stack.enter_context(subprocess.Popen(argv, stdout=subprocess.DEVNULL))
                time.sleep(0.9)
        assert (devices[MOTOR].state, applied(hall)[-1]) == ("ON", ("stop",))
