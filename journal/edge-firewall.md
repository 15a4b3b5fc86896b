# The edge firewall and masquerading

## Problem

With default settings and real daemons, any mesh node reached LAN hosts, the private upstream of a gateway, and the upstream of a
node that was no gateway at all. A gateway on a home uplink announced `default` and delivered nothing.

## Options

| Question | Options | Choice |
|---|---|---|
| What is filtered | Only mesh source addresses; everything from mesh interfaces | The first lets a neighbor pass with any other source. The second stops Babel on shared interfaces. So: everything, except foreign sources on an interface through which another protocol has routes |
| Connection tracking | On every node; only with a network besides the mesh | The second. A pure relay pays no memory per flow. Tunnel packets are not tracked anywhere |
| Source-specific uplink | A policy rule and table; a copy of the route for the mesh sources | The copy, with source NAT to an address in the route's source prefix. The kernel's masquerading may select an address outside it |
| Own UDP beside such an uplink | No learned default; a learned default for `fc00::/7` only | The second, which keeps the LAN's access. The first lookup of a socket has no source, matched the learned route, and then selected the uplink's address |
| Ignored Packet Too Big | Clamp to the tunnel's MTU (1,384); to 1,220; to 1,164 | 1,164 passes a link of 1,280 bytes inside the tunnel. The headers' share of a packet grows from 7.7% to 9.1% |
| Large routing tables | Dump less often; query the route; follow notifications | Notifications. A query for an address cannot tell whether a default route exists |
| Another firewall drops forwarded packets | Read its chains; send the health check through them; a probe that is dropped at the uplink | The probe. A policy of `drop` says nothing about the rules before it, and most gateways have no health check |
| Repair | Test that the table exists; rewrite periodically; compare the content after any transaction | The third. `nft flush table` leaves the table, and the generation number makes the idle check one query |

The first reply to a client waits in the daemon for a lookup. On its return it looked like a new connection, clashed with the
masqueraded one, and got another source port. Packets from `vento-lookup` are therefore not tracked, except for the node's own.

## Measurements

With 200,000 foreign routes and a health check, a gateway takes 0.2% of a core. It took half a core.

## The other subnets of the site

A subnet of the home that was neither on a link nor advertised looked like the Internet. A test reached all six kinds that it tried.

| Option | Result |
|---|---|
| Refuse every destination that has a more specific route | A host route to a VPN server, or a full table, would become a black hole |
| List the prefixes that are routed through other routers | Needs a limit, beyond which it leaks |
| Compare the packet's next hop with those of the default routes | Chosen. One rule for any number of routes |
| Refuse the /48 around the gateway's prefixes | Closes more, but takes 255 other homes off the Internet where the delegation is a /56 |
| Refuse the /56, and whatever an `unreachable` or static route names | Chosen. A route in an unused table names the rest, so no setting is needed |
