"""`ventoctl topology` compares and exports saved collections without a daemon."""

import json
from copy import deepcopy

import pytest
from saved_topology import compare_graphs, create_graph, format_id, list_links, remove_router


@pytest.fixture
def before():
    return create_graph(10, [(index, (index + 1) % 10) for index in range(10)] + [(0, 5), (0, 5), (2, 7)])


def list_changes(directory, before, now):
    result = compare_graphs(directory, before, now, "--json")
    changes = [tuple(row.values())[:5] for row in json.loads(result.stdout)]
    assert result.returncode == (1 if changes else 0)
    return changes


def test_fluctuations_and_improvements_are_no_changes(tmp_path, before):
    now = create_graph(11, [(9, 10), (1, 3)])
    now["links"] += deepcopy(before["links"])
    now["nodes"][1]["properties"]["cpu_percent"] = 89
    for link in list_links(now, 0, 1):
        link["cost"] = 31
        link["properties"] |= {"rate_kbit": 133_000, "loss_percent": 9}
    list_links(now, 1, 2)[0]["properties"]["rate_kbit"] = None
    assert list_changes(tmp_path, before, now) == []
    assert compare_graphs(tmp_path, before, now).stdout == "Nothing has gone or degraded.\n"


def test_each_loss_and_degradation_is_listed_once(tmp_path, before):
    list_links(before, 0, 1)[0]["properties"]["rate_kbit"] = 1000
    now = deepcopy(before)
    now["nodes"][0]["properties"]["is_gateway"] = False
    now["nodes"][1]["properties"]["cpu_percent"] = 95
    now["nodes"][2]["local_addresses"] = []
    now["nodes"][8] |= {"label": format_id(8), "properties": {"has_replied": False, "group_ids": []}}
    now["links"] = [link for link in now["links"] if link["source"] != format_id(8)]
    remove_router(now, 4)
    for link in list_links(now, 2, 7) + list_links(now, 0, 5)[:2]:
        now["links"].remove(link)
    list_links(now, 0, 1)[0]["cost"] = 32
    list_links(now, 1, 2)[1]["properties"]["loss_percent"] = 10
    for link in list_links(now, 5, 6):
        link["cost"] = 99
        link["properties"]["rate_kbit"] = 8000
    assert list_changes(tmp_path, before, now) == [
        ("gateway_withdrawn", "r0", None, None, None),
        ("cpu_percent", "r1", None, 20, 95),
        ("locator_lost", "r2", None, "fd76:0:0:0:1::002", None),
        ("router_gone", "r4", None, None, None),
        ("router_silent", "r8", None, None, None),
        ("link_gone", "r0", "r5", 2, 1),
        ("loss_percent", "r2", "r1", 0, 10),
        ("link_gone", "r2", "r7", 1, 0),
        ("rate_kbit", "r5", "r6", 264_000, 8000),
        ("cost", "r0", "r1", 16, 32),
    ]


def test_collection_of_the_previous_release_is_a_baseline(tmp_path, before):
    now = deepcopy(before)
    remove_router(now, 4)
    for item in before["nodes"] + before["links"]:
        names = {"has_replied", "unique_name", "group_ids", "loss_percent"} & set(item["properties"])
        item["properties"] = {name: item["properties"][name] for name in names}
    assert list_changes(tmp_path, before, now) == [("router_gone", "r4", None, None, None)]


def test_metrics_have_distinct_series_and_keep_what_has_gone(tmp_path, before):
    now = deepcopy(before)
    remove_router(now, 4)
    now["nodes"][1]["label"] = 'a"\n'
    result = compare_graphs(tmp_path, before, now, "--metrics")
    lines = [line for line in result.stdout.splitlines() if not line.startswith("#")]
    samples = {series.removeprefix("vento_mesh_"): float(value) for series, value in map(str.split, lines)}
    assert result.returncode == 0 and len(samples) == len(lines)
    gateway, second, gone, hub = map(format_id, (0, 1, 4, 5))
    assert (
        samples[f'router_info{{node_id="{second}",name="a\\"\\n",version="0.4.0",gateway="{gateway}"}}'] == 1
    )
    assert samples[f'router_cpu_ratio{{node_id="{second}"}}'] == 0.2
    assert samples[f'link_rate_bytes_per_second{{source="{gateway}",target="{hub}",index="1"}}'] == 33e6
    assert samples[f'link_traffic_bytes_per_second{{source="{gateway}",target="{hub}"}}'] == 125e3
    assert (
        samples[f'router_up{{node_id="{gone}"}}']
        == samples[f'link_up{{source="{hub}",target="{gone}"}}']
        == 0
    )
    assert f'router_cpu_ratio{{node_id="{gone}"}}' not in samples
    assert samples[f'change{{change="router_gone",node_id="{gone}"}}'] == 1


@pytest.mark.parametrize(
    "content",
    [
        "",
        "[]",
        pytest.param("[" * 100_000 + "]" * 100_000, id="nested"),
        {"nodes": [], "links": []},
        {"nodes": [{"id": 1}], "links": []},
        create_graph(2, [(0, 2)]),
        {"nodes": 2 * create_graph(1, [])["nodes"], "links": []},
    ],
)
def test_other_file_is_refused_by_name(tmp_path, before, content):
    result = compare_graphs(tmp_path, content, before)
    assert result.returncode == 2
    assert "--compare: before.json is not the output of 'ventoctl topology'" in result.stderr
