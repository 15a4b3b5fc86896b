# First packets were dropped silently during a restart

- **Found by** the model testers of the operator's tools and of clients.
- **Symptom:** packets to a stable address without a route were neither delivered nor rejected while the daemon restarted.
- **Cause:** a TUN device without a reader has no queue.
- **Fix:** an exiting daemon routes `fc00::/8` through a next hop on `vento-lookup` whose neighbor entry is unresolved. The kernel queues
  packets there, and rejects them with "address unreachable" 3 s after the first. The next daemon resolves the entry, which moves them
  to its descriptor, and counts the entry's age towards their 3 s. Unlike a descriptor store, this needs no service manager.
- **Open:** a killed daemon cannot prepare this, and kernels before 5.16 flush the entry with the carrier. Packets whose lookup is in
  progress at the exit are lost.
- **Tests:** `tests/daemon/test_first_packets.py`.
