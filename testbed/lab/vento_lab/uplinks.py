"""The `ip` commands that connect gateways to the mock upstream, which has no route to the mesh."""

from ipaddress import IPv6Address

UPLINK_INTERFACE = "wan"
# Outside the /48 of every uplink, so that it is not part of a gateway's site.
UPSTREAM_ADDRESS = IPv6Address("2001:db8::1")
UPSTREAM_COMMANDS = ("link set lo up", f"address add {UPSTREAM_ADDRESS} dev lo nodad")


def _get_uplink_address(gateway_index: int, host_number: int) -> IPv6Address:
    return UPSTREAM_ADDRESS + ((gateway_index + 1) << 80) + host_number


def list_upstream_commands(gateway_index: int, gateway_namespace_path: str) -> list[str]:
    """Creates an uplink, and configures its end in the upstream's namespace."""
    name = f"uplink{gateway_index}"
    return [
        f"link add {name} up type veth peer {UPLINK_INTERFACE} netns {gateway_namespace_path}",
        f"address add {_get_uplink_address(gateway_index, 0)}/64 dev {name} nodad",
    ]


def list_gateway_commands(gateway_index: int) -> list[str]:
    """Configures the gateway's end, also after a power loss."""
    return [
        f"link set {UPLINK_INTERFACE} up",
        f"address replace {_get_uplink_address(gateway_index, 1)}/64 dev {UPLINK_INTERFACE} nodad",
        f"route replace default via {_get_uplink_address(gateway_index, 0)} dev {UPLINK_INTERFACE}",
    ]
