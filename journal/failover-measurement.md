# Measuring failover

## Problem

The checker passed any outage of up to 30 s after a fault, never sent to a stable address, and generated links without delay.
A power loss that cut connected nodes off for 6.7 s passed (`tests/campaign/scenarios/outage-after-power-loss.json`).

## Decisions

**An outage's limit counts from faults near the flow.** "The groups of its ends" includes the root, so read literally, any fault
in the network would restart the limit, and a churn storm could never fail. A fault counts if it is on the flow's walk, is in the
level-1 group of an end, or splits any group of an end. Faults are stored by link and node, and looked up at each lost packet. So
a backup path that was cut silently before the carrier loss gets the 12 s of that cut.

**`failover_*` beside `max_outage_s`.** The older field includes the time after two nodes are reconnected, such as the join of a
rebooted end. That hid the figure for flows that keep a path unless the generator chose their ends, which it cannot do for
faults that are aimed at a coordinator. The median is over flows, not outages: one lost packet at a renumbering would otherwise
count as much as the failover.

**Every flow has a copy to the stable address.** It is exempt from link rates, so that a scenario that fills a bridge keeps its load.
The simulator had dropped all directory datagrams, so no lookup had ever been simulated; they now travel hop by hop.
That changed the timing of every seed, and exposed two rare routing faults in 418 seeds and 408 regression runs.

A packet that the daemon buffers is neither delivered nor lost. Counting it as delivered hides up to 3 s of a stall. Counting it as
lost fails every first lookup, and every stall of the lab's own receiver. So one that is over 250 ms late prolongs an outage and is no
loss. The first version also counted each flow's first lookup as an outage, which made the median 0.06 s in a run whose outages all
took 1.3 s. The lab first measured lateness against a flow's least delay. Then a stall of the host was an outage of the stable
address only. It now measures against the last packet of the same flow to the locator, and ignores packets that
were in flight during a stall of the traffic worker.

**Loops are found at route changes.** A loop forms when one of its nodes changes a route, so one walk for each change finds it at
the instant. A changed aggregate is walked to one of its locators only. The checker's functions for this do not show in a profile.

**A segment is a set of links with one interface per node.** Operations, the true graph and hidden nodes then need nothing new. The
links share no airtime; one queue for all senders would be shared between the simulator's threads. In the lab the gateway selects the
link. Deriving it from the MAC address was a wrong guess: `ventod` adds its own link-local address, and the checker saw loops that
no packet took. The recorder now learns the addresses.

## The lab's own load

58 daemons, 100 flows of about 27 packets/s and their copies, in percent of one core. Old and new ran alternately on a loaded host.

| Change | Process | Before | After |
|---|---|--:|--:|
| The relay sleeps 200 µs between passes, and is not woken for each arrival and delivery | relay | 49-53 | 28-39 |
| The traffic worker reads once per millisecond | traffic | 18-24 | 19 |

The second gain is within the noise. With 340 daemons the lab takes about one core, of which 0.7 is the relay's system time:
its `sendmsg` runs the next node's forwarding. Batched system calls were not tried, because they cannot save that.

Packets were counted per 100 ms, which added up to 100 ms to an outage whose target is 150 ms. They are now counted per 10 ms.

## Namespace harnesses

The daemon tests now use the lab's sandbox and its `Container`. They do not use its `Namespace`: they mount over system paths
and test a daemon without real root, which needs a user and a mount namespace, and a threaded process cannot enter those.
