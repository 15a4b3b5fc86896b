"""Judges what the clients sent and received, and separates outage from loss."""

import bisect
import math
from collections import Counter, defaultdict
from itertools import pairwise

from audit_verdicts import CONVERGENCE_LIMIT_S, SPLIT_LIMIT_S

MAX_ROUND_TRIP_S = 0.5
MIGRATION_TAIL_S = 1
LOSS_LIMIT = 0.01
ADDRESS_EVENT_DELAY_S = 0.1  # The observer reads pending packets before pending address events.


class TrafficJudge:
    def __init__(self, mesh, verdicts, entries):
        self.mesh, self.verdicts = mesh, verdicts
        self.receivers = {"request": defaultdict(list), "reply": defaultdict(list)}
        self.stable_address_entries = defaultdict(list)
        for entry in entries:
            if entry["type"] in self.receivers:
                self.receivers[entry["type"]][entry["number"]].append(entry["node"])
            elif entry["type"] == "stable_address":
                self.stable_address_entries[entry["node"]].append(entry)
        self.operation_times = [entry["t"] for entry in entries if entry["type"] in ("operation", "end")]
        self.rounds = {entry["number"]: entry for entry in entries if entry["type"] == "sent"}
        self.misdeliveries, self.link_local_rounds = {}, set()
        self.last_migration_step = self.last_idle_time = -math.inf
        self.locator_change_times = defaultdict(lambda: -math.inf)
        self.fault_times = defaultdict(lambda: -math.inf)  # Keyed by a node or by a (source, target) pair.
        self.unrouted_pairs, self.established_stable_pairs = set(), set()
        self.sent_counts, self.losses, self.outage_starts = Counter(), defaultdict(list), {}

    def mark_affected_pairs(self, time, is_fault):
        """A fault affects the pairs whose walk leaves the true graph, and the parts of a split group."""
        mesh = self.mesh
        for target in list(mesh.neighbors):
            walks = [mesh.find_sources(target, item, mesh.is_true_link) for item in mesh.locators[target]]
            sources = set.intersection(*walks) if walks else set()
            self.unrouted_pairs -= {(source, target) for source in sources}
            for source in mesh.neighbors.keys() - sources:
                self.unrouted_pairs.add((source, target))
                if is_fault:
                    self.fault_times[source, target] = time
        for parts in mesh.find_split_groups().values():
            self.fault_times.update(dict.fromkeys(frozenset.union(*parts), time))

    def is_outage(self, time, source, target):
        pairs = [(source, target), (target, source)]
        last_fault = max(self.fault_times[key] for key in [source, target, *pairs])
        return time - last_fault < CONVERGENCE_LIMIT_S or not self.unrouted_pairs.isdisjoint(pairs)

    def uses_failed_hop(self, source, target):
        paths = [self.mesh.walk_routes(source, address)[1] for address in self.mesh.locators[target]]
        return not all(self.mesh.is_true_link(*hop) for path in paths for hop in pairwise(path))

    def is_migrating(self, time, node):
        return len(self.mesh.locators[node]) > 1 or time - self.locator_change_times[node] < MIGRATION_TAIL_S

    def list_stable_addresses(self, node, start, end):
        """Returns the stable addresses that node had between the times start and end."""
        entries = self.stable_address_entries[node]
        earlier = [entry["address"] for entry in entries if entry["t"] <= start]
        return {*earlier[-1:], *(entry["address"] for entry in entries if start < entry["t"] <= end)}

    def find_next_operation(self, time):
        return self.operation_times[bisect.bisect_left(self.operation_times, time)]

    def is_answered(self, entry):
        servers, clients = (self.receivers[name].get(entry["number"], []) for name in ("request", "reply"))
        return entry["target"] in servers and entry["source"] in clients

    def judge_round(self, entry, stable_s, last_fault):
        time, kind, source, target = entry["t"], entry["kind"], entry["source"], entry["target"]
        pair, check_rule = (source, target), self.verdicts.check_rule
        servers, clients = (self.receivers[name].get(entry["number"], []) for name in ("request", "reply"))
        message = f"{kind} round {entry['number']} from {source} to {target} reached {servers} and {clients}"
        self.verdicts.check_counts["unique_addresses.delivery"] += 1
        for name, expected, receivers in ("request", target, servers), ("reply", source, clients):
            for node in set(receivers) - {expected}:
                locators = set(self.mesh.locators[expected])
                self.misdeliveries[name, entry["number"], node] = entry, expected, locators, message
        if kind != "stable" and not self.mesh.locators[source] and target in self.mesh.neighbors[source]:
            self.link_local_rounds.add(entry["number"])
        next_operation = self.find_next_operation(time)
        if not self.mesh.are_connected(*pair):
            self.outage_starts.pop((kind, pair), None)
            return
        if next_operation - time < MAX_ROUND_TRIP_S:
            return
        is_answered = self.is_answered(entry)
        if is_answered:
            self.outage_starts.pop((kind, pair), None)
        elif kind in ("flow", "stable"):
            duration = time - self.outage_starts.setdefault((kind, pair), time)
            self.verdicts.update_maximum(f"{kind}_outage_s", duration)
        if not is_answered:
            message += f"; {self.mesh.describe_walks(*pair)}; {self.mesh.describe_walks(target, source)}"
        if kind == "stable":
            if is_answered:
                self.established_stable_pairs.add(pair)
            if stable_s >= SPLIT_LIMIT_S:
                check_rule("stable_address.reachable", is_answered, time, message, pair)
            elif last_fault == -math.inf and pair in self.established_stable_pairs:
                self.count_round(("stable_address.loss", pair, None), time, is_answered, message)
            return
        if is_answered:
            if self.mesh.locators[source]:
                self.unrouted_pairs -= {pair, (target, source)}
        elif self.uses_failed_hop(source, target) or self.uses_failed_hop(target, source):
            self.fault_times[pair] = last_fault
        if stable_s < CONVERGENCE_LIMIT_S and self.is_outage(time, source, target):
            return
        if self.is_migrating(time, target) or self.is_migrating(time, source):
            check_rule("traffic_continuity.mover", is_answered, time, message, time // 5)
        elif kind == "flow":
            is_moving = time - self.last_migration_step < MIGRATION_TAIL_S
            is_moving = is_moving or max(map(len, self.mesh.locators.values())) > 1
            if is_moving:
                key = "traffic_continuity.migration_loss", pair, self.last_idle_time
            else:
                key, self.last_idle_time = ("traffic_continuity.idle_loss", pair, None), time
            self.count_round(key, time, is_answered, message)
        elif stable_s >= CONVERGENCE_LIMIT_S:
            check_rule("route_convergence.packets", is_answered, time, message, next_operation)

    def judge_source_address(self, entry):
        sent, prefix = self.rounds[entry["number"]], entry["source_prefix"]
        expected = ("fc",) if sent["kind"] == "stable" else ("fd76",)
        if entry["number"] in self.link_local_rounds:
            expected += ("fe80",)
        message = f"{entry['type']} {entry['number']} had a source address in {prefix}, not in {expected}"
        has_held = prefix.startswith(expected)
        self.verdicts.check_rule("stable_address.source", has_held, entry["t"], message, entry["t"] // 5)

    def judge_reception(self, entry, cloned_nodes):
        """Only the next holder of a locator, or a clone that has the stable address, replaces a receiver."""
        time, node = entry["t"], entry["node"]
        if not (misdelivery := self.misdeliveries.get((entry["type"], entry["number"], node))):
            return
        sent, expected, locators, message = misdelivery
        if sent["kind"] == "stable":
            destinations = self.list_stable_addresses(expected, sent["t"], sent["t"])
            arrival = time - ADDRESS_EVENT_DELAY_S, time + ADDRESS_EVENT_DELAY_S
            addresses = self.list_stable_addresses(node, *arrival)
            is_holder = {node, expected} <= cloned_nodes and bool(destinations & addresses)
        else:
            is_holder = bool(locators & self.mesh.locators[node])
        self.verdicts.check_rule("unique_addresses.delivery", is_holder, time, message, node)

    def count_round(self, key, time, is_answered, message):
        self.sent_counts[key] += 1
        if not is_answered:
            self.losses[key].append((time, message))

    def check_flow_loss(self):
        for (rule, pair, window), sent_count in self.sent_counts.items():
            losses = self.losses[rule, pair, window]
            self.verdicts.check_counts[rule] += sent_count
            self.verdicts.update_maximum(f"{rule}_percent", 100 * len(losses) / sent_count)
            if len(losses) >= LOSS_LIMIT * sent_count:
                time, message = losses[len(losses) // 2]
                message = f"flow {pair} lost {len(losses)} of {sent_count} rounds, for example {message}"
                self.verdicts.check_rule(rule, False, time, message)
