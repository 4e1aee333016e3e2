"""The kernel's counts of what TCP has done."""

from pathlib import Path


def tcp_counter(pid: int, name: str) -> int:
    """Of the network namespace that the process is in. `nstat` lists the names, after TcpExt."""
    names, values = Path(f"/proc/{pid}/net/netstat").read_text().splitlines()[:2]
    return int(values.split()[names.split().index(name)])


def payload_received(pid: int) -> int:
    """Bytes that have come to a node with a host of its own, less each TCP packet's headers."""
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()
    size, packets = next(line.split()[1:3] for line in lines if "eth0:" in line)
    return int(size) - 66 * int(packets)
