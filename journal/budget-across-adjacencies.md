# A flapping bridge exceeded the control budget

**Found by** the model tester of the core. Three carrier losses, 1.5 s apart, made link packets take 33 to 36% of a configured 64 kbit/s.

**Cause.** Each adjacency began with a full token bucket.

**Fix.** The next adjacency with the same peer continues the bucket, and pays for its handshake if the bucket is not full.

**Cost.** Routes cross a slow link later if its adjacency returns within seconds of a burst.

**Test.** `PeerTest.RepeatedAdjacenciesShareOneControlBudget`.
