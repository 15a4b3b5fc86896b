# accept-gateways ignored the former gateway

Found by the model tester of gateways. Downloads kept using a gateway that a reload had removed from the list.

**Cause.** Only the present gateway was checked.

**Fix.** Both are. An accepted former gateway takes over from a refused present one.

**Tests.** `GatewaySelectorTest.PolicyAppliesToBothGateways`.
