"""Opens the pages that vento-check and vento-sim write in Chromium."""

import json
import os
import shutil
import subprocess
from contextlib import closing
from copy import deepcopy

import pytest
from daemon_network import Network, wait_until, wait_until_settled
from saved_topology import compare_graphs, create_graph, list_links, remove_router
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.ui import Select
from vento_lab import get_program_path

# One worker runs these tests, so that they share one browser.
pytestmark = pytest.mark.xdist_group("browser")

VENTO_SIM = get_program_path("vento-sim")
LARGE_ID = 2**53 + 1
SCENARIO = {
    "nodes": [{"id": 10}, {"id": LARGE_ID}, {"id": 30}],
    "links": [
        {"source": 10, "target": LARGE_ID},
        {"source": LARGE_ID, "target": 30, "up": False, "rate_kbit": 256},
    ],
    "flows": [{"source": 10, "target": LARGE_ID}],
}

# Returns the center of the pixels that have MOVING_COLOR, relative to the center of the canvas.
LOCATE_MOVING_MARKER_SCRIPT = """
    const {width, height} = arguments[0];
    const pixels = new DataView(arguments[0].getContext('2d').getImageData(0, 0, width, height).data.buffer);
    const indexes = [...Array(width * height).keys()].filter(i => pixels.getUint32(4 * i) === 0xffd98aff);
    const getMean = getValue => indexes.reduce((sum, i) => sum + getValue(i), 0) / indexes.length;
    return [getMean(i => i % width) - width / 2, getMean(i => i / width) - height / 2];
"""


def create_locator_entries(time_s, node, network, position):
    common = {"t": time_s, "node": node, "address": f"fd76:0:0:0:{network}::{position}"}
    group_ids = [f"{level * 16 + network:016x}" for level in range(5, -1, -1)]
    return [
        {**common, "type": "groups", "group_ids": group_ids},
        {**common, "type": "address", "present": True, "preferred": True},
    ]


# Node 30 moves from network 2 to network 1 between 3 s and 4 s.
MERGE_RECORD = [
    {"t": 0, "type": "run", "runner": "lab", "daemon": "vento", "uncertainty_s": 0},
    *create_locator_entries(0.5, 10, network=1, position=1),
    *create_locator_entries(0.5, LARGE_ID, network=1, position=2),
    *create_locator_entries(0.5, 30, network=2, position=1),
    {"t": 1, "type": "time_zero"},
    {"t": 2, "type": "operation", "op": "link_up", "links": [[LARGE_ID, 30]]},
    {"t": 2.1, "type": "control", "node": 30, "link": 1, "byte_count": 1600},
    {"t": 2.1, "type": "flow", "flow": 0, "sent_count": 200, "lost_count": 1},
    *create_locator_entries(3, 30, network=1, position=3),
    {
        "t": 4,
        "type": "address",
        "node": 30,
        "address": "fd76:0:0:0:2::1",
        "present": False,
    },
    {"t": 5, "type": "end"},
]


class Page:
    def __init__(self, browser, directory):
        self.browser = browser
        self.directory = directory
        self.path = directory / "run.html"

    def open_record(self, extra_entries=(), fragment="", scenario=SCENARIO, record=MERGE_RECORD):
        (self.directory / "scenario.json").write_text(json.dumps(scenario))
        (self.directory / "record").write_text("\n".join(map(json.dumps, [*record, *extra_entries])))
        command = [
            get_program_path("vento-check"),
            "scenario.json",
            "record",
            "--html",
            self.path,
        ]
        assert subprocess.run(command, cwd=self.directory).returncode in (0, 1)
        self.browser.get(self.path.as_uri() + fragment)

    def find_element(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def get_text(self, selector):
        return self.find_element(selector).text

    def capture_mesh(self):
        return self.find_element("#mesh").screenshot_as_png


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in (
        "headless",
        "disable-gpu",
        "disable-quic",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        "no-first-run",
        "window-size=1400,1000",
    ):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def page(browser, tmp_path):
    yield Page(browser, tmp_path)
    # The console reports exceptions, and requests that the content security policy blocked.
    assert browser.get_log("browser") == []


def test_change_buttons_step_through_a_merge(page):
    page.open_record()
    assert page.get_text("#mesh-summary") == "2 networks, 3 running, 0 moving, 0 without a locator"
    steps = [
        ("#next", 2, 2, 0),
        ("#next", 3, 2, 1),
        ("#next", 4, 1, 0),
        ("#previous", 3, 2, 1),
    ]
    images = []
    for button, time_s, network_count, moving_count in steps:
        page.find_element(button).click()
        assert page.get_text("#time-label") == f"{time_s}.000 s of 5.000 s"
        assert page.get_text("#mesh-summary").startswith(f"{network_count} network")
        assert f"{moving_count} moving" in page.get_text("#mesh-summary")
        images.append(page.capture_mesh())
    assert len(set(images)) == 3 and images[1] == images[3]


def test_slider_and_playback_cover_the_whole_run(page):
    page.open_record()
    page.find_element("#time").send_keys(Keys.HOME)
    assert page.get_text("#mesh-summary") == "0 networks, 3 running, 0 moving, 3 without a locator"
    Select(page.find_element("#speed")).select_by_value("10")
    page.find_element("#play").click()
    wait_until(lambda: page.get_text("#time-label") == "5.000 s of 5.000 s")
    assert page.get_text("#play") == "Play"


def test_plots_and_groups_show_the_recorded_values(page):
    page.open_record(fragment="#t=2.1&level=6")
    assert "now 0.5%, peak 0.5%" in page.get_text("#loss-plot")
    assert "now 25%, peak 25%" in page.get_text("#bridge-plot")
    assert "now 0, peak 1" in page.get_text("#moving-plot")
    assert page.get_text("#groups").split() == [
        "fd76::1:0:0:0/80",
        "2",
        "fd76::2:0:0:0/80",
        "1",
    ]


def test_click_on_the_moving_node_selects_it(page):
    page.open_record(fragment="#t=3")
    mesh = page.find_element("#mesh")
    offset = page.browser.execute_script(LOCATE_MOVING_MARKER_SCRIPT, mesh)
    webdriver.ActionChains(page.browser).move_to_element_with_offset(mesh, *offset).click().perform()
    assert page.find_element("#node-search").get_attribute("value") == "30"


def test_search_finds_a_node_by_its_64_bit_id(page):
    page.open_record()
    page.find_element("#node-search").send_keys(str(LARGE_ID))
    assert "fd76::1:0:0:2" in page.get_text("#node-details")


def test_fit_reverts_zoom(page):
    page.open_record()
    mesh = page.find_element("#mesh")
    fitted_image = page.capture_mesh()
    webdriver.ActionChains(page.browser).scroll_from_origin(ScrollOrigin.from_element(mesh), 0, 300).perform()
    wait_until(lambda: page.capture_mesh() != fitted_image)
    page.find_element("#fit").click()
    assert page.capture_mesh() == fitted_image


def test_violation_links_to_its_time_and_node(page):
    page.open_record(create_locator_entries(4.5, 30, network=1, position=1))
    assert page.get_text("#verdict") == "Failed"
    assert "unique_addresses\nviolated" in page.get_text("#verdicts")
    page.find_element("#verdicts button").click()
    assert page.get_text("#time-label").startswith("4.500 s")
    assert page.find_element("#node-search").get_attribute("value") in ("10", "30")


def test_markup_in_a_record_stays_text(page):
    markup = "</script><!--<script><img src=x onerror=\"document.title='changed'\">&amp; {{run_data}} \u00e8"
    page.open_record(
        [
            {
                "t": 1,
                "type": "event",
                "node": 10,
                "kind": "move_step",
                "detail": markup,
            },
            {"t": 1, "type": "metric", "name": markup, "value": 1},
        ]
    )
    page.find_element("summary").click()
    assert markup in page.get_text("#events")
    assert markup in page.get_text("#other-figures")
    assert page.browser.find_elements(By.TAG_NAME, "img") == []


def test_run_with_one_node_and_no_duration(page):
    page.open_record(scenario={"nodes": [{"id": 0}], "links": []}, record=[{"t": 0, "type": "end"}])
    assert page.get_text("#mesh-summary") == "0 networks, 1 running, 0 moving, 1 without a locator"


def generate_merge(island_sizes):
    command = [
        VENTO_SIM,
        "generate",
        "merge",
        "--link-profile=ideal",
        "--island-sizes",
        island_sizes,
        "--duration-s",
        "40",
    ]
    return subprocess.check_output(command)


def test_simulator_writes_the_page(page):
    scenario_path = page.directory / "scenario.json"
    scenario_path.write_bytes(generate_merge("40,20"))
    subprocess.run([VENTO_SIM, "run", scenario_path, "--html", page.path], check=True)
    page.browser.get(page.path.as_uri())
    assert page.get_text("#verdict") == "Passed"
    assert page.get_text("#mesh-summary").startswith("2 networks, 60 running")
    page.find_element("#time").send_keys(Keys.END)
    assert page.get_text("#mesh-summary").startswith("1 network, 60 running")


def test_mesh_of_6000_nodes(page):
    scenario = json.loads(generate_merge("4000,2000"))
    record = [{"t": 6, "type": "end"}]
    for index, node in enumerate(scenario["nodes"], start=1):
        record += create_locator_entries(index / 1000, node["id"], network=1, position=index)
    page.open_record(scenario=scenario, record=record, fragment="#t=4")
    assert page.get_text("#mesh-summary") == "1 network, 6,000 running, 0 moving, 2,000 without a locator"


def test_topology_of_real_daemons(page):
    with closing(Network()) as network:
        first, second, third = hosts = network.start_chain(3, "--host-name=twin")
        third.stop_daemon()
        third.start_daemon("--host-name=roof")
        wait_until_settled(hosts)
        assert first.run_ventoctl("topology", "--html", page.path).returncode == 0
        locators = {
            "roof": third.get_locator(),
            second.get_report("status")["unique_name"]: second.get_locator(),
        }
    page.browser.get(page.path.as_uri())
    assert page.get_text("#run-description") == "3 nodes, 2 links"
    assert page.get_text("#mesh-summary").startswith("1 network, 3 running")
    assert "Promises" not in page.get_text("body")
    for label, locator in locators.items():
        page.find_element("#node-search").clear()
        page.find_element("#node-search").send_keys(label)
        assert locator in page.get_text("#node-details")


def test_fleet_of_6000_routers_shows_changes_states_and_locations(page):
    before = create_graph(
        6000,
        [(link["source"], link["target"]) for link in json.loads(generate_merge("4000,2000"))["links"]]
        + [(17, 5017)],
    )
    for index, node in enumerate(before["nodes"][::3]):
        node["properties"]["location"] = {
            "latitude": 45 + index % 50 / 1000,
            "longitude": 9 + index // 50 / 1000,
        }
    now = deepcopy(before)
    now["nodes"][4242]["properties"] |= {"cpu_percent": 97, "version": "</script>"}
    list_links(now, 17, 5017)[0]["properties"]["rate_kbit"] = 8000
    remove_router(now, 5999)
    assert compare_graphs(page.directory, before, now, "--html", page.path).returncode == 0
    page.browser.get(page.path.as_uri())
    assert page.get_text("#mesh-summary").startswith("1 network, 5,999 running")
    assert page.get_text("#changes").split("\n") == [
        *("r4242", "CPU load 20% to 97%"),
        *("r5999", "gone"),
        *("r17\u2013r5017", "264 Mbit/s to 8 Mbit/s"),
    ]

    images = {page.capture_mesh()}
    for metric, legend in (
        ("cpu", "below 50%\n5,998\n90% or more\n1"),
        ("version", "0.4.0\n5,998\n</script>\n1"),
        ("gateway", "r0\n5,999"),
    ):
        Select(page.find_element("#metric")).select_by_value(metric)
        assert page.get_text("#groups") == legend
        images.add(page.capture_mesh())
    Select(page.find_element("#layout")).select_by_value("location")
    images.add(page.capture_mesh())
    assert len(images) == 5

    page.find_element("#changes li:last-child button").click()
    assert "r5017\n1 Mbit/s of 8 Mbit/s, 0% loss" in page.get_text("#node-links")
    page.find_element("#node-search").clear()
    # The selected router is in the center of the view.
    page.find_element("#mesh").click()
    assert page.find_element("#node-search").get_attribute("value") == "r17"

    page.find_element("#node-search").clear()
    page.find_element("#node-search").send_keys("R4242-")
    page.find_element("#matches button").click()
    assert "CPU load\n97%\nGateway\nr0" in page.get_text("#node-details")
