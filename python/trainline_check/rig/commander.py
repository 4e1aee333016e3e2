"""A long-lived client of the Python package, which prints each command and then its outcome.

Usage: commander.py CONFIG DEVICES FIRST_VALUE TIMEOUT_S. Unlike a shell command, it already knows
the servers when a fault begins, so its commands are sent into the fault. It also moves and stops
the devices STAGE/n, without waiting for one command to end before it gives the next.
"""

import itertools
import json
import os
import random
import sys
import threading
import time
from collections.abc import Callable

import trainline
from trainline import errors

THREADS, PAUSE_S = 8, 0.04
STAGES = 3
CODES = {errors.Failed: 1, errors.Invalid: 2, errors.Refused: 3, errors.Unknown: 4}


def say(**fields: object) -> None:
    os.write(1, json.dumps(fields).encode() + b"\n")


def main(config: str, devices: int, first_value: int, timeout_s: float) -> None:
    hall, values = trainline.connect(config), itertools.count(first_value)

    def give(act: Callable[..., object], device: str, name: str, **facts: str) -> None:
        value, code, cause = next(values), 0, ""
        say(value=value, device=device, given_at=time.time(), timeout_s=timeout_s, **facts)
        try:
            act(device, name, value, timeout=timeout_s)
        except errors.TrainlineError as error:
            code, cause = CODES[type(error)], str(error)
        say(value=value, code=code, ended_at=time.time(), cancelled="stop cancelled" in cause)

    def load(seed: int) -> None:
        dice = random.Random(seed)
        while True:
            give(hall.set, f"LOAD/{dice.randrange(devices)}", "setpoint")
            time.sleep(PAUSE_S)

    for thread in range(THREADS):
        threading.Thread(target=load, args=[first_value + thread]).start()

    dice = random.Random(first_value)
    kinds = [("move", hall.set, "aim"), ("setting", hall.set, "level"), ("stop", hall.call, "stop")]
    while True:
        kind, act, name = dice.choice(kinds)
        arguments = [act, f"STAGE/{dice.randrange(STAGES)}", name]
        facts = {"client": str(first_value), "kind": kind}
        threading.Thread(target=give, args=arguments, kwargs=facts).start()
        time.sleep(PAUSE_S)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4]))
