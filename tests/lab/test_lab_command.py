"""The vento-lab command."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from lab_fixtures import LAB, create_chain, run_lab, write_scenario
from vento_lab import daemons, parse_scenario
from vento_lab.namespaces import is_host_root

MERGE = create_chain(
    4,
    {"up": False, "rate_kbit": 256, "delay_ms": 25, "loss_percent": 5},
    events=[{"at_s": 0.5, "op": "link_up", "links": [[1, 0]]}],
    flows=[{"source": 1, "target": 3, "rate_pps": 100}],
    duration_s=25,
)
RUN_ARGUMENTS = ["run", "input.json", "--report=report.json"]


def run_scenario(directory, document, *options):
    write_scenario(directory, document)
    result = run_lab(*RUN_ARGUMENTS, *options, cwd=directory)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((directory / "report.json").read_text())


def test_merge_is_reported_and_its_record_can_be_checked_again(tmp_path):
    options = ["--record-dir=record", "--html=run.html", "--group-sizes=4,4,4,4,4,4", "--lease-seconds=60"]
    report = run_scenario(tmp_path, MERGE, *options)
    assert (report["node_count"], report["network_count"], report["renumbered_count"]) == (4, 1, 1)
    for field in ("settled_s", "bridge_control_bytes", "idle_control_bytes_per_s", "rss_max_kib"):
        assert report[field] > 0
    assert 0 < report["cpu_median_s"] <= report["cpu_max_s"] < MERGE["duration_s"]
    assert "<html" in (tmp_path / "run.html").read_text()
    assert " node 3: " in (tmp_path / "record" / "daemons.log").read_text()
    assert run_lab("check", "record", "--report=second.json", cwd=tmp_path).returncode == 0
    assert json.loads((tmp_path / "second.json").read_text()) == report


def test_kill_coordinator_hits_the_smaller_island(tmp_path):
    write_scenario(tmp_path, MERGE)
    result = run_lab(*RUN_ARGUMENTS, "--kill-coordinator", "--idle-seconds=0", cwd=tmp_path)
    assert " s  kill 0\n" in result.stderr
    assert json.loads((tmp_path / "report.json").read_text())["node_count"] == 3


@pytest.mark.parametrize(
    "options", [["babeld", "--hello-seconds=1"], ["bird"], ["yggdrasil"]], ids=lambda item: item[0]
)
def test_other_daemon(tmp_path, options):
    if not shutil.which(options[0], path="/usr/bin:/usr/sbin"):
        pytest.skip(f"{options[0]} is not installed; 'make bench' installs it")
    # babeld does not repeat a lost update until its next periodic one, which can fail the run.
    links = [{**link, "loss_percent": 0} for link in MERGE["links"]]
    document = {**MERGE, "links": links, "flows": []}
    assert run_scenario(tmp_path, document, "--idle-seconds=0", "--daemon", *options)["reachable_s"] > 0


def test_babeld_treats_only_lossy_links_as_wireless(tmp_path, monkeypatch):
    monkeypatch.setattr(daemons, "find_system_program", lambda name, package: Path(name))
    daemon = daemons.Babeld(parse_scenario(create_chain(3, {"loss_percent": 5})))
    daemon.prepare_command(1, daemons.NodeFiles(tmp_path), ["mesh0", "mesh1"])
    statements = (tmp_path / "babeld.conf").read_text().splitlines()
    assert {"interface mesh0 type wireless", "interface mesh1 type wired"} <= set(statements)


def test_stagger_delays_only_the_first_start_of_babeld(tmp_path, monkeypatch):
    monkeypatch.setattr(daemons, "find_system_program", lambda name, package: Path(name))
    daemon = daemons.Babeld(parse_scenario(MERGE), stagger_s=8)
    first, second = (daemon.prepare_command(3, daemons.NodeFiles(tmp_path), ["mesh2"]) for _ in range(2))
    assert first[3:] == ["6.000", *second]


def test_half_upgraded_mesh_with_delayed_control_packets(tmp_path):
    old_program = tmp_path / "old-ventod"
    old_program.write_text(f'#!/bin/sh\necho old build\nexec {LAB.with_name("ventod")} "$@"\n')
    old_program.chmod(0o755)
    options = [f"--upgrade-from={old_program}", "--upgraded-percent=75", "--control-delay-ms=100"]
    document = {**MERGE, "flows": [], "duration_s": 60}
    report = run_scenario(
        tmp_path, document, *options, "--record-dir=record", "--idle-seconds=0", "--end-when-settled=1"
    )
    assert (tmp_path / "record" / "daemons.log").read_text().count("old build") == 1
    # The handshake and the first route cross the bridge three times.
    assert report["reachable_s"] > 0.3


def test_end_when_settled_waits_for_the_last_event_and_the_hold_time(tmp_path):
    report = run_scenario(tmp_path, {**MERGE, "duration_s": 3600}, "--idle-seconds=0", "--end-when-settled=3")
    assert report["component_count"] == 1
    assert report["end_s"] - report["last_event_s"] >= 3


def test_require_settled_rejects_a_cold_start_beyond_the_timeout(tmp_path):
    write_scenario(tmp_path, MERGE)
    result = run_lab(*RUN_ARGUMENTS, "--require-settled", "--settle-timeout=0.1", cwd=tmp_path)
    assert result.returncode == 2
    assert "did not settle in 0.1 s" in result.stderr


def test_demo_ends_with_both_trees_and_the_verdict():
    result = run_lab("demo")
    assert result.returncode == 0, result.stdout + result.stderr
    before, after = result.stdout.split("Address tree after")
    assert (before.count("  network "), after.count("  network ")) == (2, 1)
    assert before.count("=n") - before.count("=node") == after.count("=n") == 36
    assert "route_convergence" in after


@pytest.mark.skipif(not is_host_root(), reason="every other test is already unprivileged")
def test_relocated_copy_runs_without_root():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o777)
        for subdirectory in ("bin", "libexec"):
            shutil.copytree(LAB.parents[1] / subdirectory, directory / subdirectory)
        write_scenario(directory, MERGE)
        command = ["bin/vento-lab", *RUN_ARGUMENTS, "--idle-seconds=0"]
        subprocess.run(
            command,
            cwd=directory,
            user=65534,
            group=65534,
            extra_groups=[],
            env={"PATH": "/usr/bin:/bin"},
            check=True,
        )
        assert json.loads((directory / "report.json").read_text())["network_count"] == 1


@pytest.mark.parametrize(
    ("document", "options", "expected_text"),
    [
        (create_chain(2, {"delay_ms": -1}), [], "links[0].delay_ms"),
        (MERGE, ["--group-sizes=4,x"], "group-sizes"),
        (MERGE, ["--lease-seconds=0"], "lease-seconds"),
        (MERGE, ["--idle-seconds=nan"], "--idle-seconds"),
        (MERGE, ["--hello-seconds=1"], "--hello-seconds"),
        (MERGE, ["--ventod=./missing"], "--ventod"),
        (MERGE, ["--html=missing/run.html"], "--html"),
        (MERGE, ["--record-dir=."], "is not empty"),
        (MERGE, ["--host-index=0"], "only with --hosts"),
    ],
)
def test_bad_input_names_its_cause(tmp_path, document, options, expected_text):
    write_scenario(tmp_path, document)
    result = run_lab(*RUN_ARGUMENTS, *options, cwd=tmp_path)
    assert result.returncode == 2
    assert expected_text in result.stderr.split("vento-lab")[-1]
    assert "Traceback" not in result.stderr


def test_daemon_crash_fails_the_run_and_shows_its_log(tmp_path):
    program = tmp_path / "crashing-ventod"
    program.write_text("#!/bin/sh\necho 'planted failure' >&2\nexit 3\n")
    program.chmod(0o755)
    write_scenario(tmp_path, MERGE)
    result = run_lab(*RUN_ARGUMENTS, f"--ventod={program}", cwd=tmp_path)
    assert result.returncode == 2
    assert "exited with status 3" in result.stderr and "planted failure" in result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["passed"], report["failure"]["class"]) == (False, "daemon_exit")


def read_command_line(process_id):
    """Returns "" for a process that has exited."""
    try:
        return Path(f"/proc/{process_id}/cmdline").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_or_directory(tmp_path, signal_number):
    write_scenario(
        tmp_path, {**MERGE, "events": [{"at_s": 0, "op": "pause", "nodes": [2]}, *MERGE["events"]]}
    )
    with subprocess.Popen(
        [LAB, *RUN_ARGUMENTS], cwd=tmp_path, stderr=subprocess.PIPE, process_group=0
    ) as lab:
        assert any(b"link_up" in line for line in lab.stderr)
        children = subprocess.check_output(["pgrep", "--parent", str(lab.pid)], text=True).split()
        arguments = "".join(map(read_command_line, children)).split("\0")
        directories = [Path(item) for item in arguments if "vento-lab-" in item and Path(item).is_dir()]
        assert len(children) > len(MERGE["nodes"]) and len(directories) == 2
        os.killpg(lab.pid, signal_number)
        lab.communicate(timeout=30)
    assert lab.returncode == (-signal.SIGKILL if signal_number == signal.SIGKILL else 2)
    deadline = time.monotonic() + 30
    while any(map(read_command_line, children)) or any(map(Path.exists, directories)):
        assert time.monotonic() < deadline
        time.sleep(0.05)
