"""Copies its input to its output, with a line `@TIME` before the lines that each read completes.

It runs as a process of its own for each subscriber, so that none waits for another's reader.
"""

import os
import time

if __name__ == "__main__":
    rest = b""
    while chunk := os.read(0, 1 << 20):
        lines, newline, rest = (rest + chunk).rpartition(b"\n")
        if newline:
            os.write(1, b"@%.6f\n%b\n" % (time.time(), lines))
