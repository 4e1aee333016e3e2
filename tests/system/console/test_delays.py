"""`run show`, the metrics, Python and the console say where the time goes, and what holds it up."""

import re
import time
from contextlib import ExitStack, contextmanager

import pytest
from device_halls import trainline
from playwright.sync_api import expect

from console.test_console_page import colours, page  # noqa: F401
from trainline_check.rig import faults, viewers
from trainline_check.rig.limps import on_and_off, piece_bytes_per_s
from trainline_check.rig.preloads import SlowDisks
from trainline_check.rig.waiting import wait_for

# ruff: noqa: F811 (the fixture)

NAMED_WITHIN_S = 5


def test_a_runs_figures_are_its_ledgers_and_outlast_a_restart(rig, page):
    hall = rig.start(dark=False)
    page.goto(viewers.console_url(hall))
    run = hall.record("--trains", 30)
    expect(page.locator("#phases .note")).to_contain_text(" ms")
    wait_for("the plot", lambda: colours(page, "#phases canvas") > 10)
    phases = run.wait()["phases"]

    times = sorted(it["decided_at"] - it["triggered_at"] for it in hall.cli("ledger", 1).lines())
    assert phases["saved"]["p50"] == pytest.approx(times[14], rel=0.04)
    assert phases["saved"]["max"] == pytest.approx(times[-1], abs=1e-4)
    assert phases["storage"]["slowest_node"] in hall.spec.nodes("storage")
    assert 0 < phases["storage"]["p50"] < phases["saved"]["p50"]
    metrics = viewers.scrape(hall, "control-1")["control-1"]
    assert metrics["trainline_phase_seconds_count"] == 30

    hall.cli("down").ok()
    hall.start()
    assert hall.cli("run", "show", 1).one()["phases"] == phases
    assert f"{phases['saved']['max']:.3f}" in hall.cli("run", "show", 1, as_json=False).out
    assert trainline.connect(hall.cli.config).run(1).phases()["saved"]._asdict() == phases["saved"]


@contextmanager
def capped(network, nodes, bytes_per_s):
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(network.capped(node, bytes_per_s))
        yield


# The nodes at fault, the cause, and the phases in which trains may then wait.
TROUBLES = {
    "front-end link": ("frontend-1", "link", {"transfer"}),
    "storage links": ("storage-", "link", {"storage"}),
    "disk": ("storage-1", "disk", {"storage"}),
    "pausing builder": ("builder-1", "pauses", {"offer", "transfer", "processing", "storage"}),
    "pausing front-end": ("frontend-1", "pauses", {"offer", "transfer"}),
    "short CPU": (
        "frontend-|builder-",
        "cpu",
        {"offer", "transfer", "processing", "storage", "verdict"},
    ),
}


@pytest.fixture
def trusting_page(rig):
    """For a hall on several hosts, whose console has a certificate of its own making."""
    with viewers.browser_page(ignore_https_errors=True) as page:
        yield page


@pytest.mark.parametrize("trouble", TROUBLES)
def test_what_holds_trains_up_is_named_and_the_note_outlasts_it(rig, trusting_page, trouble):
    page = trusting_page
    culprit, cause, phases = TROUBLES[trouble]
    spec, disks = rig.spec(rows=128), SlowDisks(rig.folder)
    nodes = [node for node in spec.nodes() if re.match(culprit, node)]
    wrappers = {culprit: disks.wrapper(culprit)} if cause == "disk" else {}
    hall = rig.start(spec, apart=nodes if cause == "link" else (), wrappers=wrappers)
    sample = hall.record("--trains", 5)
    sample.wait()
    slow = piece_bytes_per_s(spec, sample) / 3
    faults_by_cause = {
        "link": lambda: capped(rig.network, nodes, slow),
        "disk": lambda: disks.capped(culprit, slow),
        "pauses": lambda: on_and_off(lambda: faults.paused(hall, culprit), 0.4, 0.2),
        "cpu": lambda: faults.starved(hall, *nodes),
    }
    page.goto(hall.cli("console").lines()[0]["login_url"])
    run = hall.record()
    run.await_trigger(run.first, plus_s=1)

    def named():
        delays = hall.cli("run", "show", run.run).one()["delays"]
        return next((it for it in delays if it["node"] in nodes and it["cause"] == cause), None)

    with faults_by_cause[cause]():
        began = time.monotonic()
        delay = wait_for("`run show` to name it", named, 15)
        expect(page.locator("#bottleneck")).to_contain_text(
            re.compile(f"phase, because ({culprit})")
        )
        print(f"named after {(took_s := time.monotonic() - began):.1f} s")
        assert took_s <= NAMED_WITHIN_S
    assert delay["phase"] in phases
    hall.cli("run", "stop").ok()
    summary = run.wait()
    assert summary["phases"]["saved"]["slowest_node"] in nodes
    assert summary["delays"][0]["text"] in summary["warnings"]
    assert {it["cause"] for it in summary["delays"]} <= {cause, "silent"}
    expect(page.locator("#alarms li", has_text="Cause:").first).to_contain_text(re.compile(culprit))
