# Passes that follow changes

## Problem

A pass polled every membership and every slot table, and several state machines visited every neighbor. The passes of a hub grew as N^1.8.
Callgrind on the hub of a simulated star of 600 leaves, with radio links and no CPU limit, in millions of x86-64 instructions:

| Part of the first 3 s | Cold start | Return after 10 s |
|---|--:|--:|
| All | 3,393 | 7,667 |
| Passes | 2,013 | 3,796 |
| Committees, of which the count of a table's slots, which was quadratic | 1,496; 679 | |
| Restoring the former memberships, O(N^2 M^2) for each summary | 47 | 3,192 |
| Founder election, which copied all neighbors | 154 | |
| Kernel table, rebuilt for each export | 72 | 1,641 |
| Building gossip messages | 497 | 584 |

## Design

| Option | Verdict |
|---|---|
| A hub runs a pass at most every few milliseconds | Not built. A message could then leave before the pass that it depends on. A slow CPU batches inputs anyway |
| Each input marks exactly the state machines that read it | Not built. A coordinator has nine state machines and dozens of inputs |
| A version and a deadline for each membership and committee, and no skipping outside a steady state | Chosen: `PollGate` |
| Aggregates of the summaries, updated when one arrives | Chosen: `SummaryIndex`, and a list of the changed summaries for the restoration |

The gate records the earliest pass that its step requests, so the state machines are unchanged. Three runs of the star had the same results and the same
counts of relayed messages before and after.

The simulator runs the skipped steps of small meshes too, and aborts at an effect. That took four rounds, on 100 to 200 campaign seeds each:

| Failing seeds | Cause | Change |
|--:|---|---|
| 82% | Guess: a step reads what its own later part writes | A step runs again in the next passes, until it requests no earlier one. This alone fixed nothing |
| 80% | A route changed earlier in the same pass, and the version follows in the next | No check while another pass is due |
| 6% | `has_orphan` compared times without scheduling a pass, in 0.3.0 too | It uses `has_reached` |
| Later, two seeds | A path search waits for a wave while the planner counts as idle | A coordinator with unserved joiners is not steady |

## Gain

Time-stamp cycles of the hub in its first 5 s, in millions. Each is one run on a busy host, so only large differences count.

| Star of 600 | Before | After |
|---|--:|--:|
| Cold start | 3,860 | 2,220 |
| Return after 10 s | 7,229 | 5,825 |
| Return after 70 s | 5,231 | 7,131 |

The last row sent 115,000 packets both times, so it shows the noise. Packets were the larger cost: see [join-backlog.md](join-backlog.md).
With that change and 400 MIPS, passes are 12% of the hub's instructions in the core.

## What remains

`GroupSet::poll` still visits every membership to derive the roles and the origins, and the origins take O(M^2). A coordinator with a queue of
joiners compares each with each reservation. Offers keep that queue short at a hub.
