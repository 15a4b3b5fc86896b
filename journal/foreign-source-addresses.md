# Another address of the router became the source of mesh traffic

- **Found by** the model testers of the directory, the field, gateways and clients.
- **Symptom:** a global address on a mesh interface broke locators and path MTU discovery. An address in `fc00::/8`, or
  `use_tempaddr = 2`, broke first connections to stable addresses. Packets to a fixed prefix had a public address or a locator as their source.
- **Cause:** the kernel chose among all addresses (RFC 6724), and the mesh routes only two kinds back.
- **Tests:** `tests/daemon/test_source_addresses.py`.

| Destination | Fix |
|---|---|
| Stable address | `vento-lookup` has the stable address too, so it wins as the address of the outgoing device |
| Learned prefix | The route's preferred source is the stable address, or else as for a locator |
| Locator | The route's preferred source is the preferred locator, if the router has any other address that is not link-local |
| Locator, without a preferred one | The output chain drops every source but locators and link-local addresses |

Address labels cannot do this: the outgoing interface (rule 5) precedes the label (rule 6). The kernel's source and its mailing list show:

- A route is refused unless its preferred source is installed. So locators are reconciled before routes, and a refused route is written again without a source that has vanished.
- A preferred source is used even when deprecated. So routes are rewritten after a new locator is installed and before the old one is removed.
- Removing an address clears it from routes without a notification. Kernels without a change of August 2023 clear it only from routes through the
  address's own interface. So the daemon follows the address notifications. On such a kernel, the routes of a stopped daemon keep an expired locator as their source.

**Cost:** a router with another address rewrites all its routes when it moves, which also discards their path MTUs. Other routers write nothing more.
