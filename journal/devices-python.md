# Devices in Python

## The problem

Beamline hardware usually comes with a Python library. A device needed a C++ plugin.

## Options

| Option | Result |
|---|---|
| A server written in Python | Not built. Ordering, deadlines, deeds and storage would exist twice |
| Embed Python in the hall's device servers | Not built. The hall would depend on one interpreter, and users need their own environment's packages |
| **The C++ server inside the user's Python process** | Chosen. Only drivers' calls take the interpreter's lock, so reads, streams and heartbeats go on while Python is busy |

A long command is a generator. The alternatives were a thread for each, which breaks the promise that a driver's calls are serial, and
`async`, which needs an event loop that one blocking library call would stall for every device. A `yield` is one of the server's own
timers, and cancelling is `close()`.

A generator that is replaced is closed before the new one takes its first step. The other order would let the new one refuse with
nothing changed, but then the old one's `finally: halt()` would stop the new move.
