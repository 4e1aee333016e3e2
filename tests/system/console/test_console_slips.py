"""The console's pages under slips of the hand, and behind a link with 250 ms of delay each way."""

import time
from contextlib import closing
from urllib.parse import urlsplit

import device_halls
from live.test_lasting_clients import start_when_ready, udp_hall
from playwright.sync_api import expect
from slow_link import slow_link

from console.test_console_api import ask
from console.test_console_page import STALE, page  # noqa: F401
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)

MOTORS = '[[devices]]\nname = "M{n}"\nclass = "motor"\ncount = 3\n'
CAMERA = '[[devices]]\nname = "CAM"\nclass = "camera"\nrows = 16\ncols = 600\n'
TARGET = "[data-property=targetPosition] input"


def slow_url(rig, hall):
    port = slow_link(rig, ("127.0.0.1", urlsplit(viewers.console_url(hall)).port))
    return f"http://127.0.0.1:{port}/"


def start(rig, dark=False, **changes):
    return rig.start(rig.spec(**{"modules": 1, "builders": 1, "storage": 2} | changes), dark=dark)


def test_a_rejected_dark_run_does_not_look_like_a_success(rig, page):
    hall = start(rig, dark=True)
    page.goto(slow_url(rig, hall))
    hall.record("--dark", "--trains", 2).wait()
    expect(page.locator("#run")).to_contain_text("Dark run 2 is stored but not used")


def test_the_strip_keeps_a_run_in_the_past_when_ids_go_back(rig):
    connection, sender = udp_hall(rig)
    run = start_when_ready(connection, trains=80).wait()
    sender.ids.update(dict.fromkeys(range(sender.train, sender.train + 600), run.first_train))
    wait_for("the jump", lambda: connection.train_id() < run.last_train)
    with closing(viewers.ConsoleSocket(f"http://127.0.0.1:{rig.base_port + 5}/")) as console:
        trains = wait_for("a catalog", lambda: (it := console.next("trains"))["in_contact"] and it)
    assert trains["strip"]["cells"][-1] == "."
    assert len(trains["strip"]["cells"].replace(".", "")) >= 80


def test_no_bottleneck_is_no_good_news_while_storage_is_missing(rig, page):
    page.goto(viewers.console_url(hall := start(rig)))
    expect(page.locator("#bottleneck")).to_have_text("No bottleneck")
    faults.kill(hall, "storage-0")
    expect(page.locator(".tile[data-state=down]")).to_have_count(1)
    expect(page.locator("#bottleneck.good")).to_have_count(0)


def test_enter_in_the_sample_field_starts_no_run(rig, page):
    page.goto(slow_url(rig, hall := start(rig)))
    page.fill("[name=sample]", "lyso")
    page.press("[name=sample]", "Enter")
    assert "Start" not in page.locator("#run .outcome").inner_text()
    page.fill("[name=sample]", "lysozyme")
    page.click("#start")
    expect(page.locator("#run .outcome")).to_contain_text("Run 1 started.")
    assert hall.cli("run", "list").one()["sample"] == "lysozyme"


def test_back_does_not_bring_the_dark_mode_back(rig, page):
    page.goto(viewers.console_url(start(rig)) + "#overview?mode=dark")
    page.click("nav >> text=Ledger")
    page.click("nav >> text=Overview")
    expect(page.locator("[name=mode]")).to_have_value("dark")
    page.click("#start")
    expect(page.locator("[name=mode]")).to_have_value("")
    page.go_back()
    expect(page.locator("#runs")).to_be_visible()
    page.go_back()
    assert page.input_value("[name=mode]") == ""
    page.select_option("[name=mode]", "dark")
    page.reload()
    expect(page.locator("[name=mode]")).to_have_value("dark")


def test_older_turns_one_page_and_stays_with_its_run(rig, page):
    hall = start(rig, frames=1, rate_hz=200, trains_per_file=256)
    (run := hall.record("--trains", 450)).wait()
    page.goto(viewers.console_url(hall) + "#ledger")
    top = page.locator("#ledger td").first
    expect(top).to_have_text(str(run.last))
    page.dblclick("#older", delay=300)
    assert page.url.endswith(f"before={run.last - 199}")
    hall.record_when_ready("--trains", 5).wait()
    expect(page.locator("#runs")).to_contain_text("Run 2")
    expect(top).to_have_text(str(run.last - 200))


def test_a_moves_outcome_outlasts_a_typing_error_and_the_choice_of_another_device(rig, page):
    hall, devices = device_halls.start(rig, MOTORS)
    devices["M0"].speed = 0.1
    page.goto(slow_url(rig, hall) + "#devices/M0")
    outcome = page.locator("#device .outcome")
    for text, answer in (("50", "underway"), ("5o", "Not applied")):
        page.fill(TARGET, text)
        page.press(TARGET, "Enter")
        expect(outcome).to_contain_text(answer)
    assert "set targetPosition 50" in outcome.inner_text()
    page.click("#devices a >> text=M1")
    devices["M0"].stop()
    expect(page.locator("main")).to_contain_text("M0: set targetPosition 50 · Interrupted")


def test_a_double_click_on_unpin_and_a_held_enter_act_once(rig, page):
    hall, _ = device_halls.start(rig, MOTORS)
    page.goto(viewers.console_url(hall) + "#devices/M0?pin=M1&pin=M2")
    expect(page.locator(TARGET)).to_have_count(3)
    page.locator("#pinned .pin").first.dblclick(delay=150)
    assert page.locator("#pinned .pin").count() == 1

    page.evaluate("window.submitted = 0; addEventListener('submit', () => ++submitted)")
    page.fill(f"#device {TARGET}", "1")
    for _ in range(3):
        page.keyboard.down("Enter")
    assert page.evaluate("submitted") == 1


def test_reads_of_a_dead_servers_devices_do_not_wait(rig):
    hall, _ = device_halls.start(rig, MOTORS)
    api = viewers.console_url(hall) + "api/"
    faults.kill(hall, *device_halls.SERVERS)
    wait_for("stale devices", lambda: ask(api + "devices?words=stale")[1].get("found") == 3)
    began = time.monotonic()
    for read in ["values", "schema", "image"] * 5:
        assert ask(f"{api}device/{read}?device=M0")[1]["outcome"] == "refused"
    assert time.monotonic() - began < 15


def test_a_long_trend_has_a_gap_where_the_page_saw_an_outage(rig, page):
    hall, _ = device_halls.start(rig, MOTORS)
    page.goto(viewers.console_url(hall) + "#devices")
    page.evaluate(
        """() => { window.uPlot = new Proxy(uPlot, {
            construct: (plain, given) => (window.plot = new plain(...given)) }); }"""
    )
    with page.expect_response("**/api/device/trend*"):
        page.evaluate("location.hash = '#devices/M0?span=12+h&trend=speed'")
    drawn = "window.plot?.data[1].map((value) => (value == null ? ' ' : 'x')).join('')"
    page.wait_for_function(f"() => /x/.test({drawn})")
    faults.kill(hall, *device_halls.SERVERS)
    expect(page.locator("#device")).to_have_class(STALE)
    hall.revive(*device_halls.SERVERS)
    page.wait_for_function(f"() => /x +x/.test({drawn})")


def test_hold_keeps_the_cameras_image_that_was_clicked(rig, page):
    hall, devices = device_halls.start(rig, CAMERA)
    devices["CAM"].snap().wait()

    def take_another_first(route):
        devices["CAM"].snap().wait()
        route.continue_()

    page.route("**/api/device/image?*whole*", take_another_first)
    page.goto(slow_url(rig, hall) + "#devices?pin=CAM")
    panel = page.locator("#pinned section:has(canvas)")
    expect(panel.locator(".readout")).to_contain_text("binned")
    number = panel.locator(".note").inner_text().split("·")[0]
    panel.locator(".hold").click()
    expect(panel.locator(".readout")).not_to_contain_text("binned")
    assert panel.locator(".note").inner_text().startswith("HELD " + number)
    assert "CAM" in panel.locator("h2").inner_text()
    panel.locator(".hold").dblclick(delay=150)
    assert panel.locator(".hold").inner_text() == "Hold"


def test_hold_keeps_the_detectors_frame_that_was_clicked(rig, page):
    hall = start(rig, synthetic=True, frames=1, rows=1024, cols=16)
    api = viewers.console_url(hall)

    def let_other_frames_come_first(route):
        with closing(viewers.ConsoleSocket(api)) as console:
            for _ in range(25):
                console.next("image")
        route.continue_()

    page.route("**/api/frame?*", let_other_frames_come_first)
    page.goto(slow_url(rig, hall))
    expect(page.locator("#image .readout")).to_contain_text("binned")
    with page.expect_response("**/api/frame?*", timeout=90_000) as asked:
        page.click("#image .hold", timeout=90_000)
    asked.value.body()
    page.wait_for_timeout(500)  # For a wrong frame to be drawn.
    assert asked.value.url.endswith("=" + page.get_attribute("#image canvas", "data-train"))


def test_a_search_for_locked_devices_finds_no_interlocked_valve(rig):
    hall, devices = device_halls.start(rig, '[[devices]]\nname = "V"\nclass = "valve"\n')
    devices["V"].simulateInterlock(True)
    url = viewers.console_url(hall) + "api/devices?words="
    wait_for("the interlock", lambda: ask(url + "interlocked")[1].get("found"))
    assert not ask(url + "locked")[1]["found"]


def test_a_request_with_an_unknown_key_is_not_obeyed(rig):
    hall, devices = device_halls.start(rig, MOTORS)
    for path, body in (
        ("device/set", {"device": "M0", "property": "targetPosition", "value": "1", "lock": "a"}),
        ("device/call", {"device": "M0", "command": "stop", "args": []}),
        ("run/stop", {"number": 1}),
    ):
        assert "no option" in ask(f"{viewers.console_url(hall)}api/{path}", body)[1]["cause"]
    assert devices["M0"].targetPosition == 0


def test_a_moves_line_outlasts_any_number_of_other_commands(rig, page):
    hall, devices = device_halls.start(rig, MOTORS)
    devices["M0"].speed = 0.1
    page.goto(viewers.console_url(hall) + "#devices/M0")
    outcome = page.locator("#device .outcome")
    page.fill(TARGET, "50")
    page.press(TARGET, "Enter")
    expect(outcome).to_contain_text("underway")
    # Each of these is refused, so none takes the place of the move.
    page.route("**/api/device/call", lambda it: it.fulfill(status=409, json={"cause": "no"}))
    page.route("**/api/device/set", lambda it: it.fulfill(status=409, json={"cause": "no"}))
    page.fill("[data-property=speed] input", "1")
    page.fill(TARGET, "5o")
    for button in page.locator("#device form button").all():
        button.click()
    expect(outcome).to_contain_text("stop · Not applied")
    devices["M0"].stop()
    expect(outcome).to_contain_text("set targetPosition 50 · Interrupted")


def test_the_list_of_devices_stays_readable_beside_messages_and_a_pinned_device(rig, page):
    name = "HLS_SAMPLE_STAGE/MOTOR/"
    hall, _ = device_halls.start(rig, MOTORS.replace("M{", name + "{").replace("3", "15"))
    page.set_viewport_size({"width": 1100, "height": 700})
    page.goto(viewers.console_url(hall) + f"#devices?pin={name}14")
    links = page.locator("#devices td a")
    expect(links).to_have_count(15)
    for link in links.all():
        # A name may wrap, but its number stays with the word before it.
        assert link.evaluate("""(link) => {
            const text = link.lastChild.firstChild ?? link.lastChild, range = new Range();
            range.setStart(text, text.length - link.textContent.match(/MOTOR.*/)[0].length);
            range.setEnd(text, text.length);
            return range.getClientRects().length == 1;
        }""")
    for number in range(14):
        page.evaluate(f"location.hash = '#devices/{name}{number}?pin={name}14'")
        expect(page.locator("#device h2")).to_have_text(f"{name}{number}")
        page.fill(f"#device {TARGET}", "wrong")
        page.press(f"#device {TARGET}", "Enter")
        expect(page.locator("#device .outcome")).to_contain_text("Not applied")
    expect(page.locator("#other-outcomes p")).to_have_count(13)
    assert page.locator("#devices .scroll").bounding_box()["height"] > 200
