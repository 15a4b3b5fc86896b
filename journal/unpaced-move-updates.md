# The updates of a move overflowed a slow link

**Found by** a model review of the limits that the manual listed.

**Symptom.** A node with hundreds of correspondents behind one slow link sent 32 records every 5 ms, which filled the queue and dropped user packets.

**Cause.** Datagrams to a locator bypass the link layer's pacing, and had a rate limit only per correspondent.

**Fix.** A window of 16 records is in flight. It grows by one with each acknowledgment that is less than 100 ms late, and otherwise shrinks, down to 4.
The sender needs no knowledge of the link's rate. The old locator is held while records wait for the window.

**Cost.** On a fast path, 1,000 correspondents take about six round trips instead of 160 ms plus one, by calculation.

**Test.** `ResolverTest.UpdatesKeepTheQueueOfASlowLinkShort`.

## Nodes that move together

**Found by** a model tester of the core, with 50 real daemons: 100 pairs of correspondents across a slow link inside a network that merged, without a fault.

**Symptom.** At 64 kbit/s the link was full for 24 s and dropped 2,285 packets. At 256 kbit/s it was full for 3 to 4 s, and flows lost up to 2%.

**Cause.** The windows of all nodes added up. An acknowledgment that a queue delayed counted as a loss, which made the updates more frequent, and every fourth started a lookup.

**Fix.** `UpdatePacer` spaces the updates of a node that moves with others, by the size of the moving group at first. A timely acknowledgment halves the spacing, and a late one raises it.
It ends after 2 s without a late acknowledgment, so dead correspondents and lossy paths are served as before.

**Result.** One run each: no drop and no loss. The link was full for 8 s at 64 kbit/s, and for under 1 s at 256 kbit/s, so the updates still exceed the 20% budget of control traffic.

**Cost.** On fast paths the last update of a block move leaves up to 0.4 s later, or 2 s if the first correspondents are dead.

**Test.** `ResolverTest.NodesThatMoveTogetherDoNotOverflowASlowLink`.

## The spacing outlasted the old locator

**Found by** a model tester of the fixes to moves, with 24 real daemons: a server with 20 clients, whose group moved after its traffic had been rerouted over an idle link with a round trip of 200 ms.

**Symptom.** The updates took 10 s. With a lease of 12 s the old locator expired first, and five clients lost packets for up to 2.5 s.

**Cause.** `UpdatePacer` took the whole excess over the round trip of the last lookup for a queue, although that lookup preceded the fault. It also ignored the lease.

**Fix.** The least delay of a late acknowledgment counts as part of the path, so only a delay that varies keeps the spacing up. The spacing ends 2.5 s before the lease of any of the node's locators.

**Result.** One run each: no loss, and the old locator was removed 2.2 s after the switch (1.4 s without any spacing), or 3.3 s with a round trip of 600 ms. The 64 kbit/s link above dropped nothing, and was full for 9 s.

**Cost.** Nodes whose old lease is about to end can overflow a slow link again. Detours that differ by over 100 ms still count as a queue, so such a round can take 10 s if the lease allows it.

**Tests.** `ResolverTest.IdleDetourDoesNotCountAsAQueue`, `ResolverTest.SpacedUpdatesPrecedeTheExpiryOfTheOldLocator`.

## A bridge that returns

**Open.** The same tester let 300 pairs correspond across a 256 kbit/s bridge that was down for 40 s. After its return it was full for 11 s, with about 2,000 drops.
With `UpdatePacer`, one run was full for 8 s, with 2,195 drops; no flow lost more than six packets.

**Cause.** In a simulated trace, every node restarts all its lookups at once and repeats each after 250 ms: 1,700 queries in the first second. Two moves of the village follow, with 700 updates.
Without any repetition these take about 280 kB in each direction, by calculation, which is 9 s of the bridge and 44 s of its control budget. Flows have to return within 12 s.

**Failed attempt.** Spreading the restarted lookups of each node over 3 s lowered the simulated peak from 250% of the link to 135%. The queue still overflowed, and
flows would return up to 3 s later on fast paths too. A fix needs the router in front of the link to queue directory datagrams behind user traffic, and to renew first the records that are in use.

**Second failed attempt.** Every directory datagram went through the paced control channel instead, as a [relayed copy](lookup-across-marginal-links.md). In one simulated run the peak fell to 20%,
but the first lookups of the 300 pairs no longer fitted that budget, and flows were out for over 12 s. With datagrams for those first lookups, the peak was 30% instead of 267%, and no flow failed.
That was not kept: a sender does not know that its path is slow, and one paused daemon or one router of 0.2.0 on any path would stop the updates of a move.

**Test.** `test_returning_bridge_keeps_its_control_budget` is expected to fail.
