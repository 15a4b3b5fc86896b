# A node that restarted in a move dropped its newer locator at once

**Found by** the **simulated** `move-restarts` campaign, seed 7731002. A flow to a stable address lost 24 packets.

**Cause.** The daemon stopped after Switch, with the old and the new locator in the kernel. The next daemon got the old slot back, and took that as
the replacement of every inherited locator. Its correspondents still sent to the new one for a round trip.

**Fix.** A binding replaces only the inherited locators under its own slot. The others drain for 1 s, as they do when the node gets another slot.

**Test.** `BootstrapTest.ReclaimOfOneInheritedLocatorLetsThatOfAnotherGroupDrain`.
