"""A rising sequence of train IDs that takes no memory for each."""

import operator
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, chain
from typing import Any, overload

_MOST_SHOWN = 10


class TrainIds(Sequence[int]):
    """It is used like a tuple, and is equal to the tuple of its IDs. A slice is a tuple."""

    def __init__(self, ranges: Iterable[range]) -> None:
        self._ranges = [it for it in ranges if it]
        self._starts = [0, *accumulate(map(len, self._ranges))]

    def __len__(self) -> int:
        return self._starts[-1]

    @overload
    def __getitem__(self, index: int) -> int: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[int, ...]: ...

    def __getitem__(self, index: int | slice) -> int | tuple[int, ...]:
        if isinstance(index, slice):
            return tuple(self[it] for it in range(len(self))[index])
        place = range(len(self))[index]
        which = bisect_right(self._starts, place) - 1
        return self._ranges[which][place - self._starts[which]]

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(self._ranges)

    def __contains__(self, train: Any) -> bool:
        return self._find(train) is not None

    def index(self, value: Any, start: int = 0, stop: int | None = None) -> int:
        place = self._find(value)
        if place is None or place not in range(len(self))[start:stop]:
            raise ValueError(f"{value!r} is not among the trains")
        return place

    def _find(self, train: Any) -> int | None:
        try:
            place = bisect_left(self, train)
        except TypeError:
            return None
        return place if place < len(self) and self[place] == train else None

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, TrainIds | tuple):
            return NotImplemented
        return len(self) == len(other) and all(map(operator.eq, self, other))

    def __hash__(self) -> int:
        return hash(tuple(self))

    def __repr__(self) -> str:
        if len(self) <= _MOST_SHOWN:
            return repr(tuple(self))
        return f"<{len(self)} train IDs from {self[0]} to {self[-1]}>"
