"""The state of the mesh at one instant of a record. Addresses and prefixes are hexadecimal strings."""

from collections import defaultdict

NETWORK_DIGITS = 20
# Index 0 is a locator, 1 to 6 are the group levels, and the last is fd76::/16.
PREFIX_DIGITS = [32, 30, 28, 26, 24, 22, NETWORK_DIGITS, 4]


class MeshModel:
    def __init__(self, plan):
        self.neighbors = defaultdict(set)
        for first, second in plan["links"]:
            self.neighbors[first].add(second)
            self.neighbors[second].add(first)
        self.running, self.powered, self.failed_directions = set(), set(), set()
        self.locators = defaultdict(set)
        self.routes = defaultdict(dict)  # node -> prefix -> metric -> next hop
        self.group_ids = {}  # (node, locator) -> group IDs, level 1 first
        self.identities = defaultdict(list)
        self.components = {}

    def apply_operation(self, operation):
        name = operation["op"]
        for node in operation.get("nodes", []):
            (self.running.add if name in ("start", "restart", "resume") else self.running.discard)(node)
            (self.powered.discard if name == "power_off" else self.powered.add)(node)
            if name not in ("pause", "resume"):
                self.identities[node] = []
        for first, second in operation.get("links", []):
            if name == "link_up":
                self.failed_directions -= {(first, second), (second, first)}
            elif name == "link_cut_one_way":
                self.failed_directions.add((first, second))
            else:
                self.failed_directions |= {(first, second), (second, first)}
        self.components = {node: part for part in self.find_parts(self.running) for node in part}

    def apply_route(self, entry):
        table = self.routes[entry["node"]]
        next_hops = table.setdefault(entry["prefix"], {})
        next_hops[entry["metric"]] = entry["peer"]
        if not entry["present"]:
            del next_hops[entry["metric"]]
        if not next_hops:
            del table[entry["prefix"]]

    def is_true_link(self, first, second):
        is_two_way = self.failed_directions.isdisjoint([(first, second), (second, first)])
        return is_two_way and first in self.running and second in self.running

    def are_connected(self, source, target):
        return target in self.components.get(source, ())

    def find_parts(self, nodes):
        """Returns the connected components of the true graph restricted to nodes."""
        remaining, parts = set(nodes), []
        while remaining:
            part = [remaining.pop()]
            for node in part:
                peers = {peer for peer in self.neighbors[node] & remaining if self.is_true_link(node, peer)}
                remaining -= peers
                part += peers
            parts.append(frozenset(part))
        return parts

    def get_groups(self):
        """Returns the running locator holders of each group ID, and its members, which include identities."""
        holders, members = defaultdict(set), defaultdict(set)
        for node in self.running:
            for address in self.locators[node]:
                for group_id in self.group_ids.get((node, address), []):
                    holders[group_id].add(node)
                    members[group_id].add(node)
            for identity in self.identities[node]:
                for group_id in identity:
                    members[group_id].add(node)
        return holders, members

    def list_prefixes(self, group_id, nodes):
        return {
            address[:digit_count]
            for node in nodes
            for address in self.locators[node]
            for digit_count, other_id in zip(PREFIX_DIGITS[1:], self.group_ids.get((node, address), []))
            if other_id == group_id
        }

    def find_holder_parts(self, members, holders):
        return [part & holders for part in self.find_parts(members) if part & holders]

    def find_split_groups(self):
        """Returns the holders in each part, largest first, of each group that has several parts."""
        holders, members = self.get_groups()
        splits = {}
        for group_id, nodes in holders.items():
            parts = self.find_holder_parts(members[group_id], nodes)
            if len(parts) > 1:
                splits[group_id] = sorted(parts, key=len, reverse=True)
        return splits

    def get_next_hop(self, node, address):
        table = self.routes[node]
        for digit_count in PREFIX_DIGITS:
            if next_hops := table.get(address[:digit_count]):
                return next_hops[min(next_hops)]
        return None

    def can_forward(self, node, peer):
        return peer in self.powered and (node, peer) not in self.failed_directions

    def find_sources(self, target, address, is_usable):
        """Returns the nodes whose walk to address reaches target over hops that satisfy is_usable."""
        sources = [target]
        for node in sources:
            for peer in self.neighbors[node]:
                if peer != target and self.get_next_hop(peer, address) == node and is_usable(peer, node):
                    sources.append(peer)
        return set(sources)

    def walk_routes(self, source, address):
        path = [source]
        while address not in self.locators[path[-1]]:
            peer = self.get_next_hop(path[-1], address)
            if peer is None:
                return "no route", path
            if peer in path or not self.can_forward(path[-1], peer):
                return "loop" if peer in path else "failed link", [*path, peer]
            path.append(peer)
        return "delivered", path

    def describe_walks(self, source, target):
        walks = {address: self.walk_routes(source, address) for address in sorted(self.locators[target])}
        return f"walks from {source} to {target}: {walks}"
