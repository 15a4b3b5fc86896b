# Observing thousands of real daemons on one host

All figures come from a 32-core virtual machine that other jobs were using, so they are single, noisy runs.

## Set-up time

The lab drives `ip -batch` instead of framing rtnetlink itself. That was expected to be the bottleneck and was not:
with one queue per veth, about 5,500 links take 2.3 to 3.7 s.

| Version, 3,700 nodes | Set-up |
|---|--:|
| Namespaces, sysctls and daemons one after the other | 45 s |
| Namespaces and sysctls from 8 threads | 80 s |
| Sysctls serial, with one path lookup per namespace; processes from 8 threads | 27, 37 and 53 s, depending on the other load |

Opening a path under `/proc/sys/net` takes 1 ms with 3,600 namespaces. Starting a process takes 3.6 ms from one
thread and 0.7 ms from eight. Threads made the sysctls much slower; the likely cause is that writers retry the RTNL
lock instead of sleeping on it.

`power_off` of 70 nodes first delayed the next event by 1.95 s. Deleting the daemons' devices in the background
gained less than expected: 1.58 s in the same scenario, and 0.45 s in a mesh of 80. Half of the latter is the exit of
the daemons and half the sysctl writes.

## Kernel events

One `NETLINK_LISTEN_ALL_NSID` socket replaced a socket per namespace, on the guess that it would make the recorder
nearly free. It does not: the kernel finds the namespace's ID by a linear search, for every event. In a cold start of
3,700 daemons that search took 14% of the host, the walk over the daemons' own subscriptions 16%, and the daemons'
user code 8%. The single socket stays because it keeps the events of all nodes in order. The remedy is to write fewer
routes: in that run, 1.55 of 1.68 million writes were prefixes of short-lived foreign networks, and it never settled.

Notifications have no timestamp, so the recorder polls every 2 ms and reports the longest possible delay. That was
17 ms with 1,000 daemons and 82 ms with 3,700 on a saturated host.

## Priorities

Daemons first ran at nice 10, so that they would not delay the lab. They then had to yield to every unrelated compiler on the
host. As root, the lab now raises its own priority instead.

## Link attributes

The test kernel has no netem. tbf with nftables could apply rate and loss but not delay, and nft is missing on some
hosts, so one packet-socket relay applies everything. It also sees each frame, which gives exact control byte counts
and lets it exempt flows from configured loss. Probes bypass the rate too: 2,000 rounds a second are ten times a
256 kbit/s bridge. Yggdrasil's probes cannot be told apart, and at 50 a second its traffic took 73% of that bridge,
so it gets 20.

## Flow loss across hosts

Receipts sent back to the source could be lost themselves and would count as flow loss. Source and target therefore
log their own counts per 100 ms, and the counts are joined after the run, on one host as on many.

## The lab's own cost

With 3,700 daemons the set-up takes 20 s and the verdict 6 to 8 s. In 70 s of a cold start that did not settle, the Python
process used 20 to 25 s of CPU (set-up included), the traffic worker 7 s and the recorder 14 s. Reading events in batches
of 1 ms brought the recorder to 9 s, in one run of a newer daemon. Its namespace search, which the kernel charges to the
daemons, took 0.6 cores, against 1.7 for the walk over their own subscriptions and 13 for the daemons in all.

Measuring the wait for the RTNL lock with `socket.if_nameindex` stopped every thread of the lab for as long, because that
call keeps the interpreter lock. Logs were collected up to 4 s late. The lab now calls libc through ctypes.

On 8 cores, cases that may cut any link put every link through two relays, which 2,000 probe rounds a second saturated.
Links without attributes now use tc redirects. A send also carries the packet along its whole path, which saturated the
one prober thread on 40-hop paths, so four threads send the probes.
