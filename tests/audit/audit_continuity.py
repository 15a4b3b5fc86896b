"""Judges what must outlive a daemon restart or a move: locators, traffic and TCP connections."""

import math
from itertools import pairwise

from audit_model import NETWORK_DIGITS
from audit_traffic import MAX_ROUND_TRIP_S
from audit_verdicts import SPLIT_LIMIT_S

MAX_INTERRUPTION_S = 3.5  # The documented 4 s include the start of the new daemon.
STALL_LEASE_FRACTION = 1 / 16  # A paused daemon keeps its adjacencies for this part of the lease.
RENEWAL_LEASE_FRACTION = 1 / 2
RETRANSMISSION_MARGIN_S = 10


class RestartJudge:
    """Judges each restart or pause that overlaps no other operation, and no repair after another fault."""

    def __init__(self, traffic, entries, lease_s):
        self.traffic, self.mesh, self.verdicts = traffic, traffic.mesh, traffic.verdicts
        self.lease_s = lease_s
        operations = [entry for entry in entries if entry["type"] == "operation"]
        self.return_operations = {
            first["t"]: second
            for first, second in pairwise(operations)
            if first["op"] in ("kill", "stop", "pause") and first["nodes"] == second.get("nodes")
            if second["op"] == "resume" or second.get("state") == "intact"
        }
        self.repair_deadline, self.return_operation = -math.inf, None
        self.lossless_nodes, self.has_failed_groups = frozenset(), False
        self.kept_locators = set()  # (node, locator), required until the next operation
        self.return_times = {}  # (node, locator) -> time, until the locator is renewed

    def prepare_operation(self, entry, is_fault):
        """Call this before the mesh model applies entry."""
        time = entry["t"]
        if entry is self.return_operation:
            (node,) = entry["nodes"]
            if not self.lossless_nodes and self.has_intact_groups(node):
                self.kept_locators = {(node, address) for address in self.mesh.locators[node]}
            self.return_times = dict.fromkeys(self.kept_locators, time) | self.return_times
            return
        self.lossless_nodes, self.kept_locators, self.has_failed_groups = frozenset(), set(), False
        self.return_operation = self.return_operations.get(time) if time > self.repair_deadline else None
        if self.return_operation and self.traffic.is_migrating(time, entry["nodes"][0]):
            self.return_operation = None
        stall_limit_s = self.lease_s * STALL_LEASE_FRACTION if entry["op"] == "pause" else math.inf
        if self.return_operation and self.return_operation["t"] - time < min(
            MAX_INTERRUPTION_S, stall_limit_s
        ):
            (node,) = entry["nodes"]
            self.lossless_nodes = self.mesh.components.get(node, frozenset())
            self.kept_locators = {(node, address) for address in self.mesh.locators[node]}
        elif is_fault or self.repair_deadline > -math.inf:
            self.repair_deadline, self.return_times = time + SPLIT_LIMIT_S, {}

    def finish_operation(self, entry):
        """Call this after the mesh model applies entry. A long absence may make a group fail."""
        if self.return_operation is None or entry is self.return_operation:
            return
        if entry["op"] == "pause" and self.lossless_nodes:
            return  # The daemon keeps its adjacencies.
        mesh, (node,), (_, members) = self.mesh, entry["nodes"], self.mesh.get_groups()
        group_ids = {
            group_id for address in mesh.locators[node] for group_id in mesh.group_ids[node, address]
        }
        member_count = min((len(members[group_id]) for group_id in group_ids), default=math.inf)
        if self.lossless_nodes:
            has_failed = entry["op"] == "kill" and member_count == 0  # The only slot table is lost.
        else:
            has_failed = member_count <= 1 or mesh.find_split_groups()
        if has_failed:
            self.lossless_nodes, self.kept_locators, self.has_failed_groups = frozenset(), set(), True

    def has_intact_groups(self, node):
        """Returns whether the absence of node split no group, and each of its groups has kept its prefix."""
        mesh, (holders, _) = self.mesh, self.mesh.get_groups()
        return not self.has_failed_groups and all(
            mesh.neighbors[node] & holders[group_id]
            and mesh.list_prefixes(group_id, holders[group_id]) == mesh.list_prefixes(group_id, [node])
            for address in mesh.locators[node]
            for group_id in mesh.group_ids[node, address]
        )

    def check_locators(self, time, refresh_times, splits):
        self.has_failed_groups |= bool(splits)
        for key in self.kept_locators:
            message = "node {} did not keep {} across its restart or pause".format(*key)
            since = self.return_operation["t"] - MAX_INTERRUPTION_S
            self.verdicts.check_rule(
                "restart_safety.reclaim", key in refresh_times, time, message, key, since
            )
        for key, start in list(self.return_times.items()):
            is_renewed = refresh_times.get(key, math.inf) > start
            if is_renewed or time - start > self.lease_s * RENEWAL_LEASE_FRACTION:
                del self.return_times[key]
                message = "node {} has not renewed {} since it returned at {:.1f} s".format(*key, start)
                self.verdicts.check_rule("restart_safety.renewal", is_renewed, time, message)

    def judge_round(self, entry):
        time, pair = entry["t"], (entry["source"], entry["target"])
        if not self.lossless_nodes.issuperset(pair):
            return
        is_established = entry["kind"] != "stable" or pair in self.traffic.established_stable_pairs
        return_time, nodes = self.return_operation["t"], self.return_operation["nodes"]
        next_operation = self.traffic.find_next_operation(time)
        if is_established and (next_operation == return_time or next_operation - time >= MAX_ROUND_TRIP_S):
            message = (
                f"{entry['kind']} round {entry['number']} of {pair} was lost; {nodes} restarted or paused"
            )
            is_answered = self.traffic.is_answered(entry)
            self.verdicts.check_rule("restart_safety.lossless", is_answered, time, message, return_time)


class ConnectionJudge:
    """A TCP connection is never reset, and transfers data again once UDP between its ends works."""

    def __init__(self, traffic, cloned_nodes):
        self.traffic, self.mesh, self.verdicts = traffic, traffic.mesh, traffic.verdicts
        self.cloned_nodes = cloned_nodes
        self.progress_times, self.loss_times, self.first_networks = {}, {}, {}  # Keyed by (source, target).
        self.abandoned_pairs, self.merged_pairs = set(), set()

    def abandon_connections(self, node):
        """Connections do not outlive the power or the stable address of node."""
        self.abandoned_pairs.update(pair for pair in self.progress_times if node in pair)

    def is_judged(self, pair):
        return pair not in self.abandoned_pairs and self.cloned_nodes.isdisjoint(pair)

    def judge_stream(self, entry):
        time, pair = entry["t"], (entry["source"], entry["target"])
        if "corrupt_count" in entry:
            message = f"the TCP connection {pair} delivered data that differs from the sent data"
            self.verdicts.check_rule(
                "stable_address.tcp_integrity", not entry["corrupt_count"], time, message
            )
        if self.is_judged(pair):
            message = f"the TCP connection {pair} failed: {entry['error']}"
            self.verdicts.check_rule("stable_address.tcp_reset", entry["error"] is None, time, message)
        if entry["error"] is not None:
            self.abandoned_pairs.discard(pair)
            self.progress_times.pop(pair, None)
            self.first_networks.pop(pair, None)
            return
        self.progress_times[pair] = time
        networks = {address[:NETWORK_DIGITS] for address in self.mesh.locators[entry["target"]]}
        if networks and networks.isdisjoint(self.first_networks.setdefault(pair, networks)):
            self.merged_pairs.add(pair)
            self.verdicts.update_maximum("merged_connection_count", len(self.merged_pairs))

    def judge_round(self, entry):
        time, pair = entry["t"], (entry["source"], entry["target"])
        if entry["kind"] != "stable" or pair not in self.progress_times:
            return
        if not self.traffic.is_answered(entry):
            self.loss_times[pair] = time
        elif self.is_judged(pair):
            start = self.progress_times[pair]
            # Exponential backoff can double the duration of an outage.
            limit_s = 2 * max(0, self.loss_times.get(pair, start) - start) + RETRANSMISSION_MARGIN_S
            message = f"the TCP connection {pair} has transferred nothing since {start:.1f} s, but UDP works"
            has_held = time - start <= limit_s
            self.verdicts.check_rule("stable_address.tcp_progress", has_held, time, message, since=start)
