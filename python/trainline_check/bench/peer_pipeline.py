"""The processes of the peer pipeline, whose program is in bench/peer_nodes."""

import argparse
import os
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from ..rig.waiting import wait_for

# ZeroMQ allocates each message. These make malloc keep its memory, in huge pages.
_MALLOC = ("mmap_max=0", f"trim_threshold={1 << 40}", f"top_pad={64 << 20}", "hugetlb=1")
_QUIET_S = 10  # With nothing saved for this long after the run, the rest is lost.

SavedAt = dict[int, dict[int, float]]  # By train, then by module.


@dataclass(frozen=True)
class PeerProgram:
    path: Path
    bitshuffle: Path
    block_pixels: int
    message_bytes: int

    @staticmethod
    def add_options(parser: argparse._ActionsContainer) -> None:
        add = parser.add_argument
        add("--message-kib", type=int, default=4096, help="of raw frames in one ZeroMQ message")
        add("--block-pixels", type=int, default=16384, help="that bitshuffle takes at a time")
        add("--bitshuffle", type=Path, help="the HDF5 plugin that holds the library")
        add("--peer-program", type=Path, help="bench/peer_nodes, built")

    @classmethod
    def of(cls, options: argparse.Namespace) -> "PeerProgram":
        if not (options.peer_program and options.bitshuffle):
            raise OSError("the peer needs --peer-program and --bitshuffle")
        message_bytes = options.message_kib << 10
        return cls(options.peer_program, options.bitshuffle, options.block_pixels, message_bytes)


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

    def hang_up(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()

    def finish(self) -> None:
        """Closes its input, and waits until it has ended well."""
        self.hang_up()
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

    def start(self, role: str, indices: Iterable[int], trains: int) -> list[Node]:
        program = self._program
        options = {
            "config": self._config,
            "trains": trains,
            "bitshuffle": program.bitshuffle,
            "block-pixels": program.block_pixels,
            "message-bytes": program.message_bytes,
        }
        argv = [str(program.path), *(f"--{name}={value}" for name, value in options.items()), role]
        nodes = [Node(f"{role}-{index}", [*argv, str(index)]) for index in indices]
        self._nodes += nodes
        return nodes

    def close(self) -> None:
        for node in self._nodes:
            node.kill()


def await_saved(writers: list[Node], first: int, fragments: int) -> list[list[str]]:
    """Call it once the run is sent. Returns the train, module and time of each saved fragment."""
    lines: list[list[str]] = []
    progress_at = time.monotonic()
    while len(lines) < fragments and time.monotonic() < progress_at + _QUIET_S:
        time.sleep(0.1)
        before = len(lines)
        lines = [line for node in writers for line in node.said("saved") if int(line[0]) >= first]
        if len(lines) > before:
            progress_at = time.monotonic()
    return lines


def by_train(lines: Iterable[list[str]]) -> SavedAt:
    saved_at: SavedAt = defaultdict(dict)
    for train, module, at in lines:
        saved_at[int(train)][int(module)] = float(at)
    return saved_at


def check_files(
    checkers: Mapping[int, Node], first: int, saved_at: SavedAt
) -> tuple[int, int, list[str]]:
    """Takes a checker for each module. Returns the pixels checked, their bytes, and any flaws."""
    for module, node in checkers.items():
        node.tell([first, *sorted(train for train, at in saved_at.items() if module in at)])
    for node in checkers.values():
        node.hang_up()
    pixels, stored_bytes, violations = 0, 0, []
    for module, node in checkers.items():
        node.finish()
        checked, wrong_frames, size = map(int, node.await_word("checked"))
        pixels += checked
        stored_bytes += size
        if wrong_frames:
            violations.append(f"module {module} has {wrong_frames} wrong frames")
    return pixels, stored_bytes, violations
