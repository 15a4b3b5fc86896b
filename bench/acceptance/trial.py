"""One case with one seed, size and runner, and the measurements that it makes."""

import operator
import random
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from .runners import LabRun, Run, Settings, SimulatorRun
from .topology import Document, apply_radio_profile, generate_scenario

_COMPARISONS = {"<": operator.lt, "<=": operator.le, "=": operator.eq, ">=": operator.ge}


@dataclass(frozen=True)
class Measurement:
    name: str
    # None if the run never reached the measured state.
    value: float | None
    # A comparison and a number, such as "<= 10". Empty if the value is only reported.
    target: str = ""
    # Whether the target holds only at full size on a host that is not saturated.
    needs_full_size: bool = False

    def is_met(self) -> bool:
        if not self.target:
            return True
        comparison, limit = self.target.split()
        return self.value is not None and _COMPARISONS[comparison](self.value, float(limit))


@dataclass
class Trial:
    runner: str
    seed: int
    node_count: int
    # A directory that does not exist yet.
    directory: Path
    # Shortens the outages, and injects fewer faults.
    is_quick: bool = False
    # The undisturbed time at the end. `route_convergence` needs 30 s and the end conditions 120 s.
    stable_s: float = 125
    # The split cases divide their faults among this many trials, of which this is number `shard_index`.
    shard_count: int = 1
    shard_index: int = 0
    # See `vento-sim generate --link-profile`.
    link_profile: str = "radio"
    # See `vento-sim generate --load-profile`.
    load_profile: str = "light"
    measurements: list[Measurement] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
    # What the checker could not judge. These miss no target.
    unjudged_findings: list[str] = field(default_factory=list)
    resources: ExitStack = field(default_factory=ExitStack)

    def __post_init__(self) -> None:
        self.random = random.Random(self.seed)

    def generate_scenario(self, kind: str, **options: object) -> Document:
        profiles = {"link_profile": self.link_profile, "load_profile": self.load_profile}
        return generate_scenario(kind, self.seed, **profiles, **options)

    def start_run(self, scenario: Document, settings: Settings = Settings()) -> Run:
        """The run lasts until `resources` is closed."""
        if self.link_profile == "radio":
            apply_radio_profile(scenario, self.seed)
        if self.runner == "lab":
            return LabRun(scenario, settings, self.directory, self.resources)
        return SimulatorRun(scenario, settings, self.directory, self.resources, self.seed)

    def is_in_shard(self, fault_index: int) -> bool:
        return fault_index % self.shard_count == self.shard_index

    def select_group_sizes(self) -> tuple[int, ...]:
        """Returns the default sizes, unless the mesh is too small to have several such groups."""
        return tuple(Settings.group_sizes) if self.node_count >= 200 else (8, 4, 4, 4, 4, 4)

    def add_measurement(
        self, name: str, value: float | None, target: str = "", needs_full_size: bool = False
    ) -> None:
        self.measurements.append(Measurement(name, value, target, needs_full_size))

    def finish_run(self, run: Run) -> Document:
        """Lets the mesh run undisturbed, then measures the promises and returns the report."""
        run.advance_time(self.stable_s)
        report = run.create_report()
        verdicts = {**report["promises"], "end_conditions": report["end_conditions"]}
        for name, verdict in verdicts.items():
            self.violations += [
                f"{name} at {violation['t']} s: {violation['message']}" for violation in verdict["violations"]
            ]
        if failure := report.get("failure"):
            self.violations.insert(0, f"the run failed: {failure}")
            self.add_measurement("run_failure_count", 1, "= 0")
        violation_count = sum(verdict["violation_count"] for verdict in verdicts.values())
        self.add_measurement("violation_count", violation_count, "= 0")
        self.unjudged_findings += [
            f"{name} is inconclusive at {finding['t']} s: {finding['message']}"
            for name, verdict in verdicts.items()
            for finding in verdict["inconclusive"]
        ]
        if report["flows"] and not report["stable_addresses_tested"]:
            self.unjudged_findings.append("stable addresses are untested: no flow was sent to one")
        if self.runner == "lab":
            for name in ("host_cpu_peak_percent", "rtnl_wait_max_s"):
                self.add_measurement(name, report[name])
        return report
