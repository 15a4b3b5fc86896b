# Replayed hellos raised a link's cost

**Found by** the model tester of links. Twelve hellos, 129 to 255 indexes old, raised a clean link's cost from 16 to 256 and moved its routes.

**Cause.** Any authentic hello of the neighbor's incarnation fed the multicast loss estimate, which read an old 8-bit index as a gap ahead.

**Fix.** `HelloFilter` accepts only a hello that is later than the previous one. The timestamp alone is not enough, because it wraps after
71 min, so the index has 32 bits. Version 0.2.0 truncates it on receipt. Its own hellos are ordered by their timestamps, so a replay
of those with a delay of 70 to 72 min still counts.

The same order shows that a hello which was counted as lost has only been overtaken by a unicast packet. It is credited, so
multicast that an access point delays is not loss.

**Cost.** A hello grows by one or two bytes.

**Tests.** `HelloFilter.*` and `MulticastMeter.ADelayedHelloIsNotLost`.
