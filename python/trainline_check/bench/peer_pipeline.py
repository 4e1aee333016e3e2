"""The processes of the peer pipeline, whose program is in bench/peer_nodes."""

import os
import subprocess
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from ..rig.waiting import wait_for

# ZeroMQ allocates each message. These make malloc keep its memory, in huge pages.
_MALLOC = ("mmap_max=0", f"trim_threshold={1 << 40}", f"top_pad={64 << 20}", "hugetlb=1")


@dataclass(frozen=True)
class PeerProgram:
    path: Path
    bitshuffle: Path
    block_pixels: int
    message_bytes: int


class Node:
    """One process, in a process group of its own, and the lines that it has printed."""

    def __init__(self, name: str, argv: list[str]) -> None:
        self.name = name
        self.process = subprocess.Popen(
            argv,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"GLIBC_TUNABLES": ":".join(f"glibc.malloc.{t}" for t in _MALLOC)},
            start_new_session=True,
        )
        self._lines: list[list[str]] = []
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def said(self, word: str) -> list[list[str]]:
        """The rest of each line that starts with this word."""
        return [line[1:] for line in self._lines[:] if line[0] == word]

    def await_word(self, word: str, timeout_s: float = 120) -> list[str]:
        def heard() -> list[list[str]]:
            ended = not self._reader.is_alive()
            if not (lines := self.said(word)) and ended:
                raise OSError(f"the peer's {self.name} ended with {self.process.wait()}")
            return lines

        return wait_for(f"{self.name} to say {word}", heard, timeout_s, every_s=0.02)[0]

    def tell(self, numbers: Iterable[int]) -> None:
        print(*numbers, file=self.process.stdin, flush=True)

    def finish(self) -> None:
        """Closes its input, and waits until it has ended well."""
        assert self.process.stdin
        self.process.stdin.close()
        self._reader.join()
        if self.process.wait() != 0:
            raise OSError(f"the peer's {self.name} ended with {self.process.returncode}")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def _read(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            self._lines.append(line.split())


class Pipeline:
    def __init__(self, program: PeerProgram, config: Path) -> None:
        self._program = program
        self._config = config
        self._nodes: list[Node] = []

    def start(self, role: str, count: int, trains: int) -> list[Node]:
        program = self._program
        options = {
            "config": self._config,
            "trains": trains,
            "bitshuffle": program.bitshuffle,
            "block-pixels": program.block_pixels,
            "message-bytes": program.message_bytes,
        }
        argv = [str(program.path), *(f"--{name}={value}" for name, value in options.items()), role]
        for index in range(count):
            self._nodes.append(Node(f"{role}-{index}", [*argv, str(index)]))
        return self._nodes[-count:]

    def close(self) -> None:
        for node in self._nodes:
            node.kill()
