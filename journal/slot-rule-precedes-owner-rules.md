# The rule of a slot overrides the owner's policy for LAN traffic

**Open;** no fix was tried. **Found by** a model tester of the gateway fixes. Release 0.2.0 has it too.

**Symptom.** While a home has a former gateway, TCP that `ip rule add iif LAN` sends to a VPN leaves through the mesh gateway, and a destination NAT of a public address to a local host fails.

**Cause,** from the code. The route lookup in `inet vento_pins` sees neither such a rule nor the later translation, so the packet gets a slot. The slot's rule has priority 32763, and `ip rule add` assigns 32765 before the daemon runs.

**Fix to try.** Mark after the destination NAT, in the original direction only, with a lookup that includes the input interface. [A late chain](restored-mark-replaces-the-slot.md) has caused regressions before.

**Test.** `test_routing_rule_for_the_lan_applies_beside_a_former_gateway` is expected to fail.
