"""Runs on several hosts. The hosts are three namespaces, of which the middle one routes IPv4."""

import json
import time
from collections import Counter

import pytest
from lab_fixtures import LAB, StaticChain, create_chain, read_lines, run_lab, write_scenario
from vento_lab import Mesh, parse_scenario
from vento_lab.partition import assign_hosts

HOST_ADDRESSES = "192.0.2.1,192.0.2.2,192.0.2.6"
HOST_SETUP_SCRIPTS = [
    "ip address add 192.0.2.1/30 dev mesh0; ip route add 192.0.2.4/30 via 192.0.2.2",
    "ip address add 192.0.2.2/30 dev mesh0; ip address add 192.0.2.5/30 dev mesh1;"
    "echo 1 > /proc/sys/net/ipv4/ip_forward",
    "ip address add 192.0.2.6/30 dev mesh1; ip route add 192.0.2.0/30 via 192.0.2.5",
]
SETUP_DURATION_S = 10
TIME_ZERO_S = 15


@pytest.fixture
def hosts():
    with Mesh(parse_scenario(create_chain(3)), StaticChain(3)) as mesh:
        for host, script in enumerate(HOST_SETUP_SCRIPTS):
            assert mesh.run_process(host, ["sh", "-ec", script]).returncode == 0
        yield mesh


def start_shard(hosts, directory, host_index, start_time, record_name, *extra_options):
    command = [LAB, "run", "input.json", f"--hosts={HOST_ADDRESSES}", f"--host-index={host_index}"]
    options = [f"--start-time={start_time}", f"--settle-timeout={TIME_ZERO_S}", f"--record-dir={record_name}"]
    return hosts.start_process(
        host_index, [*command, *options, *extra_options, "--idle-seconds=0"], cwd=directory
    )


def check_shards(directory, *record_names):
    result = run_lab("check", *record_names, "--report=report.json", cwd=directory)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((directory / "report.json").read_text())


def test_hosts_get_equal_connected_slices():
    host_indexes = assign_hosts(parse_scenario(create_chain(10)), 3)
    assert sorted(Counter(host_indexes.values()).values()) == [3, 3, 4]
    assert sum(host_indexes[node] != host_indexes[node + 1] for node in range(9)) == 2


def test_a_hub_and_its_sectors_share_a_host():
    document = create_chain(4)
    for leaf in range(4, 44):
        document["nodes"].append({"id": leaf})
        document["links"].append({"source": leaf % 4, "target": leaf, "segment": 1 + leaf % 8})
    host_indexes = assign_hosts(parse_scenario(document), 4)
    assert all(host_indexes[node] == host_indexes[node % 4] for node in range(44))
    assert list(Counter(host_indexes.values()).values()) == [11] * 4


def test_an_oversized_sector_takes_the_first_host_and_leaves_none_empty():
    document = create_chain(20)
    for leaf in range(20, 80):
        document["nodes"].append({"id": leaf})
        document["links"].append({"source": 12, "target": leaf, "segment": 1})
    node_counts = Counter(assign_hosts(parse_scenario(document), 10).values())
    assert sorted(node_counts) == list(range(10))
    assert node_counts.pop(0) >= 61
    assert max(node_counts.values()) <= 3


def test_plan_shows_what_each_host_carries(tmp_path):
    document = create_chain(6, events=[{"at_s": 1, "op": "link_cut", "links": [[2, 3]]}])
    result = run_lab("plan-hosts", write_scenario(tmp_path, document), "--host-count=3")
    assert result.stdout.splitlines()[2:] == [
        "| 0 | 2 | 2 | 1 | 0 | 0 |",
        "| 1 | 2 | 3 | 2 | 0 | 1 |",
        "| 2 | 2 | 2 | 1 | 0 | 0 |",
    ]


def test_host_table_names_the_slowest_host(tmp_path):
    for name, stolen_percent in (("a", 2), ("b", 60), ("c", 4)):
        lines = [
            {"type": "resources", "t": 1, "host_cpu_percent": 100, "host_stolen_percent": 100},
            {"type": "time_zero", "t": 2},
            {"type": "resources", "t": 3, "host_cpu_percent": 10, "host_stolen_percent": 0},
            {"type": "resources", "t": 4, "host_cpu_percent": 10, "host_stolen_percent": stolen_percent},
            {"type": "tunnel", "t": 7.5, "min_delay_s": -1, "max_delay_s": stolen_percent / 100 - 1},
        ]
        (tmp_path / name).mkdir()
        (tmp_path / name / "record.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    table = run_lab("host-table", "a", "b", "c", cwd=tmp_path).stdout
    assert "| Stolen time, mean, % | 2 | 30 | 30 | b |" in table
    assert "| Spread of a tunnel's delay in 5 s, worst, ms | 40 | 600 | 600 | b |" in table


def start_merge(hosts, directory, *options):
    """The start times differ, as they do between hosts whose clocks differ."""
    flows = [{"source": 3, "target": 8, "rate_pps": 100}, {"source": 8, "target": 0, "rate_pps": 20}]
    document = create_chain(
        9, events=[{"at_s": 1, "op": "link_up", "links": [[2, 3]]}], flows=flows, duration_s=20
    )
    document["links"][2].update(up=False, rate_kbit=256, delay_ms=25)
    write_scenario(directory, document)
    start_time = round(time.time()) + SETUP_DURATION_S
    return [
        start_shard(hosts, directory, index, start_time + 0.04 * index, f"host{index}", *options)
        for index in range(3)
    ]


def test_merge_over_a_bridge_between_hosts(hosts, tmp_path):
    shards = start_merge(hosts, tmp_path)
    assert [shard.wait(120) for shard in shards] == [0, 0, 0]
    report = check_shards(tmp_path, "host0", "host1", "host2")
    assert (report["node_count"], report["network_count"], report["renumbered_count"]) == (9, 1, 3)
    assert report["bridge_control_bytes"] > 0
    inside_flow, bridge_flow = report["flows"]
    assert inside_flow["sent_count"] > 1900
    assert inside_flow["lost_count"] == inside_flow["outage_packet_count"] == 0
    assert 0 < bridge_flow["outage_packet_count"] < bridge_flow["sent_count"] / 2
    assert report["stable_reachable_s"] > 0
    assert report["clock_uncertainty_s"] < 0.04
    assert report["counters"]["tunnel_drops"] == report["counters"]["checksum_drops"] == 0


def test_only_the_shard_of_the_coordinator_kills_it(hosts, tmp_path):
    assert [shard.wait(120) for shard in start_merge(hosts, tmp_path, "--kill-coordinator")] == [0, 0, 0]
    lines = [line for path in tmp_path.glob("host*/record.jsonl") for line in read_lines(path, "operation")]
    assert [line["nodes"] for line in lines if line["op"] == "kill"] in ([[0]], [[1]], [[2]])


def test_loss_between_hosts_is_counted_and_still_fails_the_run(hosts, tmp_path):
    shards = start_merge(hosts, tmp_path)
    time.sleep(SETUP_DURATION_S + TIME_ZERO_S + 10)
    script = (
        "for n in 1 6; do ip route add blackhole 192.0.2.$n; done; sleep 1; ip route flush type blackhole"
    )
    assert hosts.run_process(1, ["sh", "-ec", script]).returncode == 0
    assert [shard.wait(120) for shard in shards] == [0, 0, 0]
    assert run_lab("check", "host0", "host1", "host2", "--report=report.json", cwd=tmp_path).returncode == 1
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["counters"]["tunnel_drops"] >= report["flows"][0]["lost_count"] > 0


def test_host_that_dies_and_returns_is_a_power_loss(hosts, tmp_path):
    write_scenario(tmp_path, create_chain(6, flows=[{"source": 0, "target": 5}], duration_s=45))
    start_time = time.time() + SETUP_DURATION_S
    shards = [start_shard(hosts, tmp_path, index, start_time, f"host{index}") for index in range(3)]
    time.sleep(SETUP_DURATION_S + TIME_ZERO_S + 2)
    shards.pop().kill()
    time.sleep(5)
    shards.append(start_shard(hosts, tmp_path, 2, start_time, "host2-restarted"))
    assert [shard.wait(120) for shard in shards] == [0, 0, 0]
    report = check_shards(tmp_path, "host0", "host1", "host2", "host2-restarted")
    assert (report["node_count"], report["unaddressed_count"], report["restart_count"]) == (6, 0, 2)
    assert report["flows"][0]["outage_packet_count"] > 0
