"""The benchmark driver."""

import json
import statistics
import subprocess
from pathlib import Path

DRIVER = Path(__file__).parents[2] / "bench" / "run"


def test_table_holds_the_median_and_worst_of_the_reports(tmp_path):
    options = [
        "--cases=merge",
        "--daemons=vento",
        "--scale=0.01",
        "--seeds",
        "1",
        "2",
        "--output-dir=results",
    ]
    table = subprocess.check_output([DRIVER, *options], cwd=tmp_path, text=True)
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("results/merge-*/vento.json")]
    values = [report["bridge_control_bytes"] for report in reports]
    assert [report["node_count"] for report in reports] == [10, 10]
    assert f"| merge | `bridge_control_bytes` | {statistics.median(values):,.0f} / {max(values):,} |" in table
    assert "| merge | runs that passed | 2 of 2 |" in table
