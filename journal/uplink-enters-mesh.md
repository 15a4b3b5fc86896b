# Hosts on an uplink connected into the mesh

Found by the model tester of gateways. A host without the key routed `fc00::/7` to a gateway, and connected to a router two hops
inside.

**Cause.** No rule covered IPv6 from other interfaces.

**Fix.** Only replies, the LAN, `expose` entries, and with `no-masquerade` the announced networks enter the mesh. The rule covers
every other interface, since an uplink without a default route is one of them. Cost: a container or VPN network that opened
connections to the mesh has to be listed in `expose`.

**Tests.** `test_uplink_host_enters_the_mesh_only_if_it_is_admitted`.

**Follow-up.** The model tester of the edge fixes found that this dropped an operator's port forward, which is admitted too
(`test_port_forward_reaches_an_exposed_host`).
