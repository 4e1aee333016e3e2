"""What measuring Trainline and measuring the peer have in common."""

import shutil
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import asdict
from functools import partial
from pathlib import Path

from ...history import Json
from ...rig.spec import HallSpec
from ..figures import Figures
from ..search import RateSearch
from ..usage import Usage, UsageMeter, role_of
from .machine import machine_meter
from .step import Step

_HALL_PORTS_FROM = 100  # Above --port.
_WINDOW_S = 3

Record = Callable[[Step, HallSpec], Json | None]  # Only the client returns the figures.


def record_or_search(step: Step, record: Record) -> Iterator[Json]:
    options = step.options

    def at(rate_hz: float) -> Json:
        figures: Json = step.party.take_step(partial(record, step, _spec(step, rate_hz)))
        return figures

    if not options.search:
        yield at(options.rate)
        return
    search = RateSearch(options.rate, options.within)
    for rate_hz in search:
        yield (figures := at(rate_hz))
        search.note(figures["kept_up"])
    yield {"highest_gb_per_s": search.good * step.shape.train_bytes / 1e9}


def _spec(step: Step, rate_hz: float) -> HallSpec:
    options = step.options
    return HallSpec(
        step.shape,
        len(options.builders),
        len(options.storage),
        len(options.control),
        rate_hz,
        buffer_s=options.slots / rate_hz if options.slots else options.buffer_s,
        hall_keys={"secrets_dir": str(options.secrets.resolve())} if options.secrets else {},
        hosts=step.layout.nodes,
        extra_toml="\n".join(options.toml),
        bright=options.bright,
        fixed_buffer=bool(options.slots),
    )


def base_port(step: Step) -> int:
    return int(step.options.port) + _HALL_PORTS_FROM


def timed_trains(step: Step, spec: HallSpec) -> int:
    return max(1, round(float(step.options.seconds) * spec.rate_hz))


def warm_up_trains(step: Step) -> int:
    """By default each builder has had a train, since memory is dear when it is first touched."""
    trains = step.options.warm_up_trains
    return len(step.options.builders) if trains is None else int(trains)


def kept_up(figures: Figures) -> bool:
    """Slow links make every train slow, so only the growth of the time to saved counts."""
    return figures.lossless and figures.flat


def wants_check(step: Step, figures: Figures) -> bool:
    return bool(
        step.options.check == "always" or (step.options.check != "never" and kept_up(figures))
    )


@contextmanager
def own_folder(step: Step) -> Iterator[Path]:
    """It is empty, unless this host is coming back from a crash in the middle of the step."""
    folder = (step.options.data_dir / f"trainline-hosts-{step.party.me}").resolve()
    if not step.party.rejoining:
        shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)
    try:
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)


@contextmanager
def host_meter(step: Step, pids: Mapping[str, int]) -> Iterator[Json]:
    """After the block, what it yields says what this host and its nodes used meanwhile."""
    with machine_meter() as used, UsageMeter(pids) as meter:
        yield used
    used["roles"] = {role: asdict(usage) for role, usage in meter.totals(role_of).items()}
    used["restarted"] = step.party.rejoining


def usage_by_role(hosts: Mapping[str, Json], source_cpu_s: float) -> dict[str, Usage]:
    roles: dict[str, Usage] = defaultdict(Usage)
    for host in hosts.values():
        for role, usage in host["roles"].items():
            roles[role].cpu_s += usage["cpu_s"]
            roles[role].peak_bytes += usage["peak_bytes"]
    roles["frontend"].cpu_s -= source_cpu_s
    return dict(roles)


def summary(step: Step, figures: Figures, hosts: Mapping[str, Json]) -> Json:
    """`hosts` has what each one's `host_meter` said."""
    layout, gb, times = step.layout, figures.input_gb, figures.trigger_to_saved
    machines = layout.by_role({name: host["machine_cpu_s"] / gb for name, host in hosts.items()})
    cores = {name: host["machine_cpu_s"] / host["seconds"] for name, host in hosts.items()}
    stillest = max(hosts, key=lambda name: hosts[name]["longest_standstill_s"])
    window = max(1, round(_WINDOW_S * figures.rate_hz))
    saved_s = figures.saved_after_s
    lines = {
        "setup": figures.setup + ", bright" * step.options.bright,
        "rate_hz": figures.rate_hz,
        "input_gb_per_s": figures.input_gb_per_s,
        "kept_up": kept_up(figures),
        "trains": {"complete": figures.complete, "partial": figures.partial, "lost": figures.lost},
        "saved_s": (asdict(times) if times else {}) | {"growth": figures.growth_s},
        f"slowest_of_each_{_WINDOW_S}_s": [
            max(saved_s[start : start + window]) for start in range(0, len(saved_s), window)
        ],
        "cpu_s_per_gb": {"all": figures.cpu_s_per_gb}
        | {role: usage.cpu_s / gb for role, usage in sorted(figures.roles.items())},
        "source_cpu_s_per_gb": figures.source_cpu_s / gb,
        "machine_cpu_s_per_gb": {"all": sum(machines.values())} | machines,
        "busiest_machine_cores": {
            role: max(cores.get(name, 0) for name in names)
            for role, names in layout.roles.items()
            if names
        },
        "longest_standstill_s": {stillest: hosts[stillest]["longest_standstill_s"]},
        "tcp_timeouts": sum(host["tcp_timeouts"] for host in hosts.values()),
        **figures.details,
        "pixels_checked": figures.pixels_checked,
        "violations": figures.violations[:5],
    }
    # What such a host used before its crash is not counted.
    restarted = [name for name, host in hosts.items() if host["restarted"]]
    return lines | ({"restarted": restarted} if restarted else {})
