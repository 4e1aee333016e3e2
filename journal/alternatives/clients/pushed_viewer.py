"""How old a thawed viewer's images are, when it pulls and when it is pushed to.

    PYTHONPATH=python python journal/alternatives/clients/pushed_viewer.py http://127.0.0.1:7405/

A viewer that asks for thousands of messages in advance makes the console behave as a server that
pushes the newest message whenever the socket has room.
"""

import json
import sys
import time

from websockets.sync.client import connect

FREEZE_S = 10


def ages_after_a_freeze(url: str, asked_ahead: int) -> list[float]:
    """Of the images that come before the first fresh one."""
    address = url.replace("http", "ws", 1) + "api/live"
    with connect(address, max_size=None, max_queue=1, proxy=None, close_timeout=0) as socket:
        for _ in range(asked_ahead):
            socket.send("next")
        ages: list[float] = []
        frozen = False
        while True:
            message = json.loads(socket.recv(decode=False).partition(b"\n")[0])
            socket.send("next")
            if message["topic"] != "image":
                continue
            if not frozen:
                frozen = True
                time.sleep(FREEZE_S)
            elif (age := time.time() - message["triggered_at"]) > 1:
                ages.append(age)
            else:
                return ages


for name, ahead in (("pulled", 1), ("pushed", 5000)):
    stale = [round(age, 1) for age in ages_after_a_freeze(sys.argv[1], ahead)]
    print(f"{name}: {len(stale)} stale images, aged {stale} s")
