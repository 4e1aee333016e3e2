"""The figures of one recording, and their report."""

import dataclasses
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from statistics import median

from ..history import Json, Shape
from .time_table import table_text
from .usage import Usage

_MOST_P50_S = 2.0
_MOST_GROWTH_S = 0.25
_DERIVED = (
    "input_gb",
    "input_gb_per_s",
    "cpu_s_per_gb",
    "peak_bytes",
    "growth_s",
    "lossless",
    "kept_up",
)


@dataclass(frozen=True)
class Latency:
    p50: float
    p99: float
    max: float

    @classmethod
    def of(cls, seconds: Iterable[float]) -> "Latency | None":
        """Nearest-rank percentiles, so each is a time that really occurred."""
        ordered = sorted(seconds)
        if not ordered:
            return None
        return cls(*(ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99, 1)))

    def __str__(self) -> str:
        return f"p50 {self.p50:.3f} s, p99 {self.p99:.3f} s, max {self.max:.3f} s"


def growth_of(times: list[float]) -> float:
    """Of the median time to saved, from the second quarter of the trains to the last.

    The first quarter is left out, since its trains find the links empty.
    """
    if not (quarter := len(times) // 4):
        return 0.0
    return median(times[-quarter:]) - median(times[quarter : 2 * quarter])


def is_flat(times: list[float]) -> bool:
    return growth_of(times) <= _MOST_GROWTH_S


@dataclass
class Figures:
    shape: Shape
    rate_hz: float
    setup: str  # For people: the nodes, the source and any fault.
    complete: int
    partial: int
    lost: int
    roles: dict[str, Usage]  # Without the source's CPU time.
    source_cpu_s: float
    saved_after_s: list[float]  # From each saved train's trigger, in train order.
    pixels_checked: int = 0
    violations: list[str] = field(default_factory=list)
    details: dict[str, float] = field(default_factory=dict)  # Each name ends in its unit.
    time_table: Json = field(default_factory=dict)

    @property
    def trains(self) -> int:
        return self.complete + self.partial + self.lost

    @property
    def input_gb(self) -> float:
        return self.trains * self.shape.train_bytes / 1e9

    @property
    def input_gb_per_s(self) -> float:
        return self.rate_hz * self.shape.train_bytes / 1e9

    @property
    def cpu_s_per_gb(self) -> float:
        return sum(usage.cpu_s for usage in self.roles.values()) / self.input_gb

    @property
    def peak_bytes(self) -> int:
        return sum(usage.peak_bytes for usage in self.roles.values())

    @property
    def trigger_to_saved(self) -> Latency | None:
        return Latency.of(self.saved_after_s)

    @property
    def growth_s(self) -> float:
        return growth_of(self.saved_after_s)

    @property
    def flat(self) -> bool:
        return is_flat(self.saved_after_s)

    @property
    def lossless(self) -> bool:
        return self.complete == self.trains and not self.violations

    @property
    def kept_up(self) -> bool:
        """Memory can hide too high a rate for the length of a run, but the time to saved grows."""
        times = self.trigger_to_saved
        return self.lossless and self.flat and times is not None and times.p50 <= _MOST_P50_S

    def as_json(self) -> Json:
        times = self.trigger_to_saved
        return (
            dataclasses.asdict(self)
            | {name: getattr(self, name) for name in _DERIVED}
            | {"trigger_to_saved": dataclasses.asdict(times) if times else None}
        )

    def __str__(self) -> str:
        shape, gb = self.shape, self.input_gb
        size = f"{shape.modules} modules of {shape.frames} x {shape.rows} x {shape.cols}"
        lines = [f"{size} at {self.rate_hz:g} Hz; {self.setup}", ""]
        lines += [table_text(self.time_table), ""] if self.time_table else []
        lines += [f"{name:<34}{value:>10.3f}" for name, value in self.details.items()]
        lines += ["", f"{'role':<14}{'CPU-s per GB':>14}{'peak memory GB':>16}"]
        for role, usage in sorted(self.roles.items()):
            lines.append(f"{role:<14}{usage.cpu_s / gb:>14.3f}{_peak_gb(usage.peak_bytes):>16}")
        lines += [f"{'(source)':<14}{self.source_cpu_s / gb:>14.3f}", "", *self.violations[:5]]
        checked = f"{self.pixels_checked:,} checked, {len(self.violations)} violations"
        return "\n".join(
            [
                *lines,
                f"pixels:           {checked}",
                f"trains:           {self.complete} complete, {self.partial} partial,"
                f" {self.lost} lost",
                f"input:            {self.input_gb_per_s:.3f} GB/s",
                f"peak memory:      {_peak_gb(self.peak_bytes)} GB",
                f"trigger to saved: {self.trigger_to_saved or 'nothing was saved'}",
                f"kept up:          {'yes' if self.kept_up else 'no'};"
                f" the time to saved grew by {self.growth_s:.3f} s",
                f"cost:             {self.cpu_s_per_gb:.3f} CPU-s per GB, without the source",
            ]
        )


def _peak_gb(peak_bytes: int) -> str:
    """Memory is not measured on other machines."""
    return f"{peak_bytes / 1e9:.2f}" if peak_bytes else "?"
