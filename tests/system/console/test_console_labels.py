"""Finding, reading and typing labels in the console, and the zone of its times."""

import re
from datetime import datetime, timedelta, timezone

from playwright.sync_api import expect

from console.test_console_page import page  # noqa: F401
from trainline_check.rig import viewers

# ruff: noqa: F811 (the fixture)

LABELS = {"sample": "lysozyme batch 12, 40 mg/ml", "proposal": "900123", "comment": "jet clogged"}
OPTIONS = [word for name, text in LABELS.items() for word in (f"--{name}", text)]


def test_runs_are_found_by_their_labels(rig, page):
    hall = rig.start(dark=False)
    for options in (OPTIONS, ["--sample", "Thaumatin", "--comment", "jet fine"], []):
        hall.record("--trains", 1, *options).wait()
    page.goto(viewers.console_url(hall) + "#ledger")
    found = page.locator("#runs a")
    for words, runs in {"": [3, 2, 1], "LYSO": [1], "jet": [2, 1], " jet  thau": [2]}.items():
        page.fill("#search", words)
        expect(found).to_have_text([f"Run {run}" for run in runs])
    page.fill("#search", "900123")
    page.reload()
    expect(found).to_have_text(["Run 1"])
    expect(page.locator("#summary h2")).to_have_text("Run 1")
    page.fill("#search", "lysozyme fine")
    expect(page.locator("#runs .note")).to_have_text("none matches")


def test_labels_are_readable_on_a_small_screen(rig, page):
    hall = rig.start(dark=False)
    hall.record("--trains", 1, *OPTIONS).wait()
    page.set_viewport_size({"width": 1024, "height": 768})
    page.goto(viewers.console_url(hall))

    def check_fields():
        for name, text in LABELS.items():
            field = page.locator(f"[name={name}]")
            expect(field).to_have_value(text)
            expect(field).to_be_in_viewport(ratio=1)
            assert field.evaluate("it => it.scrollWidth <= it.clientWidth"), name

    for name, text in LABELS.items():
        page.fill(f"[name={name}]", text)
    check_fields()
    page.click("nav >> text=Ledger")
    listed = page.locator("#runs td.wide")
    expect(listed).to_have_text(" · ".join(LABELS.values()))
    expect(listed).to_be_in_viewport(ratio=1)
    assert listed.bounding_box()["height"] < 30  # One line.
    check_fields()


def test_a_label_that_is_being_typed_survives_the_start_of_another_run(rig, page):
    hall = rig.start(dark=False)
    hall.record("--trains", 1).wait()
    for tab, panel in (("Ledger", "#runs"), ("Overview", "#run h2")):
        page.goto(viewers.console_url(hall) + f"#{tab.lower()}")
        expect(page.locator(panel)).to_contain_text("Run")
        page.click("[name=sample]")
        page.keyboard.type("lyso")
        other = hall.record("--trains", 1)
        other.wait()
        expect(page.locator(panel)).to_contain_text(f"Run {other.run}")
        page.keyboard.type("zyme\n")
        expect(page.locator("[name=sample]")).to_have_value("lysozyme")
    assert [run["sample"] for run in hall.cli("run", "list").lines()] == ["lysozyme", None, None]


def test_times_name_their_zone(rig, page):
    hall = rig.start(dark=False)
    hall.record("--trains", 1).wait()
    browser = page.context.new_cdp_session(page)
    browser.send("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
    began = hall.cli("run", "list").one()["first_trigger_at"]
    local = datetime.fromtimestamp(began, timezone(timedelta(hours=9)))
    page.goto(viewers.console_url(hall))
    expect(page.locator("nav time")).to_have_text(re.compile(r"^\d\d:\d\d:\d\d GMT\+9$"))
    expect(page.locator("#throughput .zone")).to_have_text("GMT+9")
    page.click("nav >> text=Ledger")
    expect(page.locator("#runs")).to_contain_text(f"{local:%T} GMT+9")
    expect(page.locator("#ledger")).to_contain_text(f"{local:%T.%f}"[:-3])
    expect(page.locator("#ledger")).to_contain_text("Triggered (GMT+9)")
    expect(page.locator("#safety")).to_contain_text(re.compile(r"Checked at \S+ GMT\+9"))
