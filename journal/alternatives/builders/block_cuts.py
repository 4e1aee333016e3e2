"""Four ways to cut trains into blocks, in a model with no links or pixels. See journal/blocks.md.

Run it with no arguments. Each row is the worst or the sum of 50 seeds.
"""

import heapq
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import accumulate, count

LINGER_S, TAKEOVER_S, BUFFER_S, STORE_S, RUN_S = 0.04, 0.3, 2.0, 0.05, 8.0
SEEDS = 50


@dataclass(frozen=True)
class Traffic:
    cell: int  # The most trains in a block, by the configured rate.
    interval: Callable[[random.Random], float]


TRAFFIC = {
    "2 kHz": Traffic(64, lambda _: 1 / 2000),
    "2 kHz, pausing": Traffic(64, lambda it: 1.5 if it.random() < 1 / 1500 else 1 / 2000),
    "200 Hz of 2 kHz": Traffic(64, lambda _: 1 / 200),
    "5 kHz of 40 kHz": Traffic(1024, lambda _: 1 / 5000),
    "single triggers": Traffic(64, lambda it: it.uniform(0.2, 1)),
}


def cuts(way: str, times: list[float], cell: int, begin: int) -> Iterator[tuple[float, range]]:
    """When one front-end would offer which trains, if it saw them at these times."""
    while begin < len(times):
        end = min(len(times), (begin // cell + 1) * cell)
        is_full = end % cell == 0
        due = times[begin] + LINGER_S
        if way == "wait" or (is_full and times[end - 1] <= due):
            yield (times[end - 1] if is_full else RUN_S), range(begin, end)
        elif way == "singles":
            yield from ((max(due, times[it]), range(it, it + 1)) for it in range(begin, end))
        else:
            end = next((it for it in range(begin, end) if times[it] > due), end)
            yield due, range(begin, end)
        begin = end


@dataclass
class Result:
    slowest_s: float = 0
    attempts: int = 0
    stored_but_lost: int = 0
    decided_twice: int = 0


def record(way: str, traffic: Traffic, faults: bool, seed: int, result: Result) -> None:
    """With faults, two front-ends choose for 1 s of a stall of 3 s of the control nodes."""
    dice = random.Random(seed)
    times = []
    for time in accumulate(traffic.interval(dice) for _ in count()):
        if time > RUN_S:
            break
        times.append(time)
    stall = dice.uniform(1, 3) if faults else 2 * RUN_S
    offers = list(cuts(way, times, traffic.cell, 0))
    doubled = [it for at, it in offers if stall <= at < stall + 1]
    if doubled:
        lag = accumulate((it + dice.uniform(0, 0.01) for it in times), max)
        offers += [
            (at + TAKEOVER_S * dice.random(), trains)
            for at, trains in cuts(way, list(lag), traffic.cell, doubled[0].start)
            if trains.start < doubled[-1].stop
        ]

    proposals: list[tuple[float, int, int]] = []
    stored = [float("inf")] * len(times)

    def attempt(at: float, trains: range) -> None:
        result.attempts += 1
        at += STORE_S * dice.uniform(1, 2)
        for train in trains:
            stored[train] = min(stored[train], at)
        if stall <= at < stall + 3:
            at = stall + 3 + dice.uniform(0, 0.05)
        heapq.heappush(proposals, (at, trains.start, trains.stop))

    for at, trains in offers:
        attempt(at, trains)
    verdicts = [0] * len(times)
    while proposals:
        at, first, end = heapq.heappop(proposals)
        undecided = [it for it in range(first, end) if not verdicts[it]]
        if way == "planted":  # It looks only at the block's key.
            undecided = [] if verdicts[first] else list(range(first, end))
        elif way != "trim" and len(undecided) < end - first:
            for train in undecided:
                if at - times[train] < BUFFER_S:
                    attempt(at, range(train, train + 1))
            continue
        for train in undecided:
            verdicts[train] += 1
    waits = (at - time for at, time in zip(stored, times, strict=True))
    result.slowest_s = max(result.slowest_s, *waits)
    result.stored_but_lost += verdicts.count(0)
    result.decided_twice += sum(it > 1 for it in verdicts)


def main() -> None:
    print("| Traffic | Way | Slowest (s) | Attempts a second | With faults: lost | Decided twice |")
    for name, traffic in TRAFFIC.items():
        for way in ("wait", "singles", "refuse", "trim", "planted"):
            healthy, faulty = Result(), Result()
            for seed in range(SEEDS):
                record(way, traffic, False, seed, healthy)
                record(way, traffic, True, seed, faulty)
            print(
                f"| {name} | {way} | {healthy.slowest_s:.2f} "
                f"| {healthy.attempts / SEEDS / RUN_S:.0f} "
                f"| {faulty.stored_but_lost} | {faulty.decided_twice} |"
            )


if __name__ == "__main__":
    main()
