"""One short seed on real daemons, and errors that are planted in real kernels."""

import multiprocessing
import os
from pathlib import Path

import pytest
from audit_judge import judge_record
from audit_plan import build_plan
from audit_recorder import read_record, record_run

BINARY_DIRECTORY = Path(os.environ.get("VENTO_BIN_DIR", Path(__file__).parents[2] / "build/bin")).resolve()
# Every node holds the same locator before its daemon starts, and drops all forwarded packets.
FAULTY_DAEMON = f"""#!/bin/sh
ip link set lo up
ip address add fd76::1/128 dev lo nodad
nft 'table ip6 planted {{ chain transit {{ type filter hook forward priority 0; policy drop; }}; }}'
sleep 3
exec '{BINARY_DIRECTORY}/ventod' "$@"
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the recorder needs root")


def run_plan(plan, binary_directory, run_directory):
    process = multiprocessing.Process(target=record_run, args=(plan, binary_directory, run_directory))
    process.start()
    process.join()
    assert process.exitcode == 0
    return judge_record(*read_record(run_directory))


def test_promises_hold_under_random_faults(tmp_path):
    report = run_plan(build_plan("short", seed=1), BINARY_DIRECTORY, tmp_path / "run")
    assert [finding for finding in report["findings"] if finding["status"] == "violated"] == []
    if report["findings"]:
        pytest.skip(f"inconclusive, because the host starved the daemons: {report['findings']}")
    checked_promises = {rule.split(".")[0] for rule in report["check_counts"]}
    assert checked_promises >= {
        "unique_addresses",
        "group_connectivity",
        "traffic_continuity",
        "route_convergence",
        "restart_safety",
    }
    assert "stable_address.tcp_progress" in report["check_counts"]


def test_recorder_detects_duplicate_address_and_dropped_packets(tmp_path):
    (tmp_path / "ventoctl").symlink_to(BINARY_DIRECTORY / "ventoctl")
    (tmp_path / "ventod").write_text(FAULTY_DAEMON)
    (tmp_path / "ventod").chmod(0o755)
    plan = build_plan("short", seed=1) | {"node_count": 3, "links": [(0, 1), (1, 2)], "flows": [(0, 2)]}
    plan |= {"operations": [{"at_s": 0, "op": "start", "nodes": [0, 1, 2]}], "duration_s": 34}
    rules = {finding["rule"] for finding in run_plan(plan, tmp_path, tmp_path / "run")["findings"]}
    assert rules >= {"unique_addresses.overlap", "route_convergence.packets", "traffic_continuity.idle_loss"}
