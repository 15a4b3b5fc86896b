"""The Babel filters of the operator's guide cover everything that the daemon puts into the kernel."""

import re
from ipaddress import ip_address, ip_network
from pathlib import Path

from test_daemon_sessions import add_gateway, add_home

GUIDE = (Path(__file__).parents[2] / "docs/operators-guide.md").read_text()


def test_filters_deny_the_routes_and_addresses_of_a_home(network, pair):
    gateway, router = pair
    add_gateway(network, gateway)
    add_home(network, router)
    routes = router.run_command(["sh", "-ec", "ip -N -4 route; ip -N -6 route"]).stdout
    protocols = {protocol for protocol in re.findall(r"proto (\d+)", routes) if int(protocol) > 100}
    assert protocols == set(re.findall(r"^redistribute proto (\d+) deny$", GUIDE, re.MULTILINE))

    prefixes = [
        ip_network(text) for text in re.findall(r"^redistribute local ip (\S+) deny$", GUIDE, re.MULTILINE)
    ]
    lines = router.run_command("ip -oneline address show scope global").stdout.splitlines()
    addresses = [ip_address(line.split()[3].split("/")[0]) for line in lines if "192.168." not in line]
    assert {address.version for address in addresses} == {4, 6}
    assert [address for address in addresses if not any(address in prefix for prefix in prefixes)] == []
