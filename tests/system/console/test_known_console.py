"""Open bugs of the console's devices page. See docs/known-issues.md."""

import device_halls
from device_halls import await_value, trainline
from devices.test_known_servers import TINY
from playwright.sync_api import expect
from recording.test_known_requests import known

from console.test_console_page import page  # noqa: F401
from console.test_console_truth import LAB
from trainline_check.rig import viewers

# ruff: noqa: F811 (the fixture)


class Lab(trainline.Driver):
    pressure = trainline.Property(2.5)
    serial = trainline.Property(2**53 + 1)

    @trainline.command
    def unplug(self):
        raise OSError("no gauge answers")


def shown(page, name):
    return page.locator(f"[data-property={name}] .value")


@known("the page shows the last published value, whatever the driver's state")
def test_the_reading_of_a_driver_that_has_failed_does_not_look_live(rig, page):
    hall, devices = device_halls.start(rig, LAB, **TINY)
    with trainline.Server(hall.cli.config, "lab", Lab):
        await_value(devices["LAB"], "state", "ON")
        hall.cli("call", "LAB", "unplug", "--timeout", 60)
        page.goto(viewers.console_url(hall) + "#devices/LAB")
        expect(shown(page, "state")).to_have_text("ERROR")
        assert shown(page, "pressure").inner_text() == "unknown"


@known("the page reads every number as a double")
def test_a_large_integer_is_shown_exactly(rig, page):
    hall, _ = device_halls.start(rig, LAB, **TINY)
    with trainline.Server(hall.cli.config, "lab", Lab):
        page.goto(viewers.console_url(hall) + "#devices/LAB")
        expect(shown(page, "state")).to_have_text("ON")
        assert shown(page, "serial").inner_text() == str(2**53 + 1)
