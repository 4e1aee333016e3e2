"""The console's page in a hall that has credentials."""

import subprocess
import time

from device_halls import MOTOR
from playwright.sync_api import expect
from security.test_security import CONSOLE, ask, machine, port, start, tls

from trainline_check.rig import viewers
from trainline_check.rig.waiting import wait_for

expect.set_options(timeout=30_000)


def short_ticket(hall, seconds):
    """What `trainline console` gave an operator almost a day ago."""
    claim = f"operator.{int(time.time()) + seconds}"
    argv = ["openssl", "dgst", "-sha256", "-sign", hall.folder / "secrets/operator/key.pem"]
    signed = f"trainline ticket\n{claim}".encode()
    return f"{claim}.{subprocess.check_output(argv, input=signed).hex()}"


def test_the_page_shows_its_rank_and_allows_only_what_that_may_do(rig):
    hall = start(rig, devices=True)
    wait_for("the console", lambda: ask(port(hall, "control-0", CONSOLE), "/", tls(hall)))
    observer = machine(hall, "guest", "observer")("console").lines()[0]
    operator = machine(hall, "desk", "operator")("console").lines()[0]
    with viewers.browser_page(ignore_https_errors=True) as page:
        page.goto(observer["login_url"])
        expect(page.locator("#rank")).to_have_text("observer")
        expect(page.locator("form button:enabled, form input:enabled")).to_have_count(0)
        page.goto(f"{observer['url']}#devices/{MOTOR}")
        expect(page.locator("[data-command=stop] button")).to_be_disabled()
        expect(page.locator("form button:enabled, form input:enabled")).to_have_count(0)

        page.goto(operator["login_url"])
        page.goto(observer["login_url"])
        expect(page.locator("#rank")).to_have_text("operator")
        page.fill("[name=trains]", "1")
        page.click("#start")
        expect(page.locator("#run .outcome")).to_contain_text("Run 1 started.")

        page.click("#log-out")
        expect(page.locator("body")).to_contain_text("To log in, run")
        assert page.goto(operator["url"]).status == 401

        expiring = f"{operator['url']}login?ticket={short_ticket(hall, 5)}"
        assert page.goto(expiring).status == 200
        expect(page.locator("#logged-out")).to_contain_text("trainline console")
        expect(page.locator("#start")).to_be_disabled()
        assert page.goto(expiring).status == 401
