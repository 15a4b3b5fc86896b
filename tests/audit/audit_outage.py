"""Judges how long a flow between connected nodes, or a node's first locator, may be missing after a fault."""

import math
from collections import Counter

from audit_traffic import MAX_ROUND_TRIP_S
from audit_verdicts import CONVERGENCE_LIMIT_S

CARRIER_OUTAGE_LIMIT_S, OUTAGE_LIMIT_S = 3, 12


class OutageJudge:
    """Unlike the loss rules, these have no exemption for a node that is restarting or has no locator."""

    def __init__(self, traffic):
        self.traffic, self.mesh, self.verdicts = traffic, traffic.mesh, traffic.verdicts
        self.outage_starts, self.answered_flows = {}, set()  # Keyed by (kind, source, target).
        self.undelivered_counts = Counter()
        self.last_carrier_loss = self.last_other_operation = -math.inf
        self.unaddressed_times = {}  # node -> time since which it has been connected to an addressed node

    def record_operation(self, entry):
        end = entry["t"] + entry["duration_s"]
        if entry["op"] == "link_down":
            self.last_carrier_loss = end
        else:
            self.last_other_operation = end

    def judge_round(self, entry):
        time, kind, pair = entry["t"], entry["kind"], (entry["source"], entry["target"])
        if kind not in ("flow", "stable"):
            return
        flow = kind, *pair
        if self.traffic.is_answered(entry):
            self.answered_flows.add(flow)
            self.outage_starts.pop(flow, None)
        elif not self.mesh.are_connected(*pair):
            self.outage_starts.pop(flow, None)
        elif (
            flow in self.answered_flows and self.traffic.find_next_operation(time) - time >= MAX_ROUND_TRIP_S
        ):
            self.undelivered_counts[kind] += 1
            self.verdicts.update_maximum(f"{kind}_undelivered_count", self.undelivered_counts[kind])
            self.check_outage(time, kind, pair, self.outage_starts.setdefault(flow, time))

    def check_outage(self, time, kind, pair, start):
        since = max(start, *(self.traffic.fault_times[key] for key in [*pair, pair, pair[::-1]]))
        follows_carrier_loss = self.last_other_operation + OUTAGE_LIMIT_S < start < self.last_carrier_loss + 1
        limit_s = CARRIER_OUTAGE_LIMIT_S if follows_carrier_loss else OUTAGE_LIMIT_S
        has_held, message = time - since <= limit_s, ""
        if not has_held:
            message = f"{kind} {pair} has been unanswered since {start:.2f} s, limit {limit_s} s; "
            message += f"{self.mesh.describe_walks(*pair)}; {self.mesh.describe_walks(*pair[::-1])}"
        self.verdicts.check_rule(
            f"traffic_continuity.{kind}_outage", has_held, time, message, (pair, start), since
        )

    def check_addresses(self, time):
        mesh = self.mesh
        self.unaddressed_times = {
            node: self.unaddressed_times.get(node, time)
            for node in mesh.running
            if not mesh.locators[node] and any(mesh.locators[other] for other in mesh.components[node])
        }
        for node, start in self.unaddressed_times.items():
            message = f"node {node} has had no locator since {start:.1f} s"
            has_held = time - start <= CONVERGENCE_LIMIT_S
            self.verdicts.check_rule("restart_safety.addressed", has_held, time, message, since=start)
            self.verdicts.update_maximum("unaddressed_s", time - start)
