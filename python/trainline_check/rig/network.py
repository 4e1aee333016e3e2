"""Gives chosen nodes a host of their own, whose link can be capped or cut.

Each such host is a network namespace on a bridge. The other nodes, and clients, are on the
bridge's own address. Use it inside `own_ports()`.
"""

import os
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from . import injected
from .waiting import wait_for

HOME = "198.18.0.1"
MTU = 9000
HOST_QUEUE_KIB = 8192  # Linux queues 1,000 packets or more for a network card.


class Network:
    def __init__(self, nodes: Sequence[str], segments: int = 1) -> None:
        self._segments = segments  # Of one packet in the kernel. More stands for offloading.
        self.sender_queue_kib = 256  # Inside a capped host. Later caps use it.
        self.addresses = {node: f"198.18.0.{2 + index}" for index, node in enumerate(nodes)}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        self._caps: dict[str, list[tuple[float, float]]] = {}
        self._run(None, f"ip link add switch mtu {MTU} type bridge")
        self._run(None, "ip link set switch addrgenmode none")
        # A bridge with no address of its own changes it as ports are added.
        self._run(None, "ip link set switch address 02:00:00:00:00:01 up")
        self._run(None, f"ip address add {HOME}/24 dev switch")
        for node in nodes:
            self._add_host(node)
        # A browser drops its requests when a link or an address changes. So no device here makes
        # itself an IPv6 address, which takes 2 s, and the bridge has settled before it is used.
        show = ["ip", "link", "show", "switch"]
        wait_for("the bridge", lambda: b"state UP" in subprocess.check_output(show))

    def prefix(self, node: str | None) -> list[str]:
        """Put before a command to run it on the node's host."""
        if node not in self._holders:
            return []
        return ["nsenter", "--target", str(self._holders[node].pid), "--net"]

    @contextmanager
    def cut(self, sender: str | None, receiver: str | None) -> Iterator[None]:
        """Silently drops packets in one direction. None stands for all other hosts."""
        places = [(sender, "saddr"), (receiver, "daddr")]
        match = " ".join(f"ip {end} {self.addresses[node]}" for node, end in places if node)
        table = f"ip cut-{sender}-{receiver}"
        # At the receiver, because a sender's kernel notices a drop on its own host.
        hosts = [receiver] if receiver else [None, *(n for n in self.addresses if n != sender)]
        chain = f"chain arriving {{ type filter hook input priority 0 ; {match} drop ; }}"
        for host in hosts:
            self._run(host, f"nft table {table} {{ {chain} ; }}")
        try:
            with injected.lasting("cut", *filter(None, (sender, receiver))):
                yield
        finally:
            for host in hosts:
                self._run(host, f"nft delete table {table}")

    @contextmanager
    def cuts(self, pairs: Iterable[tuple[str | None, str | None]]) -> Iterator[None]:
        with ExitStack() as stack:
            for sender, receiver in pairs:
                stack.enter_context(self.cut(sender, receiver))
            yield

    @contextmanager
    def lossy(self, node: str, percent: int) -> Iterator[None]:
        """The node's link silently drops that share of the packets, in both directions."""
        ends = [(None, node), (node, "eth0")]
        table = f"netdev loss-{node}"
        for host, device in ends:
            hook = f'type filter hook ingress device "{device}" priority 0'
            rule = f"numgen random mod 100 <= {percent - 1} drop"
            self._run(host, f"nft table {table} {{ chain arriving {{ {hook} ; {rule} ; }} ; }}")
        try:
            with injected.lasting("cut" if percent == 100 else "slow", node):
                yield
        finally:
            for host, _ in ends:
                self._run(host, f"nft delete table {table}")

    @contextmanager
    def capped(self, node: str, bytes_per_s: float, outward: float = 1) -> Iterator[None]:
        """Limits the node's link in both directions. Its queue holds a port's default 256 KiB.

        The node may send `outward` times as fast. Caps may be nested, and the innermost applies.
        """
        caps = self._caps.setdefault(node, [])
        caps.append((bytes_per_s, outward * bytes_per_s))
        self._shape(node)
        try:
            with injected.lasting("slow", node):
                yield
        finally:
            caps.pop()
            self._shape(node)

    def close(self) -> None:
        for holder in self._holders.values():
            holder.communicate()

    def _shape(self, node: str) -> None:
        for direction, (host, device) in enumerate([(None, node), (node, "eth0")]):
            if caps := self._caps[node]:
                rate = int(caps[-1][direction])
                queue_kib = self.sender_queue_kib if host else 256
                shaper = f"tbf rate {rate}bps burst {max(32_768, rate // 100)} limit {queue_kib}kb"
                self._run(host, f"tc qdisc replace dev {device} root {shaper}")
            else:
                self._run(host, f"tc qdisc delete dev {device} root")

    def _add_host(self, node: str) -> None:
        # `cat` keeps the namespace alive until this process closes the pipe, or dies.
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        self._holders[node] = holder
        home = os.readlink("/proc/thread-self/ns/net")
        wait_for("a namespace", lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != home, 10, 0.01)
        peer = f"peer name eth0 mtu {MTU} netns {holder.pid}"
        self._run(None, f"ip link add name {node} mtu {MTU} type veth {peer}")
        self._run(None, f"ip link set dev {node} addrgenmode none")
        self._run(None, f"ip link set dev {node} master switch up")
        self._run(node, f"ip address add {self.addresses[node]}/24 dev eth0")
        self._run(node, f"ip link set eth0 gso_max_segs {self._segments} up")
        self._run(node, "ip link set lo up")

    def _run(self, host: str | None, command: str) -> None:
        subprocess.run([*self.prefix(host), *command.split()], check=True)
