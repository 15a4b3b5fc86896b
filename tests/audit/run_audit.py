#!/usr/bin/python3
"""Runs seeded faults on real daemons under traffic, and judges the records. Needs root.

Exit status: 0 if every rule held, 1 on a violation, and 2 if a run could not be recorded or all findings
coincide with host starvation.
"""

import argparse
import gc
import json
import multiprocessing
import sys
import tempfile
from collections import Counter
from pathlib import Path

from audit_judge import judge_record
from audit_plan import PROFILES, build_plan
from audit_recorder import read_record, record_run

DEFAULT_PROFILES = ["default-bursts", "default-churn", *["small-bursts", "small-churn"] * 2]
DEFAULT_PROFILES += ["default-restarts", "small-restarts"]
MAX_PRINTED_FINDINGS = 12


def audit_run(plan, binary_directory, run_directory):
    if plan is not None:
        record_run(plan, binary_directory.resolve(), run_directory)
    gc.disable()  # A record has about a million objects and no reference cycle.
    report = judge_record(*read_record(run_directory))
    (run_directory / "report.json").write_text(json.dumps(report, indent=1))


def print_reports(run_directories):
    """Prints the findings of each run and the totals of each rule. Returns the statuses of all findings."""
    check_counts, finding_counts = Counter(), Counter()
    for directory in run_directories:
        report = json.loads((directory / "report.json").read_text())
        check_counts.update(report["check_counts"])
        finding_counts.update((finding["rule"], finding["status"]) for finding in report["findings"])
        print(f"{directory}: {len(report['findings'])} findings; maxima {report['maxima']}")
        template = "  {status} {rule}, {t:.2f}-{last_t:.2f} s, x{count}, stall {stall_s:.2f} s: {message}"
        for finding in report["findings"][:MAX_PRINTED_FINDINGS]:
            print(template.format(**finding))
    print(f"{'rule':40}{'checks':>9}{'violated':>9}{'starved':>9}")
    for rule, count in sorted(check_counts.items()):
        print(f"{rule:40}{count:9}{finding_counts[rule, 'violated']:9}{finding_counts[rule, 'starved']:9}")
    return {status for _, status in finding_counts}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("binary_directory", type=Path, nargs="?", help="contains ventod and ventoctl")
    source.add_argument("--judge", type=Path, nargs="+", metavar="RUN_DIRECTORY", help="judge old records")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=DEFAULT_PROFILES)
    parser.add_argument("--seed", type=int, default=1, help="seed of the first run; the others count up")
    parser.add_argument("--output-directory", type=Path, help="default: a new temporary directory")
    arguments = parser.parse_args()
    plans = dict.fromkeys(arguments.judge or [])
    if not plans:
        output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="vento-audit-"))
        for seed, profile in enumerate(arguments.profiles, arguments.seed):
            plan = build_plan(profile, seed)
            plans[output_directory / plan["name"]] = plan
    processes = {
        directory: multiprocessing.Process(
            target=audit_run, args=(plan, arguments.binary_directory, directory)
        )
        for directory, plan in plans.items()
    }
    for process in processes.values():
        process.start()
    for process in processes.values():
        process.join()
    completed = [directory for directory, process in processes.items() if process.exitcode == 0]
    statuses = print_reports(completed)
    print(f"{len(completed)} of {len(plans)} runs were recorded and judged")
    if "violated" in statuses:
        return 1
    return 2 if statuses or len(completed) < len(plans) else 0


if __name__ == "__main__":
    sys.exit(main())
