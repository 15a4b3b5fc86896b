"""Collects check counts and findings, and labels each finding with the host's stalls at that time."""

from collections import Counter

CONVERGENCE_LIMIT_S, SPLIT_LIMIT_S, END_CONDITION_LIMIT_S = 30, 60, 120
# A daemon that stalls this long has, in effect, received a pause that is not in the schedule.
STARVATION_LIMIT_S = 0.5
STALL_LOOKBACK_S = 5
# Starvation may cost time, but never excuses these rules.
SAFETY_RULES = ("overlap", "delivery", "lifetime", "expiry", "crash", "clone", "follows_key", "logged_first")
SAFETY_RULES += ("tcp_integrity",)


class Verdicts:
    def __init__(self, entries):
        self.stalls = [entry for entry in entries if entry["type"] == "stall"]
        self.check_counts, self.maxima, self.findings = Counter(), Counter(), {}
        self.maxima["load"] = max((entry["load"] for entry in entries if entry["type"] == "load"), default=0)
        for stall in self.stalls:
            self.update_maximum(f"{stall['cause']}_stall_s", stall["duration_s"])

    def update_maximum(self, name, value):
        self.maxima[name] = max(self.maxima[name], value)

    def get_longest_stall(self, start, end):
        stalls = [stall for stall in self.stalls if start <= stall["t"] <= end + stall["duration_s"]]
        return max((stall["duration_s"] for stall in stalls), default=0)

    def check_rule(self, rule, has_held, time, message, key=None, since=None):
        """Failures with equal rule and key form one finding. Stalls between since and time label it."""
        self.check_counts[rule] += 1
        if has_held:
            return
        finding_key = rule, message if key is None else key
        if finding_key not in self.findings:
            stall_s = self.get_longest_stall((time if since is None else since) - STALL_LOOKBACK_S, time + 1)
            is_starved = stall_s >= STARVATION_LIMIT_S and not rule.endswith(SAFETY_RULES)
            finding = {"rule": rule, "t": time, "message": message, "count": 0, "stall_s": stall_s}
            self.findings[finding_key] = {**finding, "status": "starved" if is_starved else "violated"}
        self.findings[finding_key]["count"] += 1
        self.findings[finding_key]["last_t"] = time

    def build_report(self):
        return {
            "findings": sorted(self.findings.values(), key=lambda finding: finding["t"]),
            "check_counts": dict(sorted(self.check_counts.items())),
            "maxima": {name: round(value, 3) for name, value in sorted(self.maxima.items())},
        }
