"""Finds the highest rate at which nothing is lost."""

import math
from collections.abc import Callable, Iterator
from typing import TypeVar

T = TypeVar("T")


class RateSearch:
    """Iterate over it for the rates to try, and `note` how each one went.

    It doubles or halves the rate until the limit is bracketed, then bisects. It gives up below a
    sixteenth of `start`.
    """

    def __init__(self, start: float, within: float = 0.08) -> None:
        self.good = 0.0  # The highest rate that has succeeded.
        self._bad = math.inf
        self._start = self._rate = start
        self._within = within

    def __iter__(self) -> Iterator[float]:
        while self._bad > self.good * (1 + self._within) and self._rate >= self._start / 16:
            yield self._rate

    def note(self, succeeded: bool) -> None:
        if succeeded:
            self.good = self._rate
        else:
            self._bad = self._rate
        good, bad = self.good, self._bad
        rate = good * 2 if bad == math.inf else math.sqrt(good * bad) if good else bad / 2
        self._rate = float(f"{rate:.3g}")


def highest_rate(attempt: Callable[[float], T | None], start: float) -> T | None:
    """Returns what the highest successful attempt returned. A failed one returns None."""
    best, search = None, RateSearch(start)
    for rate in search:
        result = attempt(rate)
        search.note(result is not None)
        best = best if result is None else result
    return best
