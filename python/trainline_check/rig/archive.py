"""A hall's archive, which can vanish or hang."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..history import Json
from .hall import Hall
from .preloads import SlowDisks, _build, _replace


def archive_toml(folder: Path) -> str:
    return f"[archive]\ndir = {json.dumps(str(folder))}\n"


def listed(hall: Hall, run: int) -> Json:
    return next(line for line in hall.cli("run", "list").lines() if line["run"] == run)


@contextmanager
def unmounted(folder: Path) -> Iterator[None]:
    """Leaves an empty mount point there. The hall must have been started after `own_mounts()`."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "none", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextmanager
def hung(disk: Path) -> Iterator[None]:
    """No write to this `VolatileDisk` returns, and no process that has begun one can be killed."""
    if not disk.is_mount() or disk.stat().st_dev == disk.parent.stat().st_dev:
        raise OSError(f"{disk} is not a disk of its own")
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)


def behind_link(disks: SlowDisks, node: str, folder: Path, bytes_per_s: float) -> list[str]:
    """As `disks.wrapper`, for a node that also reaches the file system of `folder` by a link."""
    env, preload, *others = disks.wrapper(node)
    library = _build("slow_link", folder.parent)
    link = f"SLOW_LINK={folder.stat().st_dev} {round(bytes_per_s)}"
    return [env, preload.replace("=", f"={library}:", 1), *others, link]


class FileFaults:
    """Start processes under `wrapper`, and one of their operations on a folder can go wrong."""

    def __init__(self, folder: Path) -> None:
        self._order, self._count = folder / "file-fault", folder / "file-fault-count"
        self.wrapper = [
            "env",
            f"LD_PRELOAD={_build('file_fault', folder)}",
            f"FILE_FAULT={self._order}",
            f"FILE_FAULT_COUNT={self._count}",
        ]

    @contextmanager
    def at(self, fault: str, number: int, path: Path) -> Iterator[None]:
        """See file_fault.c for the faults. Operations count from 1."""
        self._count.write_text("")
        _replace(self._order, f"{fault} {number} {path}")
        try:
            yield
        finally:
            self._order.unlink()

    def operations(self) -> int:
        """How many there were under the last order."""
        return self._count.stat().st_size
