"""The console acts once, on what the user saw, and claims only what it has checked."""

from contextlib import suppress

import device_halls
from archive.test_export import await_archived, await_freed, with_archive
from device_halls import trainline
from playwright.sync_api import expect

from console.test_console_api import ask
from console.test_console_page import page  # noqa: F401
from trainline_check.rig import faults, viewers
from trainline_check.rig.archive import unmounted
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)

MOTOR = '[[devices]]\nname = "X"\nclass = "motor"\n'
LAB = '[[devices]]\nname = "LAB"\nclass = "Lab"\nserver = "lab"\n'


def test_a_command_that_the_browser_sends_twice_is_applied_once(rig, page):
    hall, devices = device_halls.start(rig, MOTOR)

    def lose_the_first_answer(route):
        ask(route.request.url, route.request.post_data_buffer)
        route.continue_()

    page.route("**/api/device/set", lose_the_first_answer)
    page.route("**/api/run/start", lose_the_first_answer)
    page.goto(viewers.console_url(hall) + "#devices/X")
    page.fill("[data-property=targetPosition] input", "1")
    page.click("[data-property=targetPosition] form button")
    expect(page.locator("#device .outcome")).to_contain_text("Finished")
    assert len({(it.time, it.command) for it in devices["X"].commands()}) == 1

    page.click("nav >> text=Overview")
    page.click("#start")
    expect(page.locator("#run .outcome")).to_contain_text("Run 1 started.")


def test_a_console_that_has_restarted_does_not_take_a_repeat_for_new(rig):
    hall = rig.start(dark=False)
    url = viewers.console_url(hall) + "api/"
    given_at = ask(url + "clock")[1]["seconds"]
    faults.kill(hall, "control-0")
    hall.revive("control-0")

    def repeat():
        with suppress(OSError):
            return ask(url + "run/start", {"given_at": given_at, "request_id": "a"})

    assert wait_for("the console", repeat)[1]["outcome"] == "unknown"


def test_freed_trains_are_looked_for_and_not_called_protected(rig, page):
    hall, archive = with_archive(rig, disk_bytes=40_000_000)
    run = hall.record()
    await_freed(hall, run, 16)
    trainline.connect(hall.cli.config).stop_run()
    run.wait()
    await_archived(hall, run)
    page.goto(viewers.console_url(hall) + f"#ledger/{run.run}")
    expect(page.locator("#safety")).to_contain_text("no copy of them outside the archive")
    expect(page.locator("#safety.good")).to_have_count(0)
    with unmounted(archive):
        page.click("text=Check again")
        expect(page.locator("#safety.bad")).to_contain_text("cannot be read")
        expect(page.locator("main .good")).to_have_count(0)


def test_the_ledger_page_looks_again_when_storage_nodes_go(rig, page):
    hall = rig.start(dark=False)
    hall.record("--trains", 2).wait()
    page.goto(viewers.console_url(hall) + "#ledger/1")
    expect(page.locator("#safety.good")).to_contain_text("Checked at")
    with page.expect_request("**/api/run/safety*", timeout=40_000):
        faults.kill(hall, "storage-0", "storage-1")


def test_trains_that_are_destroyed_during_a_run_are_not_shown_as_whole(rig, page):
    hall = rig.start(rig.spec(frames=4, modules=8, storage=5), dark=False)
    run = hall.record()
    page.goto(viewers.console_url(hall) + f"#ledger/{run.run}")
    expect(page.locator("#ledger td.good").nth(10)).to_be_attached(timeout=20_000)
    # Trains and ledgers avoid a node that is slow. So all go, but one that has the first ledger.
    storage, ledger = hall.spec.nodes("storage"), "runs/r0001/ledger-S00000.sealed"
    survivor, *_ = wait_for(
        "the first ledger", lambda: [it for it in storage if (hall.folders[it] / ledger).exists()]
    )
    faults.kill(hall, *(victims := [it for it in storage if it != survivor]))
    for node in victims:
        hall.wipe(node)
    hall.revive(*victims)
    expect(page.locator("#safety.bad")).to_contain_text("so far cannot be read", timeout=20_000)
    expect(page.locator("main .good")).to_have_count(0)
    hall.cli("run", "stop").ok()
    expect(page.locator("#runs b.bad")).to_have_text("damaged", timeout=30_000)
    page.fill("[aria-label='Go to train ID']", str(run.first))
    page.keyboard.press("Enter")
    expect(page.locator("#ledger td.bad")).to_have_text(["destroyed"], timeout=20_000)


def test_saving_a_label_keeps_other_edits(rig, page):
    hall = rig.start(dark=False)
    hall.record("--trains", 2, "--sample", "old").wait()
    run = trainline.connect(hall.cli.config).run(1)
    page.goto(viewers.console_url(hall) + "#ledger/1")
    expect(page.locator("#labels [name=sample]")).to_have_value("old")
    page.fill("#labels [name=sample]", "mine")
    run.edit(proposal=7)
    page.click("text=Save labels")
    page.fill("#labels [name=comment]", "typed at once")
    expect(page.locator("#summary pre")).to_contain_text("mine")
    expect(page.locator("#labels [name=proposal]")).to_have_value("7")
    page.click("text=Save labels")
    wait_for("the comment", lambda: run.refresh().comment)
    assert (run.sample, run.proposal, run.comment) == ("mine", 7, "typed at once")


def test_an_open_panel_shows_the_unit_of_a_restarted_server(rig, page):
    hall = rig.start(rig.spec(extra_toml=LAB), dark=False)
    page.goto(viewers.console_url(hall) + "#devices/LAB")
    for unit in ("µm", "deg"):
        lab = type("Lab", (device_halls.Measured,), {"place": trainline.Property(20.0, unit=unit)})
        with trainline.Server(hall.cli.config, "lab", lab):
            expect(page.locator("[data-property=place]")).to_contain_text(f"20 {unit}")


def test_the_first_search_finds_devices_by_their_condition(rig):
    hall, devices = device_halls.start(rig, MOTOR)
    devices["X"].lock("me", 600)
    status, answer = ask(viewers.console_url(hall) + "api/devices?words=x")
    (row,) = answer["listed"]
    assert status == 200 and (row["locked_by"] == "me" or row["stale"])


def test_a_stop_ends_only_the_run_that_was_shown(rig, page):
    hall = rig.start(dark=False)
    connection = trainline.connect(hall.cli.config)
    hall.record()

    def let_a_script_come_first(route):
        connection.stop_run().wait()
        hall.record_when_ready()
        route.continue_()

    page.route("**/api/run/stop", let_a_script_come_first)
    page.goto(viewers.console_url(hall))
    page.click("#stop")
    expect(page.locator("#stop")).to_have_text("Confirm")
    with page.expect_response("**/api/run/stop", timeout=60_000):
        page.click("#stop")
    assert connection.run(2).last_train is None
