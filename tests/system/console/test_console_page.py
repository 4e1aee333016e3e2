"""The console in headless Chromium."""

import json
import re
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import device_halls
import pytest
from device_halls import BUILD, MOTOR
from halls import need_privileges
from playwright.sync_api import expect
from science import RADIAL

from trainline_check.rig import faults, viewers
from trainline_check.rig.disks import small_disk

MARKUP = "<img src=x onerror=alert(1)>&amp;\"'</td><script>alert(2)</script> é%41#?+"
STALE = re.compile(r"\bstale\b")

expect.set_options(timeout=30_000)


@pytest.fixture
def page(rig):
    """It fails the test if a script throws or opens a dialog, or if anything comes from outside."""
    mishaps = []

    def on_request(request):
        if not request.url.startswith("http://127.0.0.1:"):
            mishaps.append(request.url)

    with viewers.browser_page() as page:
        page.on("pageerror", mishaps.append)
        page.on("dialog", lambda dialog: (mishaps.append(dialog.message), dialog.dismiss()))
        page.on("request", on_request)
        yield page
    assert mishaps == []


def colours(page, selector):
    return page.locator(selector).evaluate(
        """(canvas) => new Set(new Uint32Array(
            canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer
        )).size"""
    )


def test_an_operator_takes_a_dark_run_and_a_run_and_finds_its_losses(rig, page):
    spec = rig.spec(synthetic=True, rows=128, cols=64, frames=8, extra_toml=RADIAL)
    hall = rig.start(spec, dark=False)
    hall.cli("tune", "--region", "inner=0,0:32,0:32").ok()
    page.goto(viewers.console_url(hall))
    expect(page.locator("#image")).to_contain_text("raw ADU")
    expect(page.locator(".tile[data-state=up]")).to_have_count(len(hall.spec.nodes()))

    page.fill("[name=trains]", "10")
    page.select_option("[name=mode]", "dark")
    page.click("#start")
    expect(page.locator("#run .note")).to_have_text("dark · finished")
    hall.cli("run", "wait", 1).ok()
    page.fill("[name=trains]", "")
    page.select_option("[name=mode]", "offset")
    page.click("#start")
    expect(page.locator(".badge.recording")).to_have_text("Run 2 recording")
    expect(page.locator("#image")).to_contain_text("photons per pixel")
    expect(page.locator("#hits .note")).to_contain_text("%")
    expect(page.locator("#throughput .note")).to_contain_text(re.compile(r"read out [\d.]+ MB/s"))
    expect(page.locator("#bottleneck")).to_have_text("No bottleneck")
    assert colours(page, "#image canvas") > 20
    expect(page.locator("#results .figure").last).to_have_text(re.compile(r"^[\d.,]+inner$"))
    expect(page.locator("#results .key")).to_have_text("radial")
    expect(page.locator("#results canvas")).to_be_visible()

    page.fill("[name=hit_percent]", "2.5")
    page.click("#tune")
    expect(page.locator("[name=hit_percent]")).to_have_attribute("placeholder", "2.5")
    assert hall.cli("tune").one()["hit_percent"] == 2.5

    faults.kill(hall, "frontend-1")
    expect(page.locator("[data-node=frontend-1]")).to_have_attribute("data-state", "down")
    expect(page.locator("#alarms")).to_contain_text("frontend-1 down")
    expect(page.locator("#strip canvas")).to_have_attribute("data-cells", re.compile("C+P+"))
    page.click("#stop")
    assert hall.cli("run", "list").lines()[-1]["last_train"] is None
    page.click("#stop")
    expect(page.locator("#run .outcome")).to_contain_text("Run 2 stopped.")

    totals = hall.cli("run", "wait", 2).one()
    page.click("text=Ledger")
    page.check("#losses")
    rows = page.locator("#ledger tbody tr")
    expect(rows).to_have_count(min(200, totals["partial"] + totals["lost"]))
    expect(rows.first).to_contain_text("lacks module 1")


def test_12000_devices_and_markup_in_names_and_values(rig, page):
    tables = f"""{device_halls.counters(12_000, 2_400)}{device_halls.TABLES}
[[devices]]
name = {json.dumps(MARKUP)}
class = "awkward"
plugin = "{BUILD}/tests/device_plugins/libawkward.so"
"""
    hall, _ = device_halls.start(rig, tables)
    total = len(hall.cli("devices").lines())
    page.goto(viewers.console_url(hall) + "#devices")
    expect(page.locator("#devices .note")).to_have_text(f"the first 100 of {total:,}")
    page.fill("#search", "load/1*99 counter on")
    matching = [n for n in range(12_000) if re.match("1.*99", str(n))]
    expect(page.locator("#devices .note")).to_have_text(str(len(matching)))
    page.fill("#search", "load/11999")
    expect(page.locator("#devices tbody tr")).to_have_text([re.compile("LOAD/11999counterON")])

    page.fill("#search", "<IMG")
    page.get_by_role("link", name=MARKUP).click()
    expect(page.locator("#device h2")).to_have_text(MARKUP)
    page.fill("[data-property=label] input", MARKUP)
    page.keyboard.press("Enter")
    expect(page.locator("[data-property=label] .value")).to_have_text(MARKUP)
    assert hall.cli("get", MARKUP, "label").one()["value"] == MARKUP
    expect(page.locator("#log")).to_contain_text("<script>alert(2)</script>")
    page.fill("[data-property=level] input", MARKUP)
    page.keyboard.press("Enter")
    expect(page.locator("#device .outcome")).to_contain_text("Not applied")
    page.click("[data-command=throw] button")
    expect(page.locator("[data-property=state] .value")).to_have_text("ERROR")
    expect(page.locator("body img, body script")).to_have_count(0)

    page.click("text=1 alarm")
    expect(page.locator("#alarms li")).to_contain_text([f"{MARKUP} ERROR"])
    expect(page.locator("body img, body script")).to_have_count(0)
    page.click("#alarms a")
    page.click("[data-command=reset] button")
    expect(page.locator("nav")).to_contain_text("No alarms")


def test_a_motor_moves_has_a_trend_and_looks_stale_when_its_server_is(rig, page):
    hall, _ = device_halls.start(rig)
    url = viewers.console_url(hall)
    page.goto(f"{url}#devices/{MOTOR}")
    page.fill("[data-property=targetPosition] input", " 2.5 ")
    page.keyboard.press("Enter")
    expect(page.locator("[data-property=actualPosition] .value")).to_have_text("2.5")
    with page.expect_response(
        lambda it: "device/trend" in it.url and it.ok and 2.5 in it.json()["values"]
    ) as trend:
        page.click("text=10 min")
    assert trend.value.json()["values"][0] == 0

    with faults.paused(hall, "device-server-0"):
        expect(page.locator("#device")).to_have_class(STALE)
        expect(page.locator("#devices tr.chosen")).to_contain_text("stale")
    expect(page.locator("#device")).not_to_have_class(STALE)
    expect(page.locator("#devices tr.chosen")).to_contain_text("ON")


def test_stale_data_looks_stale_and_the_page_recovers_by_itself(rig, page):
    hall = rig.start()
    page.goto(viewers.console_url(hall))
    expect(page.locator("#hits .note")).to_contain_text("%")
    expect(page.locator(".panel.stale")).to_have_count(0)

    with faults.paused(hall, *hall.spec.nodes("builder")):
        expect(page.locator("#image .stale-mark")).to_contain_text("s old")
        expect(page.locator("#results")).to_have_class(STALE)
        expect(page.locator("#bottleneck")).to_contain_text("no builder answers")
        expect(page.locator("#pipeline")).not_to_have_class(STALE)
    expect(page.locator(".panel.stale")).to_have_count(0)

    faults.kill(hall, "control-0")
    expect(page.locator("#cut-off")).to_contain_text("Try control-1")
    expect(page.locator(".panel:not(.stale)")).to_have_count(0)
    hall.revive("control-0")
    expect(page.locator(".panel.stale, #cut-off")).to_have_count(0)


def test_another_page_in_the_same_browser_starts_no_run(rig, page):
    hall = rig.start(dark=False)
    (empty := rig.folder / "other-site").mkdir()
    handler = partial(SimpleHTTPRequestHandler, directory=empty)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as other:
        Thread(target=other.serve_forever, daemon=True).start()
        page.goto(f"http://127.0.0.1:{other.server_port}/")
        other.shutdown()
    attempts = page.evaluate(
        """async (url) => (await Promise.allSettled([
          fetch(url + "api/run/start", { method: "POST", mode: "no-cors", body: "{}" }),
          fetch(url + "api/run/start", {
            method: "POST", headers: { "Content-Type": "application/json" }, body: "{}" }),
          new Promise((onopen, onerror) => Object.assign(
            new WebSocket(url.replace("http", "ws") + "api/live"), { onopen, onerror })),
        ])).map(({ status }) => status)""",
        viewers.console_url(hall),
    )
    assert attempts == ["rejected"] * 3
    assert hall.cli("run", "list").lines() == []


def test_the_page_gives_the_recording_time_left_and_why_a_run_ended(rig, page):
    need_privileges()
    spec = rig.spec(noise=True, storage=3)
    for node in spec.nodes("storage"):
        rig.stack.enter_context(small_disk(rig.folder / "hall/data" / node, 20_000_000))
    hall = rig.start(spec, dark=False)
    page.goto(viewers.console_url(hall))
    expect(page.locator("#room")).to_contain_text(re.compile(r"about \d+ s of recording"))
    hall.record()
    expect(page.locator("#alarms")).to_contain_text("full")
    expect(page.locator("#run .note")).to_contain_text("finished, ended by full disks")


def test_spots_are_ringed_and_tuned(rig, page):
    spec = rig.spec(synthetic=True, rows=128, cols=64, detector_keys={"scene": "crystals"})
    hall = rig.start(spec)
    page.goto(viewers.console_url(hall))
    page.check("[name=spots]")
    page.click("#start")
    expect(page.locator("#run .note")).to_contain_text("offset, spots")
    page.wait_for_function("() => document.querySelector('#image canvas').dataset.spots >= 16")
    page.fill("[name=min_spots]", "9")
    page.click("#tune")
    expect(page.locator("[name=min_spots]")).to_have_attribute("placeholder", "9")
    assert hall.cli("tune").one()["min_spots"] == 9
