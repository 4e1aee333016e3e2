"""Hosts devices in this process, with the same C++ server that the hall's own nodes run."""

import atexit
import logging
import signal
import threading
import time
import tomllib
from os import PathLike
from pathlib import Path
from typing import Self

from . import _core
from ._declaration import declare
from .driver import Driver
from .errors import Failed, Invalid

_LOOK_EVERY_S = 0.05
_ECHOES_WITHIN_S = 3  # A signal may come both from its sender and from a wrapper.

log = logging.getLogger(__name__)


class Server:
    """Drives, on threads of its own, the devices whose tables have `server = name`.

    A table's `class` is the name of one of `classes`. Settings and history are kept in `folder`, by
    default data_dir/name. A `with` block begins when the devices take commands.
    """

    def __init__(
        self,
        config: str | PathLike[str],
        name: str,
        *classes: type[Driver],
        folder: str | PathLike[str] | None = None,
    ) -> None:
        checked = _core.Config(config)
        tables = tomllib.loads(Path(config).read_text(encoding="utf-8-sig")).get("devices", [])
        declared = {cls.__name__: declare(cls, tables) for cls in classes}
        if len(declared) < len(set(classes)):
            raise Invalid("two of the classes have the same name")
        self._core = _core.Server(checked, name, folder, declared)
        self._name = name
        self._conflict = ""
        self._started = threading.Event()  # Or never will be.
        self._closing = threading.Event()
        self._closed = threading.Event()
        threading.Thread(target=self._keep, name=f"server {name}", daemon=True).start()
        atexit.register(self.close)

    def _keep(self) -> None:
        told: list[str] = []
        try:
            while not self._conflict and not self._closing.wait(_LOOK_EVERY_S):
                ready, warnings, self._conflict = self._core.standing()
                for warning in warnings:
                    if warning not in told:
                        log.warning("%s: %s", self._name, warning)
                told = warnings
                if ready:
                    self._started.set()
        finally:
            self._core.close()
            self._closed.set()
            self._started.set()

    def wait(self) -> None:
        """Returns when the server is closed. Raises Failed if another has taken its devices."""
        self._closed.wait()
        if self._conflict:
            raise Failed(self._conflict)

    def close(self) -> None:
        """Closes the drivers, and hands the devices back."""
        self._closing.set()
        self._closed.wait()
        atexit.unregister(self.close)

    def __enter__(self) -> Self:
        try:
            self._started.wait()
            if self._conflict:
                raise Failed(self._conflict)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def serve(
    config: str | PathLike[str],
    name: str,
    *classes: type[Driver],
    folder: str | PathLike[str] | None = None,
) -> None:
    """Runs a `Server` until Ctrl-C or SIGTERM. Only the main thread may call it.

    If the drivers take over 3 s to close, another such signal ends the process at once.
    """
    first_at: float | None = None

    def on_signal(number: int, _frame: object) -> None:
        nonlocal first_at
        if first_at is None:
            first_at = time.monotonic()
            raise KeyboardInterrupt
        if time.monotonic() - first_at > _ECHOES_WITHIN_S:
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

    numbers = [signal.SIGTERM]
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        numbers.append(signal.SIGINT)
    before = {number: signal.signal(number, on_signal) for number in numbers}
    try:
        with Server(config, name, *classes, folder=folder) as server:
            server.wait()
    except KeyboardInterrupt:
        pass
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
