"""The console shows what a run lacks, what has been destroyed, and what has happened to nodes."""

import re
import shutil
import time

import device_halls
from device_halls import trainline
from playwright.sync_api import expect
from sources.instrument import XGM, measured, trains_of

from console.test_console_page import page  # noqa: F401
from trainline_check.rig import faults, viewers

# ruff: noqa: F811 (the fixture)

SOURCE = f"""
[[sources]]
name = "{XGM}"
arrays = {{ "data.intensityTD" = {{ type = "float32", shape = [1000] }} }}
late_s = 1
"""


def record_with_source(hall, trains, sent):
    connection = trainline.connect(hall.cli.config)
    source = connection.source(XGM)
    run = connection.start_run(trains)
    for train in trains_of(run)[sent]:
        source.send(train, measured(XGM, train))
    source.flush()
    return run.wait()


def test_trains_that_lack_a_source_are_shown_for_good_also_if_its_program_is_connected(rig, page):
    hall = rig.start(rig.spec(extra_toml=SOURCE), dark=False)
    page.goto(viewers.console_url(hall))
    expect(page.locator("#run .note")).to_have_text("none yet")
    run = record_with_source(hall, 20, slice(12))
    expect(page.locator("#source-gaps")).to_have_text(f"8 trains lack {XGM}")
    expect(page.locator("#strip canvas")).to_have_attribute("data-cells", re.compile("C{12}S{8}"))
    note = page.locator("#alarms li", has_text=f"8 trains lack the source {XGM}")
    expect(note).to_contain_text(f"{run.first_train + 12} (")

    note.locator("a").click()
    expect(page.locator("#runs tr.chosen")).to_contain_text("8 trains lack")
    rows = page.locator("#ledger tbody tr")
    expect(rows).to_have_count(8)
    expect(rows.last).to_contain_text(re.compile(f"{run.first_train + 12}.*{XGM}"))
    page.uncheck("#losses")
    expect(page.locator("#ledger td.warn")).to_have_text(["lacks a source"] * 8)
    expect(page.locator("#ledger td.good")).to_have_count(12)

    # Here, since a hall that has just started waits 15 s for programs that it has not heard yet.
    page.click("nav >> text=Overview")
    with trainline.connect(hall.cli.config).source(XGM):
        hall.record()
        note = page.locator("#alarms li", has_text="Run 2")
        expect(note).to_contain_text(f"lack the source {XGM}", timeout=5000)


def test_a_run_whose_source_is_destroyed_is_called_damaged(rig, page):
    hall = rig.start(rig.spec(extra_toml=SOURCE), dark=False)
    record_with_source(hall, 4, slice(None))
    faults.kill(hall, *(storage := hall.spec.nodes("storage")))
    for node in storage:
        for folder in (hall.folders[node] / "runs").glob("r0001?*"):
            shutil.rmtree(folder)
    hall.revive(*storage)
    page.goto(viewers.console_url(hall))
    expect(page.locator("#damaged")).to_be_visible()
    page.locator("#alarms li.alarm-bad", has_text="damaged").locator("a").click()
    expect(page.locator("#runs b.bad")).to_have_text("damaged")
    expect(page.locator("#safety.bad")).to_contain_text(XGM)
    expect(page.locator("#ledger td.good")).to_have_count(0)


def test_a_wiped_run_is_red_everywhere_and_its_lost_ledger_is_not_stale(rig, page):
    hall = rig.start(dark=False)
    for _ in range(2):
        hall.record("--trains", 3).wait()
    faults.kill(hall, *(storage := hall.spec.nodes("storage")))
    for node in storage:
        for folder in (hall.folders[node] / "runs").iterdir():
            shutil.rmtree(folder)
    hall.revive(*storage)
    page.goto(viewers.console_url(hall))
    expect(page.locator("#damaged")).to_be_visible()
    page.locator("#alarms li.alarm-bad a", has_text="2 runs").click()
    expect(page.locator("#runs b.bad")).to_have_count(2)
    expect(page.locator("#no-ledger")).to_contain_text("ledger")
    expect(page.locator("#ledger.stale")).to_have_count(0)


def test_the_run_panel_tells_this_run_from_the_next(rig, page):
    hall = rig.start()
    page.goto(viewers.console_url(hall) + "#overview?sample=mine")
    page.check("[name=hits]")
    page.check("[name=spots]")
    expect(page.locator("[name=hits]")).not_to_be_checked()
    expect(page.locator("#hits .note")).to_contain_text("by lit pixels")
    hall.record("--sample", "theirs")
    expect(page.locator("#run-labels")).to_have_text("theirs")
    expect(page.locator("#run h3")).to_have_text("Next run")
    expect(page.locator("[name=sample]")).to_have_value("mine")


def test_runs_are_found_by_number_date_and_mode(rig, page):
    hall = rig.start()
    began = hall.record("--trains", 1).wait()["first_trigger_at"]
    page.goto(viewers.console_url(hall) + "#ledger")
    moment = time.strftime("%F %T", time.localtime(began))
    for words, runs in {"dark": [1], "2": [2], "damaged": [], f"{moment} offset": [2]}.items():
        page.fill("#search", words)
        expect(page.locator("#runs a")).to_have_text([f"Run {run}" for run in runs])


def test_alarms_name_the_nodes_and_a_restart_leaves_a_note(rig, page):
    hall = rig.start(dark=False)
    page.goto(viewers.console_url(hall))
    expect(page.locator("#bottleneck")).to_have_text("No bottleneck")
    faults.kill(hall, *(victims := ("control-2", "storage-1", "storage-2")))
    expect(page.locator("#alarms li.alarm-bad b")).to_have_text(", ".join(victims))
    expect(page.locator("#bottleneck")).to_contain_text("storage nodes out of service")
    hall.revive(*victims)
    note = page.locator("#alarms li", has_text="restarted at")
    expect(note.locator("b")).to_have_text(", ".join(victims))
    note.get_by_text("Dismiss").click()
    expect(note).to_have_count(0)

    faults.kill(hall, "frontend-1")
    hall.record()
    expect(page.locator("#alarms li", has_text="frontend-1 is silent").first).to_contain_text(
        "Hall"
    )
    expect(page.locator("[data-node=control-0].warn")).to_have_count(0)


def test_a_stopped_device_server_is_not_an_alarm_for_each_device(rig, page):
    hall, _ = device_halls.start(rig, '[[devices]]\nname = "M/{n}"\nclass = "motor"\ncount = 40\n')
    page.goto(viewers.console_url(hall))
    expect(page.locator("#alarms li")).to_have_text("None.")
    hall.cli("down", "device-server-0").ok()
    expect(page.locator("#alarms li")).to_have_text(
        [re.compile("down"), re.compile("out of reach")]
    )
