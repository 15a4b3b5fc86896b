#!/usr/bin/python3
"""Plays the audit's fault schedules in the simulator, which takes seconds for each instead of minutes.

The simulator's checker judges them. The scenario of each failed run is kept. Exit status: 1 if any failed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit_plan import PROFILES, build_plan

# The simulator's time 0 is the end of the cold start, for which a plan allows this long.
COLD_START_S = 30
STATE_OPERATIONS = {"empty": "wipe_state", "stale": "restore_state", "corrupt": "corrupt_state"}


def convert_operation(operation):
    event = {**operation, "at_s": round(operation["at_s"] - COLD_START_S, 3)}
    if operation["op"] == "link_cut_one_way":
        return [{**event, "op": "link_cut", "one_way": True}]
    if operation["op"] != "restart":
        return [event] if operation.get("links") != [] else []
    start = {**event, "op": "start"}
    if operation["state"] == "cloned":
        return [{**event, "op": "clone_state", "nodes": [event["clone_origin"], *event["nodes"]]}, start]
    if operation["state"] == "intact":
        return [start]
    return [{**event, "op": STATE_OPERATIONS[operation["state"]]}, start]


def convert_plan(plan):
    initial = {operation["op"]: operation for operation in plan["operations"] if operation["at_s"] == 0}
    nodes, bridges = initial["start"]["nodes"], initial["link_down"]["links"]
    events = [{"at_s": 0, "op": "snapshot_state", "nodes": nodes}]
    for operation in plan["operations"]:
        events += convert_operation(operation) if operation["at_s"] > 0 else []
    return {
        "nodes": [{"id": node, "up": node in nodes} for node in range(plan["node_count"])],
        "links": [
            {"source": link[0], "target": link[1], "up": link not in bridges, **conditions}
            for link, conditions in zip(plan["links"], plan["link_conditions"])
        ],
        "events": events,
        "flows": [{"source": source, "target": target, "rate_pps": 10} for source, target in plan["flows"]],
        "duration_s": plan["duration_s"] - COLD_START_S,
    }


def simulate_plan(arguments, profile, seed):
    """Returns whether every promise held."""
    plan = build_plan(profile, seed)
    scenario = convert_plan(plan)
    scenario["simulator"] = {"seed": seed, "lease_seconds": plan["lease_s"] or 300}
    if plan["group_sizes"]:
        scenario["simulator"]["group_sizes"] = json.loads(f"[{plan['group_sizes']}]")
    path = arguments.output_directory / f"{plan['name']}.json"
    path.write_text(json.dumps(scenario))
    command = [arguments.binary_directory / "vento-sim", "run", path]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        path.unlink()
        return True
    violations = [line for line in result.stdout.splitlines() if line.startswith("  at ")]
    print(path, violations[0] if violations else result.stderr, flush=True)
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="contains vento-sim")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=100, help="runs of each profile")
    parser.add_argument("--jobs", type=int, help="default: about the number of cores")
    parser.add_argument("--output-directory", type=Path, help="default: a new temporary directory")
    arguments = parser.parse_args()
    arguments.output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="vento-plans-"))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    runs = [(profile, seed) for profile in arguments.profiles for seed in seeds]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda run: simulate_plan(arguments, *run), runs))
    print(f"{sum(results)} of {len(results)} simulated runs held every promise")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
