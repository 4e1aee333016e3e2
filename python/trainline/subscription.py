from collections import deque
from collections.abc import Iterator
from itertools import chain, repeat, takewhile
from typing import Self

from . import _core
from ._core import Event

POLL_S = 0.1  # How soon a blocked call notices Ctrl-C.


class Subscription:
    """Current values, then every change, in order. Iterate over it, from one thread.

    A reader that falls far behind gets a `gap` event for each device whose changes it missed.
    """

    def __init__(self, stream: _core.Stream, patterns: tuple[str, ...]) -> None:
        self._stream = stream
        self._patterns = patterns
        self._unread: deque[Event] = deque()
        self._closed = False

    def poll(self, timeout: float = 0) -> list[Event]:
        """The events so far, after waiting up to `timeout` seconds for the first."""
        if not self._unread:
            self._receive(timeout)
        events = list(self._unread)
        self._unread.clear()
        return events

    def __iter__(self) -> Iterator[Event]:
        while not self._closed:
            if not self._unread:
                self._receive(POLL_S)
            yield from map(deque.popleft, takewhile(bool, repeat(self._unread)))

    def _receive(self, timeout: float) -> None:
        # Python raises KeyboardInterrupt as a call returns, and drops its result. So here and
        # above, events pass from hand to hand only within built-in iterators.
        self._unread.extend(chain.from_iterable(map(self._stream.next, [timeout])))

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._closed = True
        self._stream.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Subscription to {', '.join(self._patterns):.200}{' (closed)' * self._closed}>"
