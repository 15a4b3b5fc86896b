# A stall of the lab's host overflowed a link's queue

## Problem

On 270 machines, [all 28 violations](three-valleys-at-peak.md#1620-real-daemons-on-270-machines) were drops at one queue of 16 KiB, whose host lost 65% of its time to other guests.
After each stall, the frames of that time entered the queue together. No router's link does that, and among 1,000 shared machines several are always that slow.

A burst forms in four places: the relay's socket, a tunnel between hosts, the flow generator, and the mock upstream. It then crosses every later link of its path.

## Options

| Option | Result |
|---|---|
| Queue a frame at the time at which it reached the relay's socket | Not built. It covers only the first of the four, and only the first link after it |
| After a stall, release the frames with their original spacing | Not built. A host that runs for a third of the time must release them three times as fast, or it never catches up |
| A larger queue, or none for flows | Not built. It would hide the bursts that daemons cause |
| **Each flow packet carries its lag, and a full queue drops it only if it was also full at the packet's nominal time** | Chosen |

The lag is in the last four bytes of the payload, as a number and its complement. It thus survives the stable tunnel and the gateways, and no checksum changes.
A control frame has only the lag of the relay's socket. Each medium keeps a second schedule of its airtime at nominal times, in which a late frame takes only what was idle.
That schedule decides nothing but admission: frames still leave in order and at the link's rate, at the same times as before.

## Results

Ten flows of 100 packets a second cross two real links.

| Lost packets | Before | After |
|---|--:|--:|
| 8 and 4 Mbit/s; the relay, the generator or both stop for 0.4 s | 280, 280, 291 | 0, 0, 0 |
| 8 and 0.8 Mbit/s, an overload, for 4 s; three runs, alternately | 1,431, 1,431, 1,432 | 1,432, 1,432, 1,432 |

## Limits

- The burst of control frames from a daemon that the host stalled still counts as real.
- A lag above 3.3 s counts as 3.3 s.
- In a pause of over 200 frame times, the nominal schedule lacks the background load. That load takes no room in a queue.
