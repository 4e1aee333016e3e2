"""What the console's page says of devices."""

import re
from contextlib import closing

import device_halls
from device_halls import CAMERA, MOTOR, SERVERS, VALVE, await_value
from playwright.sync_api import expect

from console.test_console_api import ask
from console.test_console_page import STALE, colours, page  # noqa: F401
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)


def test_the_page_and_the_history_say_how_each_move_ended(rig, page):
    hall, devices = device_halls.start(rig)
    motor, url = devices[MOTOR], viewers.console_url(hall)
    page.goto(f"{url}#devices/{MOTOR}")
    outcome = page.locator("#device .outcome")

    def move(to):
        page.fill("[data-property=targetPosition] input", str(to))
        page.dblclick("[data-property=targetPosition] form button", delay=100)

    move(1.23456789012)
    expect(outcome).to_contain_text("set targetPosition 1.23456789012 · Finished.")
    expect(page.locator("[data-property=actualPosition] .value")).to_have_text("1.234568")
    motor.speed = 0.1
    move(50)
    expect(outcome).to_contain_text("set targetPosition 50 · Applied, and underway")
    expect(page.locator("#log")).to_contain_text("applied, underway")
    motor.stop()
    expect(outcome).to_contain_text("set targetPosition 50 · Interrupted: it was stopped")
    expect(page.locator("#log")).to_contain_text("applied, interrupted: it was stopped")

    move(60)
    expect(outcome).to_contain_text("set targetPosition 60 · Applied, and underway")
    # Its history reaches the disk when it is asked for.
    wait_for("a step", lambda: len(motor.history("actualPosition")) > 3)
    killed_at = faults.kill(hall, SERVERS[0])
    expect(page.locator("#device")).to_have_class(STALE)
    expect(outcome).to_have_css("opacity", "1")
    page.click("text=12 h")
    expect(page.locator("#trend")).to_have_class(STALE)
    page.fill("#search", "motor stale")
    expect(page.locator("#devices tbody tr")).to_contain_text([MOTOR])
    hall.revive(SERVERS[0])
    expect(outcome).to_contain_text("set targetPosition 60 · Applied, but its end is unknown")
    expect(page.locator("#trend")).not_to_have_class(STALE)
    assert [row.cause for row in motor.commands() if "targetPosition" in row.command] == [
        "finished",
        "interrupted: it was stopped",
        "unknown: its server restarted before it ended",
    ]

    trend = ask(f"{url}api/device/trend?device={MOTOR}&property=actualPosition&seconds=600")[1]
    assert trend["values"].count(None) == 1
    gap = trend["values"].index(None)
    assert trend["times"][gap] < killed_at < trend["times"][gap + 1]


def test_alarms_give_their_cause_and_a_camera_its_image_beside_other_devices(rig, page):
    hall, devices = device_halls.start(
        rig, device_halls.TABLES + '[[devices]]\nname = "SØR"\nclass = "valve"\ntravel_s = 60\n'
    )
    camera, url = devices[CAMERA], viewers.console_url(hall)
    camera.exposureTime = 0.05
    camera.start()
    await_value(camera, "alarm", "alarm")
    page.goto(url)
    alarm = page.locator("#alarms li")
    expect(alarm).to_contain_text("peak is 4095, above its alarm limit of 4094")
    camera.stop()
    expect(alarm).to_contain_text(f"{CAMERA} ON")
    with closing(viewers.ConsoleSocket(url)) as console:
        assert console.next("alarms")["listed"][0]["since"] == camera.read("alarm").time

    page.click("nav >> text=Devices")
    devices[VALVE].lock("scan", 600)
    for words, device in {"locked": VALVE, "alarm": CAMERA, "sør": "SØR"}.items():
        page.fill("#search", words)
        expect(page.locator("#devices tbody a")).to_have_text([device])
    page.click("#devices tbody a")
    page.click("[data-command=open] button")
    expect(page.locator("#device .outcome")).to_contain_text("underway")
    devices["SØR"].simulateInterlock(True)
    expect(page.locator("#device .outcome")).to_contain_text(re.compile("open · Interrupted.*lock"))

    page.fill("#search", "hls")
    page.get_by_role("link", name=CAMERA).click()
    page.click("text=Pin")
    page.get_by_role("link", name=MOTOR).click()
    page.click("text=10 min")
    page.click("nav >> text=Ledger")
    page.click("nav >> text=Devices")
    page.reload()
    expect(page.locator("#search")).to_have_value("hls")
    expect(page.locator("#trend .chosen")).to_have_text("10 min")
    expect(page.locator("#device h2")).to_have_text(MOTOR)
    page.hover("#pinned canvas")
    readout = page.locator("#pinned .readout")
    expect(readout).to_contain_text("row")
    row, col, value = map(int, re.findall(r"\d+", readout.text_content()))
    assert camera.image()[row, col] == value
    assert colours(page, "#pinned canvas") > 20
    note = page.locator("#pinned .image .note")
    number = note.text_content().split(" · ")[0]
    page.click("#pinned [data-command=start] button")
    expect(note).not_to_contain_text(f"{number} ·")
