"""More open bugs of the console's pages. See the README's known issues."""

from playwright.sync_api import expect
from test_console_api import ask
from test_console_page import page  # noqa: F401
from test_known_gaps_catalog import record, tiny
from test_known_gaps_clients import start
from test_known_requests import known

from trainline_check.rig import viewers
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)


def open_a_long_ledger(rig, page):
    hall = rig.start(tiny(rig, frames=1, rate_hz=200, trains_per_file=256), dark=False)
    (run := hall.record("--trains", 450)).wait()
    page.goto(viewers.console_url(hall) + "#ledger")
    expect(page.locator("#ledger td").first).to_have_text(str(run.last))
    return hall, run


@known("the page goes on to the newest run, but keeps the older one's train ID")
def test_a_new_run_does_not_empty_the_ledger_after_older(rig, page):
    hall, _ = open_a_long_ledger(rig, page)
    page.click("#older")
    record(hall)
    expect(page.locator("#runs")).to_contain_text("Run 2")
    assert page.locator("#ledger td").first.inner_text() != "No such trains."


@known("each click of a double click acts")
def test_a_double_click_on_older_turns_one_page(rig, page):
    _, run = open_a_long_ledger(rig, page)
    page.dblclick("#older", delay=150)
    assert page.url.endswith(f"before={run.last - 199}")


@known("earlier addresses in the browser's history still have the dark mode")
def test_back_does_not_bring_the_dark_mode_back(rig, page):
    page.goto(viewers.console_url(rig.start(tiny(rig), dark=False)) + "#overview?mode=dark")
    page.click("nav >> text=Ledger")
    page.click("nav >> text=Overview")
    page.click("#start")
    expect(page.locator("[name=mode]")).to_have_value("")
    page.go_back()
    page.go_back()
    assert page.input_value("[name=mode]") != "dark"


@known("a search matches parts of words")
def test_a_search_for_locked_devices_finds_no_interlocked_valve(rig):
    hall, devices = start(rig, '[[devices]]\nname = "V"\nclass = "valve"\n')
    devices["V"].simulateInterlock(True)
    url = viewers.console_url(hall) + "api/devices?words="
    wait_for("the interlock", lambda: ask(url + "interlocked")[1]["found"], 20)
    assert not ask(url + "locked")[1]["found"]
