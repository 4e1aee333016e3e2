"""A hall's configuration, and the TOML file that says it."""

import json
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from ..history import Shape


@dataclass(frozen=True)
class HallSpec:
    shape: Shape
    builders: int
    storage: int
    control: int = 3
    rate_hz: float = 10
    buffer_s: float = 2.0
    trains_per_file: int = 256  # 0 leaves it to the hall.
    replay_file: str | None = None  # The synthetic source plays if there is none.
    hall_keys: Mapping[str, object] = field(default_factory=dict)  # More keys for [hall].
    hosts: Mapping[str, str] = field(default_factory=dict)
    extra_toml: str = ""
    bright: bool = False  # Synthetic frames that shrink as little as measured ones do.
    detector_keys: Mapping[str, object] = field(default_factory=dict)  # More keys for [detector].
    states_keys: bool = True  # Fill in the keys that a real detector has no default for.
    fixed_buffer: bool = False  # The buffer holds `buffer_s` of raw frames, and never grows.

    def nodes(self, *roles: str) -> list[str]:
        """The data-path and control nodes, or those with these roles."""
        counts = {
            "control": self.control,
            "storage": self.storage,
            "builder": self.builders,
            "frontend": self.shape.modules,
        }
        return [f"{role}-{index}" for role in roles or counts for index in range(counts[role])]

    def write(self, file: Path, base_port: int) -> None:
        hall = {
            "data_dir": "data",
            "base_port": base_port,
            "builders": self.builders,
            "storage": self.storage,
            "control": self.control,
            **({"trains_per_file": self.trains_per_file} if self.trains_per_file else {}),
            **self.hall_keys,
        }
        detector: dict[str, object] = {
            "modules": self.shape.modules,
            "frames_per_train": self.shape.frames,
            "rows": self.shape.rows,
            "cols": self.shape.cols,
            "train_rate_hz": self.rate_hz,
            "buffer_s": self.buffer_s,
        }
        if self.bright:
            detector["scene"] = "bright"
        if self.replay_file:
            detector |= {"source": "replay", "replay_file": self.replay_file}
        # A detector that sends for itself may be faster than configured, and its buffer then grows.
        if self.detector_keys.get("source") not in ("udp", "plugin"):
            detector |= self.buffer_keys()
        detector |= self.detector_keys
        toml = self.extra_toml
        if self.states_keys and detector.get("source", "synthetic") != "synthetic":
            toml = _state_keys(detector, toml)
        tables = [_table("hall", hall), _table("hosts", self.hosts), _table("detector", detector)]
        file.write_text("\n".join([*tables, toml]), encoding="utf-8")

    def buffer_keys(self) -> dict[str, object]:
        """None where the default cannot grow anyway, so that earlier releases read the file too."""
        slots = max(1, int(self.buffer_s * self.rate_hz + 1e-6))
        if not self.fixed_buffer or slots >= 3 * max(self.shape.modules, self.builders):
            return {}
        return {"buffer_gb": slots * self.shape.fragment_bytes / 1e9}


def _state_keys(detector: dict[str, object], toml: str) -> str:
    """A detector with no gain stages is like the synthetic one, where nothing else is said."""
    if detector["source"] != "udp":
        detector.setdefault("gain_stages", "none")
    stages = detector.get("gain_stages", "jungfrau")
    if stages == "none":
        toml = _with_keys(toml, "processing", adu_per_photon=66, ceiling_adu=16383)
    if "[geometry]" in toml and stages != "jungfrau" and not re.search(r"(?m)^file\b", toml):
        toml = _with_keys(toml, "geometry", orientation="euxfel")
        if detector["cols"] != 1024:
            toml = _with_keys(toml, "geometry", pixel_mm=0.2)
    return toml


def _with_keys(toml: str, name: str, **keys: object) -> str:
    lacking = {key: value for key, value in keys.items() if not re.search(rf"(?m)^{key}\b", toml)}
    if not lacking:
        return toml
    table, heading = _table(name, lacking), f"[{name}]\n"
    return toml.replace(heading, table, 1) if heading in toml else f"{toml}\n{table}"


def _table(name: str, keys: Mapping[str, object]) -> str:
    # JSON and TOML spell numbers, booleans and plain strings alike.
    lines = [f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in keys.items()]
    return "".join([f"[{name}]\n", *lines]) if keys else ""
