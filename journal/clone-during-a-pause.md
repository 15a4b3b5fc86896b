# A clone that started during a pause of the original kept its flows

**Found by** the **simulated** `mixed` seed 40100163.

**Symptom.** A flow to a stable address was out for 13.6 s after the target's daemon had resumed, although its locator was routed.

**Cause.** A clone started while the original was paused, and the sender resolved the address to it. The clone's searches for its own address got no answer, and no replica had both records.
After the pause, nothing made either node search again before a periodic search or a change of network.

**Fix.** A daemon that has stalled for 6 s searches for its own address, within 1 + N/4 s. In the replay, the clone yields 1.5 s after the pause.

**Cost.** One search per stall. After a mesh-wide stall, that is about four per second for N/4 s, as after a joint boot.

**Test.** `StableChain.CloneThatStartedDuringAPauseOfTheOriginalYieldsSoonAfterIt`.
