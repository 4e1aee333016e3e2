"""A hall's configuration, and the TOML file that says it."""

import json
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
    trains_per_file: int = 256
    replay_file: str | None = None  # The synthetic source plays if there is none.
    hall_keys: Mapping[str, object] = field(default_factory=dict)  # More keys for [hall].
    hosts: Mapping[str, str] = field(default_factory=dict)
    extra_toml: str = ""
    bright: bool = False  # Synthetic frames that shrink as little as measured ones do.
    detector_keys: Mapping[str, object] = field(default_factory=dict)  # More keys for [detector].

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
            "trains_per_file": self.trains_per_file,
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
        detector |= self.detector_keys
        tables = [_table("hall", hall), _table("hosts", self.hosts), _table("detector", detector)]
        file.write_text("\n".join([*tables, self.extra_toml]), encoding="utf-8")


def _table(name: str, keys: Mapping[str, object]) -> str:
    # JSON and TOML spell numbers, booleans and plain strings alike.
    lines = [f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in keys.items()]
    return "".join([f"[{name}]\n", *lines]) if keys else ""
