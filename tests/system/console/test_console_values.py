"""The devices page shows no value that the hardware is not known to have."""

import device_halls
from device_halls import await_value, trainline
from playwright.sync_api import expect

from console.test_console_api import ask
from console.test_console_page import page  # noqa: F401
from console.test_console_truth import LAB
from trainline_check.rig import viewers
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)

TINY = {"modules": 1, "frames": 4, "builders": 1, "storage": 2}


class Lab(device_halls.Measured):
    pressure = trainline.Property(2.5)
    serial = trainline.Property(2**53 + 1)

    @trainline.command
    def unplug(self):
        raise OSError("no gauge answers")


def shown(page, name):
    return page.locator(f"[data-property={name}] .value")


def test_the_reading_of_a_driver_that_has_failed_does_not_look_live(rig, page):
    hall, devices = device_halls.start(rig, LAB, **TINY)
    with trainline.Server(hall.cli.config, "lab", Lab):
        await_value(devices["LAB"], "state", "ON")
        hall.cli("call", "LAB", "unplug", "--timeout", 60)
        page.goto(viewers.console_url(hall) + "#devices/LAB")
        expect(shown(page, "state")).to_have_text("ERROR")
        assert shown(page, "pressure").inner_text() == "unknown"
        expect(page.locator("[data-property=pressure]")).to_contain_text("last 2.5")

        def trend():
            url = viewers.console_url(hall) + "api/device/trend?device=LAB&property=pressure"
            return ask(url + "&seconds=600")[1]["values"]

        wait_for("a gap in the trend", lambda: trend()[-2:] == [2.5, None])
        page.click("[data-command=reset] button")
        expect(shown(page, "pressure")).to_have_text("2.5")
        wait_for("its end", lambda: trend()[-1] == 2.5)


def test_a_large_integer_is_shown_exactly(rig, page):
    hall, _ = device_halls.start(rig, LAB, **TINY)
    with trainline.Server(hall.cli.config, "lab", Lab):
        page.goto(viewers.console_url(hall) + "#devices/LAB")
        expect(shown(page, "state")).to_have_text("ON")
        assert shown(page, "serial").inner_text() == str(2**53 + 1)
