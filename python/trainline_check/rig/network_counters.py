"""The kernel's counts of what TCP has done."""

from pathlib import Path


def tcp_counter(pid: int, name: str) -> int:
    """Of the network namespace that the process is in. `nstat` lists the names, after TcpExt."""
    names, values = Path(f"/proc/{pid}/net/netstat").read_text().splitlines()[:2]
    return int(values.split()[names.split().index(name)])
