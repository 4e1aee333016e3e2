"""A long-lived client of the Python package, which prints each command and then its outcome.

Usage: commander.py CONFIG DEVICES FIRST_VALUE TIMEOUT_S. Unlike a shell command, it already knows
the servers when a fault begins, so its commands are sent into the fault.
"""

import itertools
import json
import os
import random
import sys
import threading
import time

import trainline
from trainline import errors

THREADS, PAUSE_S = 8, 0.04
CODES = {errors.Failed: 1, errors.Invalid: 2, errors.Refused: 3, errors.Unknown: 4}


def say(**fields: object) -> None:
    os.write(1, json.dumps(fields).encode() + b"\n")


def main(config: str, devices: int, first_value: int, timeout_s: float) -> None:
    hall, values = trainline.connect(config), itertools.count(first_value)

    def command(seed: int) -> None:
        dice = random.Random(seed)
        while True:
            device, value = hall[f"LOAD/{dice.randrange(devices)}"], next(values)
            say(value=value, device=device.name, given_at=time.time(), timeout_s=timeout_s)
            try:
                device.set("setpoint", value, timeout=timeout_s)
                code = 0
            except errors.TrainlineError as error:
                code = CODES[type(error)]
            say(value=value, code=code, ended_at=time.time())
            time.sleep(PAUSE_S)

    for thread in range(THREADS):
        threading.Thread(target=command, args=[first_value + thread]).start()


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4]))
