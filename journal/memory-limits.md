# Memory limits

A neighbor that sent wave requests and read no results grew its outbox without limit. An audit found more such containers, and
others with a limit on the count but not on the size of their entries.

Peak heap growth in `src/node/memory_limit_test.cpp` (simulated links, glibc on x86-64). "Before" already has the wave limits.

| Flood | Before | After |
|---|--:|--:|
| Survey requests, which started waves past their limit | 7.9 MB | 2.6 MB |
| Envelopes that wait for a coordinator | 9.1 MB | 2.3 MB |
| Envelopes for 20 slow neighbors | 18.2 MB | 8.8 MB |
| Patches that extend a replicated value | 5.3 MB | 0.2 MB |
| Invitations to 300 committees | 9.6 MB | 2.6 MB |
| Requests with paths of 255 nodes | 14.6 MB | 5.0 MB |
| Routes in 10 groups | 28.4 MB | 7.6 MB |

Without the wave limits, the flood of wave requests grows the heap by 32.0 MB.

Random messages of every type first stayed below their cap without any limit, because they were small and all for the node itself. They now have long paths, and half of
them are for a slow neighbor or an unknown coordinator: 3.4 MB, and 7.0 MB without the limits of the relay's queues, against a cap of 5.2 MB.
Name searches take 0.7 MB, and 7.0 MB without their limit.

## Options

- A limit per neighbor alone allows 600 times as much at a hub, and a total alone lets one neighbor starve the others.
  `QueueBudget` has both, and a reserve per queue.
- Forgetting the oldest wave ID would let a census count a node twice, so a node refuses new waves instead.
- Ignoring the routes of a neighbor above its limit would let later waves succeed without them, so the adjacency restarts.
- Forgetting a revoked grant could let a stale view reinstall a locator. At the limit a holder therefore withholds the
  confirmation, and declines a slot whose revoked grants do not fit. Both only delay the reuse of a slot.
