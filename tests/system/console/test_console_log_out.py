"""A console's ticket holds on every control node, until it logs out."""

import ssl
from contextlib import closing
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest
from catalog.small_halls import tiny
from playwright.sync_api import expect
from security.test_security import tls
from websockets.exceptions import ConnectionClosed

from console.test_console_login import short_ticket
from trainline_check.rig import faults, viewers
from trainline_check.rig.waiting import wait_for

expect.set_options(timeout=30_000)


def start(rig):
    """A hall whose consoles are on three hosts, and what `trainline console` prints."""
    hall = rig.start(tiny(rig), dark=False, apart=["control-0", "control-1"])
    consoles = hall.cli("console").lines()
    for console in consoles:
        status_of(hall, console, "")
    return hall, consoles


def ticket_in(console):
    return console["login_url"].partition("?ticket=")[2]


def status_of(hall, console, ticket, method="GET", path="/api/session"):
    """The first answer of that console."""
    headers = {"Authorization": f"Bearer {ticket}", "Content-Type": "application/json"}

    def ask():
        address = urlsplit(console["url"]).netloc
        with closing(HTTPSConnection(address, context=tls(hall), timeout=20)) as connection:
            try:
                connection.request(method, path, headers=headers)
                return connection.getresponse().status
            except OSError:
                return None

    return wait_for(console["url"], ask)


def test_a_ticket_ends_everywhere_with_its_log_out_and_stays_ended(rig):
    hall, consoles = start(rig)
    ticket, other = ticket_in(consoles[0]), ticket_in(hall.cli("console").lines()[0])
    with closing(viewers.ConsoleSocket(consoles[1]["url"], tls(hall), ticket)) as view:
        view.next("nodes")
        assert status_of(hall, consoles[0], ticket, "POST", "/api/logout") == 200
        assert status_of(hall, consoles[0], ticket) == 401
        for it in consoles:
            wait_for("the news", lambda it=it: status_of(hall, it, ticket) == 401 or None)
        with pytest.raises(ConnectionClosed):
            for _ in range(3):
                view.next("nodes")
    claim, _, signature = ticket.rpartition(".")
    assert status_of(hall, consoles[0], f"{claim}.{signature.upper()}") == 401
    assert status_of(hall, consoles[0], "", path=f"/login?ticket={ticket}") == 401

    wait_for("the file", (hall.folder / "data/control-2/ended-tickets").exists)
    faults.kill(hall, *hall.spec.nodes("control"))
    hall.launch("control-2")
    assert [status_of(hall, consoles[2], it) for it in (ticket, other)] == [401, 200]


def test_a_browser_can_trust_a_consoles_own_certificate_and_no_authority(rig):
    hall, consoles = start(rig)
    shown = hall.folder / "data/control-0/tls/console.crt"
    alone = ssl.create_default_context(cafile=shown)
    alone.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    assert alone.cert_store_stats()["x509_ca"] == 0
    faults.kill(hall, "control-0")
    hall.launch("control-0")
    status_of(hall, consoles[0], "")
    first, second = (urlsplit(it["url"]).netloc for it in consoles[:2])
    with closing(HTTPSConnection(first, context=alone)) as connection:
        connection.connect()
    with pytest.raises(ssl.SSLCertVerificationError):
        HTTPSConnection(second, context=alone).connect()


def test_the_link_to_another_control_node_keeps_the_login_and_the_page(rig):
    hall, consoles = start(rig)
    with viewers.browser_page(ignore_https_errors=True) as page:
        page.goto(consoles[0]["login_url"])
        expect(page.locator("#rank")).to_have_text("node")
        expect(page.locator(".tile[data-state=up]").first).to_be_visible()
        page.click("nav >> text=Ledger")
        faults.kill(hall, "control-0")

        page.click("#log-out")
        expect(page.locator("#still-logged-in")).to_be_visible()

        page.click("text=Try control-1")
        expect(page).to_have_url(consoles[1]["url"] + "#ledger")
        expect(page.locator("#rank")).to_have_text("node")
        expect(page.locator(".badge").first).to_be_visible()


def test_an_expired_login_keeps_its_live_view_through_a_pause_and_then_blames_no_node(rig):
    hall, consoles = start(rig)
    with viewers.browser_page(ignore_https_errors=True) as page:
        page.goto(f"{consoles[2]['url']}login?ticket={short_ticket(hall, 12)}")
        expect(page.locator(".tile").first).to_be_visible()
        expect(page.locator("#logged-out")).to_be_visible()
        with faults.paused(hall, "control-2"):
            page.wait_for_event("websocket", timeout=60_000)
            expect(page.locator("#cut-off")).to_be_visible()
        expect(page.locator("#cut-off")).to_have_count(0)
        faults.kill(hall, "control-2")
        expect(page.locator("#cut-off")).to_contain_text("needs a new login")
