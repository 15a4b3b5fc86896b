# A gateway sent its clients' IPv4 replies to its own former gateway

**Found by** a model tester of the gateway fixes. It was a regression of the [late marking chain](restored-mark-replaces-the-slot.md), and no release has it.

**Symptom.** A default gateway with `lan-interface` lost all IPv4 TCP of its clients while its own session had a former gateway.

**Cause.** The late chain follows the reverse translation, so a reply's destination is the client's lease. Its route uses the tunnel device, which the chain took for the route of a session.

**Fix.** The late chain is gone. An exception for `100.64.0.0/10` worked too, but the chain had another regression.

**Test.** `test_former_gateway_of_a_gateway_does_not_take_the_replies_to_its_clients` fails with the chain.
