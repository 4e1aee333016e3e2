"""Four ways to find a node's process, each tried in the situations that `down` meets."""

import fcntl
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import timeit
from contextlib import suppress
from pathlib import Path

FLOCK = "hhqqi4x"


def be_a_node(folder: Path) -> None:
    (folder / "pid").write_text(str(os.getpid()))
    with open(folder / "lock", "w") as lock, socket.socket(socket.AF_UNIX) as name:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        name.bind(f"\0{folder}")
        name.listen(4096)
        print(flush=True)
        signal.pause()


def by_pid_file(folder: Path) -> int | None:
    with suppress(OSError):
        os.kill(pid := int((folder / "pid").read_text()), 0)
        return pid
    return None


def by_lock_file(folder: Path) -> int | None:
    with suppress(OSError), open(folder / "lock") as lock:
        asked = struct.pack(FLOCK, fcntl.F_WRLCK, 0, 0, 0, 0)
        return struct.unpack(FLOCK, fcntl.fcntl(lock, fcntl.F_GETLK, asked))[4] or None
    return None


def by_command_line(folder: Path) -> int | None:
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"%b\0" % bytes(folder)):
                return int(pid)
    return None


def by_socket(folder: Path) -> int | None:
    with suppress(OSError), socket.socket(socket.AF_UNIX) as probe:
        probe.setblocking(False)
        probe.connect(f"\0{folder}")
        return struct.unpack("3i", probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
    return None


def compare() -> None:
    for find in (by_pid_file, by_lock_file, by_command_line, by_socket):
        right = {}
        for case in ("paused", "deleted", "relative", "unreaped"):
            folder = Path(tempfile.mkdtemp())
            argv = [sys.executable, __file__, "." if case == "relative" else str(folder)]
            with subprocess.Popen(argv, cwd=folder, stdout=subprocess.PIPE) as node:
                assert node.stdout and node.stdout.readline()
                if case == "paused":
                    micros = (
                        timeit.Timer("f(d)", globals={"f": find, "d": folder}).timeit(100) * 1e4
                    )
                    node.send_signal(signal.SIGSTOP)
                elif case == "deleted":
                    shutil.rmtree(folder)
                elif case == "unreaped":
                    node.kill()
                    os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT)
                right[case] = find(folder) == (None if case == "unreaped" else node.pid)
                node.kill()
            shutil.rmtree(folder, ignore_errors=True)
        print(f"{find.__name__:16} {micros:6.0f} us {right}")


if __name__ == "__main__":
    if len(sys.argv) > 1:
        be_a_node(Path(sys.argv[1]).resolve())
    else:
        compare()
