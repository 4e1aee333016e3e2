"""What a hall shares with its devices."""

from collections.abc import Iterable
from os import PathLike

from . import _core
from .records import Reading
from .subscription import Subscription


class Connection:
    def __init__(self, config: str | PathLike[str], timeout: float, who: str) -> None:
        self.timeout = timeout
        self.who = who
        self._config = _core.Config(config)
        self._core = _core.Devices(self._config)
        self._locks: dict[str, str] = {}
        self._unreleased_locks: dict[str, str] = {}  # Only another `unlock` names these.
        self._locked_blocks: list[tuple[str, str]] = []  # The device and lock of each open one.

    def read(self, *patterns: str, properties: Iterable[str] = ()) -> dict[str, dict[str, Reading]]:
        """Current values by device and property. A device that is out of reach has none."""
        return {
            device: {name: Reading(*reading) for name, reading in readings.items()}
            for device, readings in self._core.read(patterns or ["*"], _names(properties)).items()
        }

    def subscribe(self, *patterns: str, properties: Iterable[str] = ()) -> Subscription:
        patterns = patterns or ("*",)
        return Subscription(self._core.watch(patterns, _names(properties)), patterns)


def _names(properties: Iterable[str]) -> list[str]:
    return [properties] if isinstance(properties, str) else list(properties)
