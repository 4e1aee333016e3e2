"""Finds the highest rate at which nothing is lost."""

import math
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def highest_rate(
    attempt: Callable[[float], T | None], start: float, within: float = 0.08
) -> T | None:
    """Returns what the highest successful attempt returned. A failed one returns None.

    It doubles or halves the rate until the limit is bracketed, then bisects. It gives up below a
    sixteenth of `start`.
    """
    best, good, bad, rate = None, 0.0, math.inf, start
    while bad > good * (1 + within) and rate >= start / 16:
        if (result := attempt(rate)) is None:
            bad = rate
        else:
            best, good = result, rate
        rate = good * 2 if bad == math.inf else math.sqrt(good * bad) if good else bad / 2
        rate = float(f"{rate:.3g}")
    return best
