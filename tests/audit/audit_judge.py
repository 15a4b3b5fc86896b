"""Replays a record and judges it against each promise. README.md lists the rules."""

import math
import signal
from collections import Counter, defaultdict

from audit_continuity import ConnectionJudge, RestartJudge
from audit_model import NETWORK_DIGITS, PREFIX_DIGITS, MeshModel
from audit_outage import OutageJudge
from audit_traffic import TrafficJudge
from audit_verdicts import CONVERGENCE_LIMIT_S, END_CONDITION_LIMIT_S, SPLIT_LIMIT_S, Verdicts

DEFAULT_LEASE_S = 300
REUSE_MARGIN_S = 30
INSTALL_TIMEOUT_S = 15  # A daemon that stalls this long while it installs a locator kills itself.
JOIN_ROUTING_S = 1  # A first locator is preferred at once, while its route is still spreading.
SHUTDOWN_LIMIT_S = 2.5  # 2 s of handover, then the state write and the exit.
# Uniqueness is checked at every entry; walks and group connectivity at this interval, if anything changed.
STEP_S = 0.1


def is_same_split(first_parts, parts):
    """Returns whether two nodes are in different first_parts and also in different parts."""
    origins = {
        (old, new)
        for old, first_part in enumerate(first_parts)
        for new, part in enumerate(parts)
        if first_part & part
    }
    return any(a[0] != b[0] and a[1] != b[1] for a in origins for b in origins)


class Judge:
    def __init__(self, plan, entries):
        self.mesh, self.verdicts = MeshModel(plan), Verdicts(entries)
        self.traffic = TrafficJudge(self.mesh, self.verdicts, entries)
        self.lease_s = plan["lease_s"] or DEFAULT_LEASE_S
        self.now = self.last_operation = 0
        self.last_fault = -math.inf
        self.has_route_changes = self.has_group_changes = False
        self.refresh_times = {}  # (node, locator) -> time, for the locators that are installed
        self.log_times = {}  # (node, locator) -> time, for the locators that are logged but not installed
        self.splits = {}  # group ID -> start, part count and time limit
        self.renumberings = {}  # (group ID, parts) -> start, and the members that are not on a detour
        self.suspension_times = {}  # key of renumberings -> time since which a part has been absent
        self.failed_members = defaultdict(set)  # group ID -> nodes that were members when they failed
        self.operation_times = {}  # node -> time of its last operation
        self.join_times = {}  # locator -> time, for those that a node without a locator installed
        self.smaller_parts, self.restarts, self.stable_addresses, self.expected_keys = {}, {}, {}, {}
        self.cloned_nodes, self.preferred_locators = set(), {}
        self.restart_judge = RestartJudge(self.traffic, entries, self.lease_s)
        self.connection_judge = ConnectionJudge(self.traffic, self.cloned_nodes)
        self.outage_judge = OutageJudge(self.traffic)

    def check_rule(self, rule, has_held, message, key=None, since=None):
        self.verdicts.check_rule(rule, has_held, self.now, message, key, since)

    def handle_operation(self, entry):
        is_fault = entry["op"] not in ("start", "link_up") and entry["at_s"] > 0
        self.traffic.mark_affected_pairs(self.now, is_fault=False)
        self.expire_failed_members()
        for group_id, members in self.mesh.get_groups()[1].items():
            self.failed_members[group_id] |= members.intersection(entry.get("nodes", []))
        self.restart_judge.prepare_operation(entry, is_fault)
        if entry["op"] == "power_off":
            self.connection_judge.abandon_connections(*entry["nodes"])
        self.mesh.apply_operation(entry)
        self.restart_judge.finish_operation(entry)
        self.outage_judge.record_operation(entry)
        self.last_operation = self.now + entry["duration_s"]
        self.operation_times.update(dict.fromkeys(entry.get("nodes", []), self.last_operation))
        self.traffic.mark_affected_pairs(self.last_operation, is_fault)
        if is_fault:
            self.last_fault = self.last_operation
        self.has_route_changes = self.has_group_changes = True
        self.smaller_parts = {
            group_id: (
                parts[0],
                [part for part in parts if len(part) < len(parts[0])],
                self.mesh.list_prefixes(group_id, parts[0]),
            )
            for group_id, parts in self.mesh.find_split_groups().items()
        }
        for status in entry["exit_statuses"]:
            message = f"SIGTERM ended nodes {entry['nodes']} in {entry['duration_s']:.1f} s, status {status}"
            self.check_rule(
                "daemon.shutdown", status == 0 and entry["duration_s"] < SHUTDOWN_LIMIT_S, message
            )
        if entry["op"] == "restart":
            (node,) = entry["nodes"]
            self.restarts[node] = entry["state"]
            if entry["state"] == "cloned":
                self.cloned_nodes |= {node, entry["clone_origin"]}
            self.expected_keys[node] = {"intact": True, "empty": False}.get(entry["state"])

    def handle_crash(self, entry):
        self.mesh.apply_operation({"op": "kill", "nodes": [entry["node"]]})
        since = self.last_operation - INSTALL_TIMEOUT_S  # The recorder polls for exits before each operation.
        has_timed_out = self.verdicts.get_longest_stall(since, self.now) >= INSTALL_TIMEOUT_S
        rule = "install_timeout" if has_timed_out and entry["exit_status"] == -signal.SIGKILL else "crash"
        message = f"node {entry['node']} exited with {entry['exit_status']}"
        self.check_rule(f"daemon.{rule}", False, message, since=since)

    def handle_route(self, entry):
        node, mesh, routed_addresses = entry["node"], self.mesh, []
        if self.now - self.last_fault > CONVERGENCE_LIMIT_S and self.now > CONVERGENCE_LIMIT_S:
            routed_addresses = [
                address
                for target, address in self.preferred_locators.items()
                if address.startswith(entry["prefix"]) and mesh.are_connected(node, target) and node != target
                if mesh.walk_routes(node, address)[0] == "delivered"
            ]
        mesh.apply_route(entry)
        self.has_route_changes = True
        for address in routed_addresses:
            # An enclosing route usually supplies some next hop, so only the whole walk shows a loss.
            result, path = mesh.walk_routes(node, address)
            message = f"node {node} changed its route to {entry['prefix']}; to {address}: {result} on {path}"
            rule = "route_loop" if result == "loop" else "route_change"
            is_joining = self.now - self.join_times.get(address, -math.inf) < JOIN_ROUTING_S
            is_routed = result == "delivered" or (is_joining and len(path) > 1)
            self.check_rule(f"group_connectivity.{rule}", is_routed, message, self.now // 5)

    def handle_identities(self, entry):
        self.mesh.identities[entry["node"]] = entry["identities"]
        if entry["node"] not in self.mesh.running:  # After SIGTERM, a daemon still enters groups for 2 s.
            for group_id in set().union(*entry["identities"]):
                self.failed_members[group_id].add(entry["node"])
        self.has_group_changes = True
        self.traffic.last_migration_step = self.now

    def handle_groups(self, entry):
        key = entry["node"], entry["address"]
        self.mesh.group_ids[key] = entry["group_ids"]
        if key in self.refresh_times:
            self.check_uniqueness(*key)
            self.has_group_changes = True
        else:
            self.log_times[key] = self.now

    def handle_locator(self, entry):
        node, address = key = entry["node"], entry["address"]
        is_change = entry["present"] != (key in self.refresh_times)
        if is_change:
            self.has_route_changes = self.has_group_changes = True
            self.traffic.last_migration_step = self.traffic.locator_change_times[node] = self.now
        if not entry["present"]:
            self.mesh.locators[node].discard(address)
            self.refresh_times.pop(key, None)
            return
        if not self.mesh.locators[node]:
            self.join_times[address] = self.now
        self.mesh.locators[node].add(address)
        self.refresh_times[key] = self.now
        if entry["preferred"]:
            self.preferred_locators[node] = address
        message = f"node {node} installed {address} with the lifetime {entry['lifetime_s']} s"
        self.check_rule("lease.lifetime", entry["lifetime_s"] <= self.lease_s, message, key)
        if is_change:
            self.check_rule("daemon.logged_first", key in self.mesh.group_ids, message, key)
            self.verdicts.update_maximum("install_delay_s", self.now - self.log_times.pop(key, self.now))
            self.check_uniqueness(node, address)

    def handle_stable_address(self, entry):
        node, address = entry["node"], entry["address"]
        expects_same = self.expected_keys.pop(node, None)
        if expects_same is not None and node in self.stable_addresses and node not in self.cloned_nodes:
            previous = self.stable_addresses[node]
            message = f"node {node} had {previous}, and {address} with {self.restarts.get(node)} state"
            self.check_rule("stable_address.follows_key", (address == previous) == expects_same, message)
        if self.stable_addresses.get(node, address) != address:
            self.connection_judge.abandon_connections(node)
        self.stable_addresses[node] = address

    def handle_sent(self, entry):
        self.traffic.judge_round(entry, self.now - self.last_operation, self.last_fault)
        self.restart_judge.judge_round(entry)
        self.connection_judge.judge_round(entry)
        self.outage_judge.judge_round(entry)

    def handle_stream(self, entry):
        self.connection_judge.judge_stream(entry)

    def handle_request(self, entry):
        self.traffic.judge_reception(entry, self.cloned_nodes)
        if "source_prefix" in entry:  # Older records lack it.
            self.traffic.judge_source_address(entry)

    handle_reply = handle_request

    def check_uniqueness(self, node, address):
        group_ids = self.mesh.group_ids.get((node, address), [])
        conflicts = []
        for other, other_address in self.refresh_times:
            if other != node and other_address == address:
                conflicts.append(f"node {other} held it")
            other_ids = self.mesh.group_ids.get((other, other_address), [])
            for digit_count, group_id, other_id in zip(PREFIX_DIGITS[1:], group_ids, other_ids):
                if group_id != other_id and address[:digit_count] == other_address[:digit_count]:
                    conflicts.append(f"node {other} had {address[:digit_count]} in group {other_id}")
        message = f"node {node} took {address} in groups {group_ids} while {conflicts[:3]}"
        self.check_rule("unique_addresses.overlap", not conflicts, message)
        if node in self.restarts:
            self.check_rule("restart_safety.overlap", not conflicts, message)

    def check_pending_locators(self):
        """A busy kernel reports a new locator late. It counts from its log line plus the observer's delay."""
        delay_s = self.verdicts.maxima["observer_stall_s"] + STEP_S
        for key, log_time in self.log_times.items():
            if 0 <= self.now - log_time - delay_s < STEP_S:
                self.check_uniqueness(*key)

    def check_groups(self):
        if self.has_group_changes:
            self.has_group_changes = False
            previous, self.splits = self.splits, {}
            follows_fault = self.now - self.last_fault < CONVERGENCE_LIMIT_S
            split_groups = self.mesh.find_split_groups()
            for group_id, parts in split_groups.items():
                start, first_parts, has_fault = previous.get(group_id, (self.now, parts, follows_fault))
                if not is_same_split(first_parts, parts):
                    start, first_parts = self.now, parts
                self.splits[group_id] = start, first_parts, has_fault
            self.update_renumberings(split_groups)
            self.verdicts.check_counts["group_connectivity.voluntary_split"] += 1
        for group_id, (start, parts, has_fault) in self.splits.items():
            rule, limit = ("split_repair", SPLIT_LIMIT_S) if has_fault else ("voluntary_split", STEP_S / 2)
            message = f"group {group_id} has had the parts {list(map(sorted, parts))} since {start:.2f} s"
            self.check_rule(f"group_connectivity.{rule}", self.now - start <= limit, message, group_id, start)
            self.verdicts.update_maximum("split_duration_s", self.now - start)
        for (group_id, parts), (start, _) in self.renumberings.items():
            if (group_id, parts) in self.suspension_times:
                continue
            message = f"the parts {list(map(sorted, parts))} have shared group {group_id} since {start:.2f} s"
            has_held = self.now - start <= SPLIT_LIMIT_S
            self.check_rule("group_connectivity.renumbering", has_held, message, group_id, start)
            self.verdicts.update_maximum("renumbering_s", self.now - start)

    def expire_failed_members(self):
        since = self.now - CONVERGENCE_LIMIT_S
        recovered_nodes = {node for node in self.mesh.running if self.operation_times[node] < since}
        for nodes in self.failed_members.values():
            nodes -= recovered_nodes

    def update_renumberings(self, split_groups):
        """An identity that enters a split group is a detour, unless its node returns from a failure."""
        self.expire_failed_members()
        holders, members = self.mesh.get_groups()
        addressed_nodes = {node for node in self.mesh.running if self.mesh.locators[node]}
        for group_id, parts in split_groups.items():
            nodes = members[group_id] | self.failed_members[group_id]
            self.renumberings.setdefault((group_id, frozenset(parts)), (self.now, nodes))
        previous, self.renumberings = self.renumberings, {}
        for (group_id, first_parts), (start, former_members) in previous.items():
            nodes = former_members & (members[group_id] | self.failed_members[group_id]) | holders[group_id]
            parts = self.mesh.find_holder_parts(nodes & members[group_id], holders[group_id])
            key = group_id, first_parts
            start += self.now - self.suspension_times.pop(key, self.now)
            # An absent node may return with its locator, so its absence only suspends the clock.
            absent_parts = [part - addressed_nodes for part in first_parts]
            if is_same_split(first_parts, parts + absent_parts):
                self.renumberings[key] = start, nodes
                if not is_same_split(first_parts, parts):
                    self.suspension_times[key] = self.now

    def check_smaller_parts(self):
        holders, _ = self.mesh.get_groups()
        for group_id, (largest, parts, prefixes) in self.smaller_parts.items():
            for part in parts:
                has_prefix = self.mesh.list_prefixes(group_id, holders[group_id] & part) & prefixes
                has_held = not has_prefix or bool(holders[group_id] & largest)
                message = f"{sorted(part)} kept group {group_id}, and the larger part {sorted(largest)} left"
                self.check_rule("group_connectivity.smaller_part", has_held, message, since=self.last_fault)
        self.smaller_parts = {}

    def check_routes(self):
        self.has_route_changes = False
        mesh, since = self.mesh, self.now - CONVERGENCE_LIMIT_S
        for node in mesh.running:
            is_addressed, message = bool(mesh.locators[node]), f"node {node} has no locator"
            self.check_rule("route_convergence.addressed", is_addressed, message, since=since)
            if state := self.restarts.pop(node, None):
                self.check_rule(f"restart_safety.{state}", is_addressed, message, since=since)
            sources = [mesh.find_sources(node, address, mesh.can_forward) for address in mesh.locators[node]]
            if not sources:
                continue
            # During a move either locator is enough. Afterwards every locator must be routed.
            is_moving = self.traffic.locator_change_times[node] > since
            missing = mesh.components[node] - (set.union if is_moving else set.intersection)(*sources)
            message = mesh.describe_walks(min(missing), node) if missing else ""
            self.check_rule("route_convergence.walks", not missing, message, self.last_operation, since)

    def check_end_conditions(self):
        mesh = self.mesh
        for component in set(mesh.components.values()):
            networks = Counter(item[:NETWORK_DIGITS] for node in component for item in mesh.locators[node])
            self.check_rule("end_conditions.one_network", len(networks) == 1, f"a component has {networks}")
        holders, members = mesh.get_groups()
        for node in mesh.running:
            message = f"node {node} has the locators {mesh.locators[node]}"
            self.check_rule("end_conditions.one_locator", len(mesh.locators[node]) == 1, message)
            for identity in mesh.identities[node]:
                is_needed = any(
                    sum(bool(part & holders[group]) for part in mesh.find_parts(members[group] - {node})) > 1
                    for group in identity
                    if node not in holders[group]
                )
                message = f"the identity of node {node} in {identity} connects no locator holders"
                self.check_rule("end_conditions.needed_identity", is_needed, message)

    def handle_end(self, _entry):
        self.traffic.check_flow_loss()
        owners = defaultdict(list)
        for node in self.mesh.running & self.stable_addresses.keys():
            owners[self.stable_addresses[node], self.mesh.components[node]].append(node)
        for (address, _), nodes in owners.items():
            self.check_rule("stable_address.clone", len(nodes) == 1, f"nodes {nodes} share {address}")
        if self.now - self.last_operation >= END_CONDITION_LIMIT_S:
            self.check_end_conditions()

    def check_deadlines(self):
        self.check_groups()
        self.check_pending_locators()
        self.outage_judge.check_addresses(self.now)
        self.restart_judge.check_locators(self.now, self.refresh_times, self.splits)
        if self.now - self.last_operation >= CONVERGENCE_LIMIT_S and self.has_route_changes:
            self.check_routes()
        if self.now - self.last_operation >= SPLIT_LIMIT_S and self.smaller_parts:
            self.check_smaller_parts()
        for (node, address), refresh_time in self.refresh_times.items():
            if (overdue_s := self.now - refresh_time - self.lease_s) > 0 or node not in self.mesh.running:
                message = f"node {node} has held {address} since its last renewal at {refresh_time:.1f} s"
                self.check_rule("lease.expiry", overdue_s < REUSE_MARGIN_S, message)
                self.verdicts.update_maximum("expiry_delay_s", overdue_s)


def judge_record(plan, entries):
    judge, next_step = Judge(plan, entries), 0
    for entry in entries:
        while next_step < entry["t"]:
            judge.now, next_step = next_step, next_step + STEP_S
            judge.check_deadlines()
        judge.now = entry["t"]
        if handler := getattr(judge, f"handle_{entry['type']}", None):
            handler(entry)
    return judge.verdicts.build_report()
