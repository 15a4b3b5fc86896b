# Kernel state that other programs change

## Problem

After `ip -6 rule flush protocol 118`, transit traffic left through a private uplink until the 10-minute reconciliation.
The broken invariant was wider: the daemon reconciled only on notifications about links, addresses, routes and deleted
neighbor entries. An inventory of what it relies on found more objects without a trigger or without a repair.

| Object | Trigger now |
|---|---|
| Vento's rules, and the kernel's rules for `local` and `main` (`ip -6 rule flush` deletes the latter) | `RTNLGRP_IPV6_RULE` |
| `forwarding`, globally and on mesh and LAN interfaces | `RTNLGRP_IPV6_NETCONF` |
| `disable_ipv6` | The removal of the addresses. The value is in the link message |
| A replaced neighbor entry | `RTM_NEWNEIGH` from a process. The socket filter still drops the kernel's own |
| Replaced routes to the two address spaces; the LAN route; local routes of the stable address | Route notifications |
| A renamed or enslaved tunnel device, or another MTU | Link notifications |
| A tunnel port that another program releases later | A failed setup is repeated, unless a kernel feature is missing |
| `accept_ra`, the address label | Polling, since the kernel sends nothing. Neither query takes the RTNL lock |

The backoff reached 5 s, so it is now capped at 1 s for foreign changes. Failed writes keep 5 s.
Of the first 15 tests in `test_daemon_kernel_repair.py`, 11 failed before. The other four check that advertisements stay ignored.

## Router advertisements after the start

The daemon raised `accept_ra` only where an advertised route already existed. These options were compared by reasoning,
and only the last was built:

- `default.accept_ra = 2` covers later interfaces without a race, but later mesh interfaces and the tunnel devices would
  inherit it, and any radio neighbor could become the default router.
- `forwarding = 0` on the uplink keeps its host behavior and needs no state. But each write of 1 to any `forwarding`
  setting removes the advertised routes of all interfaces whose `accept_ra` is not 2.
- Raising it on every other interface, always, would make an existing router trust its downstream ports.
- Chosen: raise it only if Vento enabled forwarding, so the host accepts nothing that it did not accept before.
  `all.accept_ra`, which the kernel ignores, carries that fact across restarts and ends with a reboot, as forwarding does.

## OpenWrt

These were confirmed by reading the sources, not on a router:

- odhcpd (`router.c` at 7f7591a) sends router lifetime 0 without a default route and a prefix outside `fc00::/7`, unless
  `ra_default` is 2. It also advertises the interface's hop limit, which would undo Vento's 255.
- firewall4 (0aaebe8) rejects input and forwarding on devices without a zone.
- netifd (`interface-ip.c`) assigns the generated ULA, of class `local`, unless `ip6class` excludes it. By RFC 6724, it is the
  longer match for a locator. Deleting `ula_prefix` instead would renumber the operator's other networks.
- `get_bool` in `functions.sh` accepts five spellings of each boolean, and `ventod` one.

The package's script also ran once with the real `uci`: a second run wrote nothing, and the removal restored every value.

## Mistakes

The first device monitor reconciled whenever a tunnel device went down. On a kernel without VXLAN, the cleanup after the
failed setup would have triggered the next setup, forever. A device that is removed in the same batch no longer counts.

Two older tests relied on `forwarding = 0` and `lo.disable_ipv6 = 1` staying in force. They still passed, by a race.
They now mount the setting read-only, and keep their assertions.

## Limit

Between the deletion of the rules and their repair, 50 ms to 1 s, transit packets still follow the node's own default route.
