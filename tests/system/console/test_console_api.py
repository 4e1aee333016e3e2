"""The console's HTTP interface, its guards, and what it says of the pipeline."""

import json
from contextlib import ExitStack, closing
from urllib.error import HTTPError
from urllib.request import Request

import device_halls
import numpy as np
import pytest
from device_halls import MOTOR
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

from trainline_check.rig import faults, viewers
from trainline_check.rig.preloads import SickDisk
from trainline_check.rig.waiting import wait_for

JSON = {"Content-Type": "application/json"}


def ask(url, body=None, headers=JSON, method=None):
    data = json.dumps(body).encode() if isinstance(body, dict) else body
    try:
        response = viewers.DIRECT.open(Request(url, data, headers, method=method), timeout=30)
    except HTTPError as error:
        response = error
    with response:
        assert "Access-Control-Allow-Origin" not in response.headers
        text = response.read()
        is_json = response.headers.get_content_type() == "application/json"
        return response.status, json.loads(text) if is_json else text


def test_other_web_pages_can_neither_command_nor_read(rig):
    hall = rig.start(dark=False)
    url = viewers.console_url(hall)
    start, port = url + "api/run/start", url.rstrip("/").rpartition(":")[2]
    for headers in [
        {**JSON, "Origin": "http://elsewhere.test"},
        {**JSON, "Origin": "http://127.0.0.1:1"},
        {**JSON, "Origin": "null"},
        {**JSON, "Sec-Fetch-Site": "same-site"},
        {**JSON, "Host": f"rebound.test:{port}", "Origin": f"http://rebound.test:{port}"},
        {"Content-Type": "text/plain"},
    ]:
        assert ask(start, {}, headers)[0] == 403, headers
    assert ask(start)[0] == ask(start, method="OPTIONS")[0] == 405
    assert ask(url + "api/runs", headers={"Sec-Fetch-Site": "cross-site"})[0] == 403
    assert ask(url, headers={"Host": "rebound.test"})[0] == 403
    live = url.replace("http", "ws") + "api/live"
    with (
        pytest.raises(InvalidStatus, match="403"),
        connect(live, origin="http://elsewhere.test", proxy=None),
    ):
        pass
    assert hall.cli("run", "list").lines() == []

    assert ask(url, headers={"Sec-Fetch-Site": "cross-site"})[0] == 200
    tunnel = {**JSON, "Host": "LocalHost:8000", "Origin": "http://localhost:8000"}
    assert ask(start, {"trains": 1}, tunnel)[1]["run"] == 1


def test_bad_requests_change_nothing_and_say_why(rig):
    hall, _ = device_halls.start(rig)
    api = viewers.console_url(hall) + "api/"
    move = {"device": MOTOR, "property": "targetPosition"}
    for path, body in [
        *(("run/start", {"trains": trains}) for trains in (0, -1, 1.5, "3", 10**12)),
        ("run/start", {"train": 5}),
        *(("run/start", {"pulses": pulses}) for pulses in ("", "3-1", "0-99", 4)),
        ("run/start", {"processing": "best"}),
        ("run/start", {"dark": True, "keep": "hits"}),
        ("run/start", b"{"),
        ("run/start", b'{"trains":' + b"[" * 100_000 + b"]" * 100_000 + b"}"),
        *(("tune", it) for it in ({}, {"hit_percent": -1}, {"lit_photons": "1"}, {"hit": 1})),
        ("device/set", move),
        ("device/set", {**move, "value": "far"}),
        ("device/set", {**move, "device": "NOBODY", "value": "1"}),
        ("ledger?run=x", None),
        ("device/values?device=*", None),
        ("device/trend?device=%ff%&property=x&seconds=1", None),
    ]:
        status, answer = ask(api + path, body)
        assert (status, answer["outcome"], bool(answer["cause"])) == (400, "invalid", True), body
    assert "a b+é" in ask(api + "device/values?device=a+b%2B%C3%A9")[1]["cause"]
    assert ask(api + "nothing")[0] == 404
    assert hall.cli("run", "list").lines() == []

    assert ask(api + "run/start", {})[0] == 200
    assert ask(api + "run/start", {})[1]["outcome"] == "refused"


def test_the_ledgers_pages_add_up_to_the_ledger(rig):
    hall = rig.start(rig.spec(rate_hz=50, frames=2), dark=False)
    run = hall.record("--trains", 450)
    run.await_trigger(run.last - 30)
    faults.kill(hall, "frontend-0")
    run.wait()
    ledger = hall.cli("ledger", run.run).lines()
    url = f"{viewers.console_url(hall)}api/ledger?run={run.run}"

    rows = ask(url)[1]
    assert len(rows) == 200
    while page := ask(f"{url}&before={rows[-1]['train_id']}")[1]:
        rows += page
    assert rows[::-1] == ledger
    losses = [row for row in ledger if row["outcome"] != "complete"]
    assert losses
    assert ask(url + "&losses")[1][::-1] == losses[-200:]


def test_the_image_holds_the_detectors_pixels(rig):
    hall = rig.start(dark=False)
    with closing(viewers.ConsoleSocket(viewers.console_url(hall))) as console:
        run = hall.record()
        image = wait_for(
            "a train", lambda: (it := console.next("image"))["train_id"] > run.first and it
        )
    shape = hall.spec.shape
    pixels = np.frombuffer(image["payload"], "<f4").reshape(image["height"], image["width"])
    for module in range(4):
        frame = hall.truth.frames(module, [image["train_id"]], False)[0][image["position"]]
        bottom_up = pixels[::-1][module * (shape.cols + 3) :]
        assert np.array_equal(bottom_up[: shape.cols], frame.T)


def test_the_image_follows_the_geometry(rig):
    geometry = """
[geometry]
distance_mm = 100
wavelength_angstrom = 1
chips = "agipd"
modules = [{x = 10, y = 130}, {x = -2, y = 0, rotation_deg = 90, flip_rows = true}]
"""
    spec = rig.spec(modules=2, frames=2, rows=128, cols=8, extra_toml=geometry)
    hall = rig.start(spec, dark=False)
    with closing(viewers.ConsoleSocket(viewers.console_url(hall))) as console:
        run = hall.record()
        image = wait_for(
            "a train", lambda: (it := console.next("image"))["train_id"] > run.first and it
        )
    first, second = (
        np.insert(frames[0][image["position"]].astype("f4"), [64, 64], np.nan, axis=0)
        for frames in (hall.truth.frames(it, [image["train_id"]], False) for it in range(2))
    )
    expected = np.full((138, 142), np.nan, "f4")
    expected[:130, :8], expected[130:, 12:] = first, second.T
    pixels = np.frombuffer(image["payload"], "<f4").reshape(image["height"], image["width"])
    np.testing.assert_array_equal(pixels, expected)


def await_bottleneck(hall, wanted):
    with closing(viewers.ConsoleSocket.of(hall)) as console:
        heard = []

        def named():
            heard.append(text := (console.next("nodes")["bottleneck"] or {}).get("text"))
            return text == wanted or (wanted and text and wanted in text)

        try:
            wait_for(f"the bottleneck to be {wanted}", named, 20, 0)
        except TimeoutError as error:
            raise AssertionError(heard) from error


def test_a_slow_disk_is_named_as_the_bottleneck_and_so_is_a_lost_quorum(rig):
    disk = SickDisk(rig.folder)
    hall = rig.start(wrappers={"storage-2": disk.wrapper})
    hall.record()
    await_bottleneck(hall, None)
    with disk.sick(3):
        await_bottleneck(hall, "storage-2: writing to disk")
    await_bottleneck(hall, None)
    with faults.paused(hall, "control-1", "control-2"):
        await_bottleneck(hall, "control-0, control-1, control-2: no quorum")


@pytest.mark.parametrize(
    ("role", "text"),
    [
        ("frontend", "the links from front-ends to builder"),
        ("storage", "storage nodes have slow links"),
    ],
)
def test_slow_links_are_named_as_the_bottleneck(rig, role, text):
    spec = rig.spec(noise=True)
    hall = rig.start(spec, apart=spec.nodes(role))
    hall.record()
    with ExitStack() as stack:
        for node in spec.nodes(role):
            stack.enter_context(rig.network.capped(node, 6 * spec.shape.fragment_bytes))
        await_bottleneck(hall, text)
