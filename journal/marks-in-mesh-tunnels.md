# Packet marks rerouted the outer packets of a VXLAN mesh link

**Found by** a model tester of the edge fixes, as a lead on the bypass mark. The marks of the gateway slots and of small packets had the same fault.

**Symptom.** While a client had a former or a bypassed gateway, or needed fragmentation, its TCP connections did not cross a mesh link that was a VXLAN tunnel.

**Cause.** VXLAN routes its outer packet with the mark of the inner one. The rule for that mark precedes the main table, and sent the outer packet back into the mesh.

**Fix.** The tables that set these marks clear them at the end of postrouting.

**Cost.** One more base chain while `inet vento_pins` or `inet vento_small` exists. Queueing disciplines no longer see those bits.

**Tests.** `test_marks_over_tunnels.py`.
