"""bench_device_load's subscriber, in Python. Usage: python_subscriber.py CONFIG DEVICES"""

import json
import statistics
import sys
import time
from collections import Counter

import trainline


def main() -> None:
    began = time.time()
    hall = trainline.connect(sys.argv[1])
    subscription = hall.subscribe("*")
    counts: dict[str, int] = {}
    while len(counts) < int(sys.argv[2]):
        counts |= {e.device: e.value for e in subscription.poll(1) if e.property == "count"}
    print(json.dumps({"subscribe_s": time.time() - began}), flush=True)

    opens, closes = map(float, input().split())
    updates = skipped = marks = 0
    delays: Counter[float] = Counter()  # Of the first event of each poll.
    while time.time() < closes + 1:
        events = subscription.poll(1)
        if events and opens <= events[0].time < closes:
            delays[round(time.time() - events[0].time, 4)] += 1
        for _, device, name, value, made in events:
            if name == "count":
                skipped += value != counts[device] + 1
                counts[device] = value
                updates += opens <= made < closes
            elif not name:
                marks += 1
    subscription.close()

    counter, took = hall["LOAD/5"], []
    for value in range(1000):
        began = time.time()
        counter.setpoint = value
        took.append(time.time() - began)
    result = {"updates": updates, "skipped": skipped, "marks": marks, "delays": [*delays.items()]}
    print(json.dumps({**result, "set_ms": statistics.median(took) * 1e3}))


if __name__ == "__main__":
    main()
