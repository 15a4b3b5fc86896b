# The edge firewall dropped bridged frames

Found by the model tester of field conditions. With br_netfilter, a host behind a bridged uplink lost IPv4. A bridge that is a
mesh interface dropped both IP versions.

**Cause.** Bridged frames pass the forward hook with the bridge as both interfaces.

**Fix.** They are accepted untranslated, and marked so that they open no way for replies. On a mesh bridge, the destination MAC
address tells them from routed packets.

**Tests.** `test_bridged_frames_are_not_filtered`.
