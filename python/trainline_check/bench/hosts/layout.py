"""Which host runs which node."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass


@dataclass(frozen=True)
class Layout:
    roles: Mapping[str, list[str]]  # The host of each node of a role, in order.
    client: str

    @property
    def hosts(self) -> list[str]:
        return list(dict.fromkeys([*self.nodes.values(), self.client]))

    @property
    def nodes(self) -> dict[str, str]:
        """The host of each node, by the node's name."""
        roles = self.roles.items()
        return {f"{role}-{i}": host for role, hosts in roles for i, host in enumerate(hosts)}

    def nodes_on(self, host: str) -> list[str]:
        return [node for node, its_host in self.nodes.items() if its_host == host]

    def indices_on(self, host: str, role: str) -> list[int]:
        return [index for index, its_host in enumerate(self.roles[role]) if its_host == host]

    def by_role(self, per_host: Mapping[str, float]) -> dict[str, float]:
        """Sums a figure over each role's hosts. The nodes of one host get equal shares of it."""
        sharers = Counter(self.nodes.values())
        return {
            role: sum(per_host.get(host, 0) / sharers[host] for host in hosts)
            for role, hosts in self.roles.items()
            if hosts
        }
