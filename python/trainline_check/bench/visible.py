"""Record a run while Chromium shows the console and a Karabo client reads the bridge, and print
how long each train took to become visible."""

import argparse
import itertools
import json
import math
import signal
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import asdict, replace
from pathlib import Path

import karabo_bridge

from ..history import Shape
from ..rig import faults, viewers
from ..rig.hall import Hall, OwnHall
from ..rig.namespaces import own_ports
from ..rig.network import HOME, Network
from ..rig.recorder import Recording
from ..rig.spec import HallSpec
from .figures import Latency

Sighting = tuple[float, int]  # A time and a train.

_GRACE_S = 5  # After the last trigger.
_PAUSE_S = 3

# The frame after the one in which a canvas changes begins once that one has been painted.
_NOTE_SIGHTINGS = """() => {
  window.seen = { image: [], outcome: [] };
  const decided = new Set();
  const note = (list, trains) => requestAnimationFrame(() => {
    for (const train of trains) list.push([Date.now() / 1000, train]);
  });
  const image = document.querySelector("#image canvas");
  const strip = document.querySelector("#strip canvas");
  new MutationObserver(() => note(seen.image, [+image.dataset.train]))
    .observe(image, { attributeFilter: ["data-train"] });
  new MutationObserver(() => {
    const cells = [...strip.dataset.cells];
    const first = +strip.dataset.first;
    const trains = cells.flatMap((cell, at) => ("CPL".includes(cell) ? first + at : []));
    note(seen.outcome, trains.filter((train) => !decided.has(train) && decided.add(train)));
  }).observe(strip, { attributeFilter: ["data-cells"] });
}"""


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench/visible",
        description=__doc__,
        epilog="Exits 0 if every train was complete and became visible, and 1 if not.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--modules", type=int, default=16, help="one front-end each")
    add("--frames", type=int, default=16, help="per train")
    add("--rows", type=int, default=512, help="of a module")
    add("--cols", type=int, default=128, help="of a module")
    add("--seconds", type=float, default=30, help="length of the run")
    add("--builders", type=int, default=40, help="nodes")
    add("--storage", type=int, default=8, help="nodes")
    add(
        "--fault", choices=["kill-builder", "pause-builder"], help="in mid-train; a pause lasts 3 s"
    )
    add("--entry-s", type=float, help="caps builders' links so that a train takes this long (root)")
    add("--data-dir", type=Path, default=Path(tempfile.gettempdir()), help="the disk to write to")
    add("--json", action="store_true", help="print one JSON object")
    return parser


def _read_bridge(endpoint: str, until: float) -> list[Sighting]:
    sightings = []
    with karabo_bridge.Client(endpoint, timeout=1) as client:
        while time.time() < until:
            with suppress(TimeoutError):
                _, meta = client.next()
                sightings.append((time.time(), meta[viewers.BRIDGE_SOURCE]["timestamp.tid"]))
    return sightings


def _owner(train: int, builders: int) -> str:
    """By the rule in docs/architecture/builders.md."""
    stride = next(n for n in itertools.count(builders * 3 // 8) if math.gcd(n, builders) == 1)
    return f"builder-{train * stride % builders}"


def _strike(hall: Hall, run: Recording, fault: str, entry_s: float | None) -> None:
    train = (run.first + run.last) // 2
    if entry_s:
        # The worst moment: its owner has most of the train, and another must begin again.
        run.await_trigger(train, plus_s=0.9 * entry_s)
        victim = _owner(train, hall.spec.builders)
    else:
        run.await_trigger(train)
        victim = faults.working_builder(hall)
    if fault == "kill-builder":
        faults.kill(hall, victim)
    else:
        faults.pause(hall, _PAUSE_S, victim)


def _delays(run: Recording, sightings: Iterable[Sighting], or_later: bool) -> list[float]:
    """For each train of the run, until it was seen. One that never was takes for ever."""
    seen = list(sightings)
    return [
        min(
            (at for at, shown in seen if shown == train or (or_later and shown > train)),
            default=float("inf"),
        )
        - run.trigger_of(train)
        for train in range(run.first, run.last + 1)
    ]


def _measure(
    hall: OwnHall, options: argparse.Namespace
) -> tuple[Recording, dict[str, list[float]]]:
    hall.start()
    hall.take_dark()
    with (
        # With capped links the hall has credentials, and signs its own certificate.
        viewers.browser_page(ignore_https_errors=bool(options.entry_s)) as page,
        viewers.bridge(hall) as bridge,
        ThreadPoolExecutor() as threads,
    ):
        page.goto(hall.cli("console").lines()[0]["login_url"])
        page.wait_for_selector("#image canvas[data-train]")
        page.evaluate(_NOTE_SIGHTINGS)
        # The client is reading before the run starts, as the page is.
        until = time.time() + 2 + options.seconds + _GRACE_S
        read = threads.submit(_read_bridge, bridge.endpoint, until)
        page.wait_for_timeout(1000)
        run = hall.record(seconds=options.seconds)
        if options.fault:
            _strike(hall, run, options.fault, options.entry_s)
        bridged = read.result()
        seen = page.evaluate("seen")
    run.wait()
    return run, {
        "console_image": _delays(run, seen["image"], or_later=True),
        "console_outcome": _delays(run, seen["outcome"], or_later=False),
        "bridge": _delays(run, bridged, or_later=True),
    }


def _make_hall(stack: ExitStack, spec: HallSpec, data_dir: Path, entry_s: float | None) -> OwnHall:
    folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="visible-", dir=data_dir))
    base_port = stack.enter_context(own_ports())
    wrappers = {}
    if entry_s:
        network = stack.enter_context(closing(Network(builders := spec.nodes("builder"))))
        spec = replace(spec, hosts=dict.fromkeys(spec.nodes(), HOME) | network.addresses)
        for node in builders:
            stack.enter_context(network.capped(node, spec.shape.train_bytes / entry_s))
            wrappers[node] = network.prefix(node)
    hall = stack.enter_context(closing(OwnHall(spec, Path(folder), base_port)))
    hall.wrappers = wrappers
    return hall


def main() -> int:
    options = _parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the hall is removed.
    shape = Shape(options.modules, options.frames, options.rows, options.cols)
    spec = HallSpec(shape, options.builders, options.storage)
    with ExitStack() as stack:
        hall = _make_hall(stack, spec, options.data_dir, options.entry_s)
        run, delays = _measure(hall, options)

    trains, complete = run.last - run.first + 1, len(run.history.with_outcome("complete"))
    latencies = {name: it for name, each in delays.items() if (it := Latency.of(each))}
    if options.json:
        figures = {name: asdict(latency) for name, latency in latencies.items()}
        print(json.dumps({"trains": trains, "complete": complete, **figures}))
    else:
        print(f"{shape.modules} modules of {shape.frames} x {shape.rows} x {shape.cols} at 10 Hz;")
        print(f"{spec.builders} builders, {spec.storage} storage; fault: {options.fault or 'none'}")
        if options.entry_s:
            print(f"a train takes {options.entry_s:g} s to enter a builder")
        print(f"{'trains:':<17}{complete} of {trains} complete")
        for name, latency in latencies.items():
            print(f"{name.replace('_', ' ') + ':':<17}{latency}")
    all_seen = all(latency.max < float("inf") for latency in latencies.values())
    return 0 if complete == trains and all_seen else 1


if __name__ == "__main__":
    sys.exit(main())
