# A failed read replaced an intact node key

**Found by** the model testers of the operator's tools.

**Symptom.** After one EIO, or a backup that root had restored with mode 0600, the daemon renamed the file to `state.damaged` and stored a new key.
`doctor` reported no error. A second such start overwrote `state.damaged`. A running daemon also overwrote a restored file with its next hint.

**Cause.** The store took every error for damage, and assumed that the file held what it had last read or written.

**Fix.** Each write reads the file first. An unreadable file, or one with a key that the daemon never had, is not written. The daemon runs with a temporary key
and adopts the stored one once a read succeeds. A damaged file is copied to an unused name. `status` reads the file, and reports any key that is not in it.
Exiting after a failed read was rejected, because a rooftop router may be reachable only through its own daemon.

**Cost.** One read per write and per `status`. After a late read, `node_id` and a gateway's IPv4 leases derive from the temporary key until the next start.

**Tests.** `tests/daemon/test_node_key.py` and `state_store_test.cpp`.

**Regressions.** The model tester of these fixes found two. A spare that read a copied key late counted as the older clone, because its daemon had run for longer;
clones compare the time for which they have had the key. A symbolic link to a file that did not exist yet never got a key; it counts as unreadable only if
the target's directory is missing, and writes replace the target.
