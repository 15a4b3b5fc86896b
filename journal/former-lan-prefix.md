# LAN hosts kept a dead prefix for 30 minutes

- **Found by** the model testers of the directory, the operator's tools, request histories and the field.
- **Symptom:** after a restart with another key, hosts still chose the former prefix as their source. After a change of
  `lan-interface`, the former LAN kept the prefix, the resolver and the default route.
- **Cause:** the advertiser knew only a previous prefix of its own process and interface, and sent no final advertisement.
- **Fix:** `LanTable` learns former prefixes from the addresses that the daemon removes, and across a reboot from `STATE-DIR/lan-prefixes`.
  It advertises them and their resolvers with lifetime 0 for 30 minutes. A former LAN gets three final advertisements.
- **Decisions:** the default route stays if the router has another subnet there, because odhcpd advertises from the same address.
  A failed tunnel or firewall only pauses the advertisements, because it is usually brief.
- **Limit:** a prefix stays unknown if the state directory is replaced as a whole while no daemon runs, and the router then reboots.
- **Cost:** a file write when the advertised prefixes change.
- **Tests:** `test_prefix_of_a_former_key_is_deprecated` and `test_former_lan_*` in `tests/daemon/test_lan_interface.py`.
