"""Open bugs of the console's pages. See the README's known issues."""

from contextlib import closing

import device_halls
from playwright.sync_api import expect
from test_console_page import page  # noqa: F401
from test_known_readers import known
from test_lasting_clients import start_when_ready, udp_hall

from trainline_check.rig import viewers
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)


@known("the overview does not say that a dark run is not used")
def test_a_rejected_dark_run_does_not_look_like_a_success(rig, page):
    hall = rig.start()
    hall.record("--dark", "--trains", 2).wait()
    page.goto(viewers.console_url(hall))
    expect(page.locator("#run .note")).to_contain_text("finished")
    assert "not used" in page.locator("main").inner_text()


@known("the strip tells trains apart by their IDs alone")
def test_the_strip_shows_no_old_run_as_recording_when_ids_go_back(rig):
    connection, sender = udp_hall(rig)
    run = start_when_ready(connection, trains=80).wait()
    sender.ids.update(dict.fromkeys(range(sender.train, sender.train + 50), run.first_train))
    wait_for("the jump", lambda: connection.train_id() < run.last_train)
    with closing(viewers.ConsoleSocket(f"http://127.0.0.1:{rig.base_port + 5}/")) as socket:
        trains = wait_for("the catalog", lambda: (it := socket.next("trains"))["in_contact"] and it)
    assert trains["strip"]["cells"][-1] == "."


@known("Enter in a label's field submits the form")
def test_enter_in_the_sample_field_starts_no_run(rig, page):
    page.goto(viewers.console_url(rig.start(dark=False)))
    page.fill("[name=sample]", "lysozyme")
    page.press("[name=sample]", "Enter")
    page.wait_for_timeout(500)
    assert "Start" not in page.locator("#run .outcome").inner_text()


@known("every camera's panel is called Image")
def test_a_pinned_cameras_image_has_its_name(rig, page):
    hall, devices = device_halls.start(rig, '[[devices]]\nname = "CAM"\nclass = "camera"\n')
    devices["CAM"].snap().wait()
    page.goto(viewers.console_url(hall) + "#devices?pin=CAM")
    assert "CAM" in page.locator("#pinned section:has(canvas) h2").inner_text()
