"""The ways to look at a hall: a browser, the console's socket, the bridge and the metrics."""

import json
import shutil
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from typing import NamedTuple
from urllib.request import ProxyHandler, build_opener

from playwright.sync_api import Page, sync_playwright
from prometheus_client.parser import text_string_to_metric_families
from websockets.sync.client import connect

from ..history import Json
from .hall import Hall

BRIDGE_SOURCE = "HLS_DET_AGIPD1M-1/CAL/APPEND_CORRECTED"
DIRECT = build_opener(ProxyHandler({}))  # A hall on loopback is never behind a proxy.

_CHROMIUM_OPTIONS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


def console_url(hall: Hall, control: int = 0) -> str:
    return str(hall.cli("console").lines()[control]["url"])


@contextmanager
def browser_page(
    width: int = 1920, height: int = 1080, ignore_https_errors: bool = False
) -> Iterator[Page]:
    """An empty page in the headless `chromium` that is on the PATH."""
    if not (program := shutil.which("chromium")):
        raise FileNotFoundError("chromium is not on the PATH")
    with (
        sync_playwright() as driver,
        closing(driver.chromium.launch(executable_path=program, args=_CHROMIUM_OPTIONS)) as browser,
    ):
        yield browser.new_page(
            viewport={"width": width, "height": height}, ignore_https_errors=ignore_https_errors
        )


class ConsoleSocket:
    """Asks for messages as the console's page does."""

    def __init__(self, url: str, tls: ssl.SSLContext | None = None, ticket: str = "") -> None:
        address = url.replace("http", "ws", 1) + "api/live"
        login = {"Authorization": f"Bearer {ticket}"} if ticket else None
        self._stack = ExitStack()
        self._socket = self._stack.enter_context(
            connect(
                address,
                ssl=tls,
                additional_headers=login,
                max_size=None,
                proxy=None,
                ping_interval=None,
            )
        )

    @classmethod
    def of(cls, hall: Hall) -> "ConsoleSocket":
        """Logs in, if the hall has credentials."""
        console = hall.cli("console").lines()[0]
        if not (ticket := console["login_url"].partition("?ticket=")[2]):
            return cls(console["url"])
        authority = hall.cli.config.parent / "secrets" / "node" / "node.crt"
        return cls(console["url"], ssl.create_default_context(cafile=authority), ticket)

    def next(self, topic: str) -> Json:
        """The topic's next message, with what follows its first line as `payload`."""
        while True:
            self._socket.send("next")
            line, _, payload = self._socket.recv(30, decode=False).partition(b"\n")
            if (message := json.loads(line))["topic"] == topic:
                return {**message, "payload": payload}

    def close(self) -> None:
        self._stack.close()


class Bridge(NamedTuple):
    endpoint: str
    pid: int


@contextmanager
def bridge(hall: Hall, *options: object) -> Iterator[Bridge]:
    argv = hall.cli.argv("bridge", *options)
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=hall.cli.env) as process:
        try:
            assert process.stdout is not None
            yield Bridge(json.loads(process.stdout.readline())["endpoint"], process.pid)
        finally:
            process.kill()


def scrape(hall: Hall, *only: str) -> dict[str, dict[str, float]]:
    """The metrics of these nodes, or of all, from the targets that `trainline metrics` lists."""
    nodes = {}
    for group in json.loads(hall.cli("metrics").ok().out):
        if only and group["labels"]["instance"] not in only:
            continue
        with DIRECT.open(f"http://{group['targets'][0]}/metrics", timeout=10) as response:
            families = text_string_to_metric_families(response.read().decode())
        samples = {sample.name: sample.value for family in families for sample in family.samples}
        nodes[group["labels"]["instance"]] = samples
    return nodes
