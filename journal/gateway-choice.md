# Choosing a gateway by expected rate

## Problem

Six of eight homes took a gateway of 10 Mbit/s beside one of 1 Gbit/s, and none ever returned to a gateway after an outage of 2 s.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the rate and load travel | In the offer; in bits of its epoch; in the acceptance | The acceptance. 0.3.0 drops an offer of another size, a new epoch makes every client renew, and a load in an offer is a flood at each change |
| Spreading | Rendezvous hashing by rate; feedback from the load | Feedback. Hashing sends some homes to a far gateway however idle the near one is |
| Herds | A probability for each change; a fresh answer for each | A fresh answer. Reviews are spread over 15 s, and a home tells both gateways at once |
| Which gateways to ask | All; only one that could be better | The second, since a first contact is the gateway's most expensive message |
| A nearer gateway that nobody has tried | Change and see; only with evidence | Evidence. Otherwise a dead line draws the homes around it |

## Measurements

| Case | Result |
|---|---|
| Real daemons: the near gateway fails for 2 s, the other is four hops farther | Back after 52 s; before, never |
| Real daemons: 10 Mbit/s at one hop, 1 Gbit/s at two | The home changes within 60 s, and its downloads continue |
| Unit test model: eight homes at 10 and 1,000 Mbit/s | All at the faster one after 70 s, and no change in the next hour |
| The same: 1,000 homes on one of 100 and 300 Mbit/s | 675 to 825 on the second after 2 min; each moved once, and none in the next 10 min |

Nothing was run with many real homes, and the simulator has its own, simpler choice.

## Next

1. The decisions have since moved to the core, and the load into a route of its own: see [busy-gateways.md](busy-gateways.md).
2. UDP flows now [stay](udp-pins.md) at a voluntary change.
3. The uplink rate is configured. A gateway could estimate it from its transfers.
