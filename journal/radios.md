# Radios

**Problem.** Vento had never run on an 802.11 stack, and the build machines' kernels have neither that nor VLANs or WireGuard. Single runs in a virtual
machine had shown five faults. All figures are from real daemons on Linux 6.1 with `mac80211_hwsim`, which models neither airtime nor loss.

## The test machine

| Option | Result |
|---|---|
| The host's root over 9p, real time | Not tried here. Earlier runs of that kind took 17 s for a cold start that takes 5 to 9 s below, since the guest's timeouts count the host's load |
| **`-icount shift=0,sleep=off`, with every file in the initramfs** | The guest is a processor of 1,000 MIPS whatever the host does. Idle time is skipped, so a file server is impossible: the clock would run on during each read |
| The same with `norandmaps` | 85 s of the host became 42 s. QEMU finds translated code by its virtual address, and so translated `ventoctl` again for each call |
| Further kernel options (`nokaslr`, `init_on_alloc=0`, no LSM) | 1 s of 15 s of boot. Not kept |

A test costs 22 s of boot and pytest before it starts. It uses the helpers of `tests/daemon`, and reads the polled reports from the socket.
The two tests of `make test` take 37 to 65 s each, and each passed ten of ten runs at a load of 30 to 70 on 32 cores.
The first version of the station rate test failed five of ten: its two paths differed by a tenth of their cost.

## The five faults

| Fault | Change | 0.3.0 | Now |
|---|---|---|---|
| A new neighbor waits for a hello | Hellos at `NL80211_CMD_NEW_STATION` | 802.11s: 2.6, 3.9, 9.1 s. With SAE: 0.4, 1.7, 2.2 s. IBSS: 1.5, 3.0, 3.4 s | 0.9, 0.9, 1.0 s. 0.9, 0.9, 1.3 s. 0.05, 0.1, 0.1 s. The beacons are 1 s apart, and 0.1 s in IBSS |
| The cost follows a busy CPU | The station's rate replaces the trains | Not reproduced: 0.3.0 hides every rate above 8 Mbit/s. With the finer cost and trains first, equal links cost 1 to 13 | 3 to 15 at first, as the rate control's estimate rises; then 3 |
| `mesh_fwding=1` hides hops | The rate is 1,024 bytes over the path's metric, which is microseconds | One and three hops cost 16 | Three hops cost at least twice as much as one |
| A four-address access point starts slowly | A radio without stations is no silent interface | 5.0, 6.0, 7.2, 9.1 s (the last three on d19d5ba, with 0.6 s of start-up) | 0.7 s (one run; the test allows 2 s) |
| WireGuard with several peers | `doctor` fails and names the cause | Silent | **It still cannot be a mesh link** |

- A station's rate that is read only every 3 s comes after the first train, whose cost then stayed for 5 to 12 s. It is now also read when the adjacency begins, for that one station, and the first one sets the cost at once.
- The expected throughput stays at 47 Mbit/s when the operator fixes 1 Mbit/s, hence the limit by the bit rate. The fallback to the higher of both bit rates is for drivers that report only the basic rate; no such driver was run.
- The first filter of the rates needed over 140 s to follow a fall from 47 to 1 Mbit/s.
- Turning `mesh_fwding` off, or ignoring peers that are no stations, would cut off whoever relies on a mesh point without Vento.
- Treating a radio without stations as one without carrier is simpler, but a driver that lists none would lose all its neighbors.
- WireGuard selects the peer by the destination, and checks the source against the same table. The daemon would have to copy its routes into `allowed-ips`, which is the
  operator's access policy, and asymmetric paths would still be dropped. One device per peer has neither problem, nor has a VXLAN device on top of the WireGuard device, which a test now covers.
  The daemon does not create that device: a leaf cannot tell that its one peer has several, and the inner addresses of the peers are not in its `allowed-ips`.
- A request for the family `nl80211` by name loads `cfg80211` on a host without radios, so the daemon dumps the families. A host with only virtual links opens no socket.
- The reader takes 12.5 kB on MIPS.

## Multicast or unicast on a sector

Data frames per second on the air, without beacons, for a hub and seven stations. With traffic, each station exchanges five echoes a second with the hub; those 70 frames are subtracted. One run each.

| Sector | Idle: unicast; multicast | With traffic |
|---|--:|--:|
| Access point, `ap_isolate=1` | 8.7; 0.2 | 91; 1.0 |
| Access point, `ap_isolate=0` | 47; 2.7 | 339; 8.0 |
| 802.11s, stations out of each other's range | 9.2; 0.8 | 83; 9.3 |

0.3.0 is within 10% of these. Without isolation, the stations are neighbors of each other, and each of those frames crosses the air twice.

**One sleeping station delays every multicast** until the next DTIM beacon. With power saving on at another station, an echo to an awake one took 0.1 ms by unicast, and 101 ms (at most 197) by multicast.

Airtime is computed, not measured: 160 bytes take about 1.6 ms as a multicast at 1 Mbit/s, 0.34 ms at 6 Mbit/s, and 0.2 ms as a unicast at 65 Mbit/s with its acknowledgment.
Each leaf must still acknowledge, so multicast saves at most half, and only above eight leaves (two at 6 Mbit/s). It has no retries, and 100 ms is a third of a merge's target.
**Messages to a sector stay unicast.** Only a hub with hundreds of leaves, whose CPU is the limit, might gain.

## Faster probes

A flow of 50 echoes a second, and three silent cuts of 2 s that are about 10 s apart. Outage in seconds:

| Link | 0.3.0 | Probes every 36 ms, with bursts | Now |
|---|---|---|---|
| Access point with one station | 0.24, 0.26, 0.26 | 0.04, 0.06, 0.02 | 0.04, 0.06, 0.04 |
| 802.11s, two nodes | 0.24, 0.24, 0.26 | 0.04, 0.78, 0.76 | 0.02, 0.06, 0.02 |
| 802.11s, a triangle | 0.58, 0.46, 0.44 | 0.58, 0.94, 0.94 | 0.54, 0.38, 0.44 |

- The repeated cuts were worse because the adjacency now survives, and the first silence counted as a round trip of 600 ms. A station reassociates, which forgets it. So long a silence no longer counts.
- A radio with two or more neighbors sends no bursts, and gains nothing.
- The probes add 38 frames a second, about 1% of the airtime at 65 Mbit/s (computed). 802.11s refreshed its paths about every 2 s without one false detour in 17 s.
- A scan of ten channels silences a mesh point for 0.66 s. Both versions lose nothing, since the neighbor buffers the frames.

**Next:** loss and airtime, with wmediumd or on hardware; whether a firmware-based driver blocks the station dump for long; no adjacency between the stations of one access point; bursts on shared radios.
