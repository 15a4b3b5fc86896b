"""Tests the exit statuses and outputs of vento-check."""

import json
import subprocess

import pytest
from vento_lab import get_program_path


END = {"type": "end", "t": 40}


def format_lines(entries):
    return "".join(json.dumps(entry) + "\n" for entry in entries)


def make_node_entries(node):
    return [
        {"type": "interface", "t": 0, "node": node, "index": 2, "link": 0},
        {"type": "address", "t": 1, "node": node, "address": f"fd76::{node}", "present": True},
        {
            "type": "route",
            "t": 2,
            "node": node,
            "prefix": f"fd76::{3 - node}/128",
            "present": True,
            "index": 2,
        },
    ]


@pytest.fixture
def run_check(tmp_path):
    scenario = {"nodes": [{"id": 1}, {"id": 2}], "links": [{"source": 1, "target": 2}]}
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    for node in (1, 2):
        (tmp_path / f"{node}.jsonl").write_text(format_lines([*make_node_entries(node), END]))

    def run_command(*arguments, stdin=""):
        command = [get_program_path("vento-check"), "scenario.json", *arguments]
        return subprocess.run(command, cwd=tmp_path, input=stdin, capture_output=True, text=True, timeout=60)

    return run_command


def test_merged_shards_pass(run_check, tmp_path):
    assert run_check("1.jsonl", "2.jsonl", "--report", "report.json", "--html", "page.html").returncode == 0
    assert json.loads((tmp_path / "report.json").read_text())["cold_start_s"] == 2
    assert "unique_addresses" in (tmp_path / "page.html").read_text()


def test_violation_exits_with_1(run_check):
    result = run_check("1.jsonl")
    assert result.returncode == 1
    assert "node 2 has no locator" in result.stdout


@pytest.mark.parametrize(
    "arguments, expected",
    [
        ([], "RECORD"),
        (["missing.jsonl"], "missing.jsonl"),
        (["truncated.jsonl"], "no `end` line"),
        (["1.jsonl", "--report", "missing/report.json"], "cannot write"),
    ],
)
def test_bad_input_exits_with_2(run_check, tmp_path, arguments, expected):
    (tmp_path / "truncated.jsonl").write_text(format_lines(make_node_entries(1)))
    result = run_check(*arguments)
    assert result.returncode == 2
    assert expected in result.stderr


def test_validate_fills_in_defaults(run_check):
    assert json.loads(run_check("--validate").stdout)["duration_s"] == 35


def test_follow_answers_each_query(run_check):
    query = {"type": "query", "t": 3}
    result = run_check(
        "--follow", stdin=format_lines([*make_node_entries(1), query, *make_node_entries(2), query])
    )
    assert [json.loads(line)["settled"] for line in result.stdout.splitlines()] == [False, True]
