# Babel's IPv6 default route takes packets from stable addresses

**Found by** a model tester of clients, with babeld 1.12.1. Both bugs are open.

**Cause.** Babel's default route wins, and a gateway that runs only Babel has no route back to a stable address.

## The router's own traffic

**Symptom.** Starting the daemon ends the IPv6 Internet of a router whose Babel address is unique local. The daemon's address label makes the stable address the source.

**Attempt.** Without the label, the kernel chose the locator, which has no return route either: all three addresses tie. Only Babel's route can name the right one.
With `install ip ::/0 le 0 pref-src ADDRESS`, which the guide now gives, 20 of 20 datagrams were answered instead of 0.

**Test.** `test_router_keeps_its_unique_local_source_on_the_default_route_of_babel`, which is expected to fail without a preferred source.

## The LAN

**Symptom.** The LAN has no IPv6 Internet, although the router has a session with a Vento gateway.

**Attempt.** An nftables rule translated the stable space to the router's Babel address, as the daemon does for IPv4, and 20 of 20 datagrams were answered.
It ended the LAN's access to a fixed prefix behind the same neighbor, because the routes of both protocols can have the same next hop. A complete fix must exempt each
learned prefix as soon as its route exists. The guide gives that rule and `in ip ::/0 le 0 deny` as remedies; the latter also got 20 of 20.

**Test.** `test_lan_reaches_the_internet_beside_the_ipv6_default_route_of_babel`, which is expected to fail.
