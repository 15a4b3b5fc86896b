# One prerouting rule for authentication and connection tracking

## Problems

- A host without the key routed packets from a mesh address to any router on its link, and a gateway masqueraded them. It could also send into a gateway's tunnel.
- A full connection tracking table dropped hellos, lookups and transit packets. A relay with a stateful firewall tracked every tunnel flow.
- Every destination behind the tunnel took a neighbor entry, since its routes had no next hop.

## Hosts without the key

| Option | Result |
|---|---|
| Gateways accept only the sources of their sessions | The host forges one of those, and still uses the mesh |
| A MAC on each user packet | No kernel path |
| The first router checks the interface and the source MAC address | Chosen. The neighbor cache already has the authenticated addresses, and a restart inherits them |

The set has interface names, because nft(8) cannot load a saved index. An address stays for as long as its neighbor entry, 15 min after the adjacency.

## Connection tracking

The same rule exempts the packet. `fib` cannot apply the transit rules, which depend on the input interface, so transit packets to external prefixes are recognized from a list of
prefixes. An error about an untracked packet cannot be `related`. Two tests required that, and now require that it is not `invalid`; `doctor` finds a firewall that depends on it.

| Limit for one client (reasoned) | Result |
|---|---|
| `ct count` | It walks the client's list at each new connection, needs another module, and forgets its counts when the table is replaced |
| A rate limit | Bounds nothing, since entries last for days |
| A dump of the table | Blocks the event loop for up to 262,144 entries |
| A dump of the first 512 entries, only above half of the limit | Chosen. The hash order makes them a uniform sample |
| Evicting sampled entries | Would deplete the sampled buckets, and hide the client |

A LAN host opened 290,000 IPv4 flows through a gateway with 262,144 entries. The count peaked at 159,630, and another home got new connections in both IP versions. A limited
client recovers only as its entries expire.

## Neighbor table

A shared next hop gives all tunnel routes one entry. Resolutions on a real link are bounded by a set of 256 destinations. A scan of 600 addresses left 528 entries, twice what
was expected: each solicitation takes one for its multicast group.

## Other triggers

Tried once each with real daemons, after the fixes.

| Kind | Tried | Result |
|---|---|---|
| A host without the key sends into the tunnel | Fragments, a destination option, and the gateway's stable, link-local and multicast address | Nothing passed |
| An announcement overlaps a subnet | An equal and an enclosing prefix; a peer address, an on-link route, `noprefixroute`, an uplink, no carrier, and a subnet added later | The router kept its subnet |
| A relay's settings | `accept-prefixes` without `default`; `no-stable-address` | Failover in 1.4 and 1.6 s |
| Scans | Another IPv4 and IPv6 subnet of the home, locators, leases and the gateway's uplink | Each limit held |
| Own packets | The entries of a home and its gateway during a pause of the gateway's daemon | The clients' echo requests took entries at the gateway, which a client over its share would not get. Fixed |

A node's own echo requests to a gateway or a health check host still take an entry. Other firewalls admit their replies by it.
