"""What the console's page says of runs, and what it shows of the detector."""

import json
import re

import pytest
from playwright.sync_api import expect

from console.test_console_page import page  # noqa: F401
from trainline_check.rig import faults, viewers

# ruff: noqa: F811 (the fixture)

READOUT = re.compile(r"^module (\d+), row (\d+), column (\d+): ([\d.]+)$")


def posts(page, path):
    sent = []
    page.on("request", lambda it: sent.append(it) if it.url.endswith(f"api/{path}") else None)
    return sent


def test_a_double_click_is_one_action_and_a_dark_run_is_taken_once(rig, page):
    hall = rig.start(dark=False)
    page.goto(viewers.console_url(hall))
    starts, stops, tunings = (posts(page, path) for path in ("run/start", "run/stop", "tune"))
    page.fill("[name=trains]", "1,5")
    page.click("#start")
    page.fill("[name=trains]", "5")
    page.fill("[name=sample]", "Ø & ?#")
    page.select_option("[name=mode]", "dark")
    page.reload()
    expect(page.locator("[name=sample]")).to_have_value("Ø & ?#")
    page.dblclick("#start", delay=100)
    expect(page.locator("#run .note")).to_have_text("dark · finished")
    expect(page.locator("#run .outcome")).to_contain_text("Start · Run 1 started.")
    assert hall.cli("run", "wait", 1).one()["complete"] == 5

    page.fill("[name=trains]", "")
    page.fill("[name=pulses]", "100-108/4")
    page.fill("[name=cells]", "2, 0-1")
    page.click("#start")
    expect(page.locator("#run .note")).to_contain_text("offset, 3 pulses · recording")
    expect(page.locator("#image")).to_contain_text("pulse 10")
    assert hall.cli("run", "list").lines()[-1]["cells"] == "2,0,1"
    page.dblclick("#stop")
    expect(page.locator("#stop")).to_have_text("Confirm")

    page.fill("[name=hit_percent]", "1,500")
    page.click("#tune")
    expect(page.locator("#results .outcome")).to_contain_text("is no clear number")
    page.fill("[name=hit_percent]", "1,5")
    page.dblclick("#tune", delay=100)
    expect(page.locator("#results .outcome")).to_contain_text("hit 1.5%")
    assert hall.cli("tune").one()["hit_percent"] == 1.5
    assert (len(starts), len(stops), len(tunings)) == (2, 0, 1)


def test_missing_files_and_deleted_and_unknown_runs_are_called_so(rig, page):
    hall = rig.start(dark=False)
    for _ in range(2):
        hall.record("--trains", 5).wait()
    url = viewers.console_url(hall)
    page.goto(url + "#ledger/1")
    expect(page.locator("#safety")).to_contain_text("All 5 saved trains are on disk")
    expect(page.locator("#ledger td.good")).to_have_count(5)
    expect(page.locator("#summary")).to_contain_text("trainline fetch 1 FOLDER")
    expect(page.locator("#summary pre")).to_have_text(re.compile("5 complete, 0 partial"))
    for file in hall.stored_files(1):
        file.unlink()
    page.click("text=Check again")
    expect(page.locator("#safety")).to_contain_text("5 of 5 saved trains cannot be read")
    expect(page.locator("main .good")).to_have_count(0)
    assert json.loads(hall.cli("verify", 1).out)["unreadable_trains"] == 5

    page.click("#runs >> text=Run 2")
    expect(page.locator("#ledger h2")).to_have_text("Ledger of run 2")
    hall.cli("run", "delete", 2, "--yes").ok()
    expect(page.locator("#no-run")).to_contain_text("run 2 has been deleted")
    page.goto(url + "#ledger/7")
    expect(page.locator("#no-run")).to_contain_text("there is no run 7")
    expect(page.locator("#ledger")).to_have_count(0)
    page.click("nav >> text=Overview")
    expect(page.locator("#run header")).to_have_text("Run 2deleted")


def cut_figures(page):
    return page.locator(".figure > *, #runs .scroll, body").evaluate_all(
        "all => all.filter(it => it.scrollWidth > it.clientWidth).map(it => it.textContent)"
    )


def test_losses_leave_a_note_that_outlasts_their_cause(rig, page):
    hall = rig.start(rig.spec(rate_hz=20), dark=False)
    page.set_viewport_size({"width": 1280, "height": 620})
    page.goto(viewers.console_url(hall))
    expect(page.locator("nav")).to_contain_text("No alarms")
    hall.record("--sample", "lysozyme")
    faults.kill(hall, "frontend-1")
    expect(page.locator("#bottleneck")).to_contain_text("No data from 1 of")
    expect(page.locator("#alarms")).to_contain_text("Run 1")

    page.click("#alarms a")
    expect(page.locator("#losses")).to_be_checked()
    expect(page.locator("#ledger tbody tr").nth(30)).to_contain_text("lacks module 1")
    rows = page.locator("#ledger .scroll")
    rows.evaluate("it => it.scrollTop = 100")
    expect(page.locator("#ledger .note")).to_have_text("held while you scroll")
    partial = page.locator("#runs td.warn")
    for _ in range(2):
        expect(partial).not_to_have_text(partial.text_content())
    assert rows.evaluate("it => it.scrollTop") >= 100
    assert cut_figures(page) == []

    page.go_back()
    frontends = hall.spec.nodes("frontend")
    faults.kill(hall, *(set(frontends) - {"frontend-1"}))
    expect(page.locator("#bottleneck")).to_have_text("No data: no front-end is up")
    hall.revive(*frontends)
    hall.cli("run", "stop").ok()
    hall.cli("run", "wait", 1)
    page.reload()
    note = (
        r"Run 1 \d+ partial and \d+ lost trains · data missing from front"
        r".* \d+ \(\d\d:\d\d:\d\d \S+\)"
    )
    expect(page.locator("#alarms li")).to_have_text([re.compile(note), re.compile("restarted")])
    expect(page.locator("#alarms li").first).to_be_in_viewport(ratio=0.5)
    assert cut_figures(page) == []
    for left in (1, 0):
        page.click("text=Dismiss")
        expect(page.get_by_text("Dismiss")).to_have_count(left)
    expect(page.locator("nav")).to_contain_text("No alarms")


GEOMETRY = """
[geometry]
distance_mm = 100
wavelength_angstrom = 1
chips = "agipd"
modules = [{x = 10, y = 530}, {x = -2, y = 0, rotation_deg = 90, flip_rows = true}]
"""


@pytest.mark.parametrize(
    ("modules", "geometry"), [(16, ""), (2, GEOMETRY)], ids=["plain", "placed"]
)
def test_a_held_frame_gives_each_pixels_place_and_value(rig, page, modules, geometry):
    spec = rig.spec(modules=modules, frames=1, rows=512, cols=64, rate_hz=2, extra_toml=geometry)
    hall = rig.start(spec, dark=False)
    page.goto(viewers.console_url(hall))
    first = hall.record().first
    canvas, readout = page.locator("#image canvas"), page.locator("#image .readout")
    page.wait_for_function(f"() => document.querySelector('#image canvas').dataset.train > {first}")
    expect(readout).to_contain_text("binned 2")
    page.click("#image .hold")
    expect(readout).not_to_contain_text("binned")
    train = int(canvas.get_attribute("data-train"))

    def point_at(x, y):
        page.mouse.move(x, y)
        page.evaluate("() => new Promise(requestAnimationFrame)")
        if not (found := READOUT.match(readout.text_content())):
            return None
        module, row, col = map(int, found.groups()[:3])
        assert float(found[4]) == hall.truth.frames(module, [train], False)[0][0][row, col]
        return module, row, col

    box = canvas.bounding_box()
    side = min(box["width"], box["height"]) / 20
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    places = [(x + i * side, y + j * side) for i in (-9, -4, 4) for j in (-4, -2, 2, 4, 9)]
    pixels = {place: pixel for place in places if (pixel := point_at(*place))}
    assert len({module for module, _, _ in pixels.values()}) >= min(modules, 8)

    (x, y), (_, row, col) = pixels.popitem()
    page.mouse.move(x, y)
    for _ in range(20):
        page.mouse.wheel(0, -100)
    here, next_to_it = point_at(x, y), point_at(x + 64, y)
    assert abs(here[1] - row) + abs(here[2] - col) <= 1
    assert abs(here[1] - next_to_it[1]) + abs(here[2] - next_to_it[2]) == 1
    page.click("text=Go live")
    expect(canvas).not_to_have_attribute("data-train", str(train))


def test_the_hit_rate_is_a_line_at_half_a_hertz(rig, page):
    hall = rig.start(rig.spec(rate_hz=0.5), dark=False)
    hall.take_dark(2)
    page.goto(viewers.console_url(hall))
    page.wait_for_function(
        """() => {
          const canvas = document.querySelector("#hits canvas");
          if (!canvas?.width) return false;
          const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
          return new Uint32Array(data.buffer).filter((it) => it === 0xffa8b63f).length > 10;
        }"""
    )
