# A LAN host with a second unique local prefix has no IPv6 Internet

**Found by** a model tester of clients. Open.

**Symptom.** After dnsmasq advertised `fd12::/64` on a home's LAN, none of 20 datagrams to the Internet was answered.

**Cause.** The host's two addresses tie in source selection, and Linux chose the newer one. The home does not translate it, and the gateway drops it, since it has no route back.

**Attempt.** An nftables rule on the home translated such sources to its stable address. UDP and TCP then worked, but no session started, because the traffic counters precede
the translation and match the stable prefix. The pins match it too, so the connections would not stay with their gateway. The rule also ended the Internet of a LAN whose
`fd12::/64` another protocol routes.

**Test.** `test_lan_host_with_a_second_unique_local_prefix_reaches_the_internet`, which is expected to fail.
