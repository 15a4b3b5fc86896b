# Journal

Each file records one decision: the problem, the options with their numbers, and what failed.
An entry describes the code of its date. [The manual](../README.md#documentation) describes today's, and [the known issues](../docs/known-issues.md) say what is open.

## Design decisions

### The merge and other moves

- [The peak reference merge on real daemons, repeated](peak-merge-repeat.md)
- [Where the time of the peak reference merge goes](peak-merge-table.md)
- [The simulated peak reference merge](peak-baseline.md)
- [A power cut among 6,000 daemons](three-valleys.md)
- [The merge at peak load](merge-at-peak.md)
- [The largest hub in a merge](merge-hub-load.md)
- [The critical path of a merge](merge-latency.md)
- [Moves between networks](moves-between-networks.md)
- [A move gave up the old locator before the new one was routed](old-locator-removed-early.md)
- [The peak reference merge with shortcuts and the short Confirm](peak-merge-third-series.md)
- [What a merge waits for](short-confirm.md)
- [Three valleys at the evening peak](three-valleys-at-peak.md)
- [The routes of a merge follow a tree](merge-route-tree.md)
- [Three faults around the drain](drain-of-a-move.md)
- [The peak reference merge with the full Confirm and the route tree](peak-merge-fourth-series.md)

### Cold starts, joins and hubs

- [A cold start without divisions](planned-start.md)
- [A hub admits its leaves](join-backlog.md)
- [The return of a hub with 600 leaves](hub-return.md)
- [Stub links, and the cost of a link packet](stub-links.md)
- [A late daemon gets less work](overload-pacing.md)
- [Passes that follow changes](incremental-passes.md)
- [A hub without enough processor time](starved-hub.md)
- [Placing a crowd in a nearly full address space](crowd-placement.md)
- [Group sizes, and migration paths against division](group-sizes.md)
- [Starting thousands of daemons at once](mass-start.md)
- [Cold starts over delayed links](parallel-founding.md)
- [Stalls in a cold start](cold-start-stalls.md)
- [A cold start on slow links](cold-start-on-slow-links.md)
- [Joins that stall](stalled-joins.md)
- [A burst of joiners gets groups of its own](overflow-groups.md)
- [A hub crashes while it admits its leaves](voters-of-a-filling-group.md)
- [A late hub must not time out](late-hub-timeouts.md)
- [The targets of hubs and failover](hub-targets.md)

### Splits and consensus

- [Split repair](split-repair.md)
- [Deciding a split by a census](census.md)
- [Holding a split, and deciding it by a baseline](hold-and-baseline.md)
- [Deadlines of a repair and of a restart](repair-deadlines.md)
- [Consensus: libraft or our own replica](consensus-library.md)
- [Recovery after a stall longer than the lease](stall-recovery.md)
- [A failed valley stays in its network](replacement-groups.md)

### Routing

- [Loop-free routing at any delay](loop-free-routing.md)
- [What a node does with a withdrawn route](withdrawn-routes.md)
- [Route by group ID and derive prefixes](routing-by-group-id.md)
- [Exporting the children of a split group](exports.md)
- [Aggregating kernel routes](route-aggregation.md)
- [Stretch at 6,000 nodes](stretch.md)
- [Forwarding loops without a fault](forwarding-loops.md)
- [Loops after false suspicions](loops-of-stalled-links.md)
- [Routes to each gateway and back](gateway-shortcuts.md)
- [Updating the routing tables by subtrees](table-updates.md)
- [Loops in a half-upgraded mesh, and after a reboot](mixed-version-loops.md)
- [The exports of a valley without an owner](exports-across-slow-links.md)
- [A default hop to a silent neighbor](silent-default-hop.md)
- [What stands in the way of the routing targets](routing-targets.md)

### Links

- [A detour before the suspicion](late-links.md)
- [Suspect fast, declare down slowly](suspicion.md)
- [What a false suspicion costs](false-suspicion.md)
- [Fast failure detection on a small idle budget](link-liveness.md)
- [One failure timeout](one-failure-timeout.md)
- [Link cost](link-cost.md)
- [Link cost up to 1 Gbit/s](cost-up-to-a-gigabit.md)
- [How a link proves its capacity](link-capacity.md)
- [Marginal links](marginal-links.md)
- [Control traffic on slow links](slow-links.md)
- [Control messages through a full queue](full-queue-goodput.md)
- [Forty nodes on one slow segment](shared-segments.md)
- [Radios](radios.md)
- [MTU black holes](mtu.md)
- [A budget for rapid probes, and repeated interruptions](probe-budget.md)
- [Two late links confirm the failure of a hub](confirmed-hubs.md)
- [A merge from a crowded segment](segment-merge.md)

### Membership

- [Certified membership](membership.md)

### Stable addresses and names

- [Where directory records live](stable-directory.md)
- [Forwarding to stable addresses](stable-forwarding.md)
- [Stable addresses after a reboot, a partition and a merge](stable-recovery.md)
- [Stable addresses within the outage limits](stable-outages.md)
- [Lookups across a slow link](lookup-queues.md)
- [Pairwise keys instead of signatures](pairwise-keys.md)
- ["Prefix P is now Q"](block-moves.md)
- [Names](names.md)
- [Sharing the DNS tables under overload](dns-overload.md)
- [A busy node announces its reboot](reboot-notices.md)
- [The targets of the directory and of the sessions](directory-targets.md)
- [Lookups that need no daemon on the path](gateway-registry.md)

### Gateways and the edge firewall

- [Sessions with a default gateway, and IPv4](gateway-sessions.md)
- [Sessions whose cost does not grow with the clients](busy-gateways.md)
- [Choosing a gateway by expected rate](gateway-choice.md)
- [Homes judge a gateway by what returns](dead-gateway-trial.md)
- [UDP flows stay with a gateway that works](udp-pins.md)
- [The edge firewall and masquerading](edge-firewall.md)
- [Instructions per forwarded packet](forwarding-cost.md)
- [One prerouting rule for authentication and connection tracking](ingress-neighbors-and-tracking.md)
- [Tunnels that cross the mesh](tunnel-guard.md)
- [A gateway that is late](late-gateways.md)

### The daemon and its tools

- [How the daemon drives the kernel](kernel-interface.md)
- [Kernel state that other programs change](kernel-repair.md)
- [CPU time of the protocol core](core-cpu.md)
- [Resident memory of ventod](daemon-footprint.md)
- [Memory limits](memory-limits.md)
- [Toolchain of the router build](router-toolchain.md)
- [Build time on two cores](build-time.md)
- [A view of the fleet](fleet-view.md)
- [Collecting the topology](topology.md)

### The test bed and measurements

- [Simulator](simulator.md)
- [CPU time in the simulator](cpu-model.md)
- [Observing thousands of real daemons on one host](lab.md)
- [A router's CPU for real daemons](lab-cpu-limit.md)
- [Probes that went unanswered between machines](shards.md)
- [Overloaded hosts](overloaded-hosts.md)
- [Checking all pairs after every route change](checker.md)
- [Freeing a slot that is in use](freed-slot-monitor.md)
- [What the fault campaign found](fault-campaign.md)
- [Acceptance cases](acceptance.md)
- [An independent check of the promises](independent-check.md)
- [Scaling and ageing](scaling-and-ageing.md)
- [Baseline](baseline.md)
- [A fair comparison with babeld and Yggdrasil](peer-comparison.md)
- [Measuring failover](failover-measurement.md)
- [The replay page](replay-page.md)
- [A stall of the lab's host overflowed a link's queue](relay-lag.md)
- [The final independent check](final-check.md)
- [Three valleys with replacement groups and gateway registries](three-valleys-after-repairs.md)

## Single faults

### Joins, moves and leases

- [Many small networks stayed unrouted while their merge stalled: open](admission-during-a-hold.md)
- [Flows lost packets while a crowd joined](crowd-flow-loss.md)
- [Dead nodes' slots kept two networks apart](dead-slots-delay-merge.md)
- [A drain waited for a member that had rejoined](drain-awaits-rejoined-member.md)
- [Faults across a filled link](faults-across-a-filled-link.md)
- [Joins along slow links added up past the outage limit](joins-along-slow-links.md)
- [A late joiner preferred a locator that had no routes](late-joiner-without-a-permit.md)
- [A join behind a loaded link renumbered established routers](late-routes-of-a-new-level.md)
- [A level of size 1 hid the levels above it](level-of-size-one.md)
- [Differing leases shrank locator lifetimes at each hop](mixed-lease-lifetimes.md)
- [The larger network renumbered in a nearly equal merge](nearly-equal-merge.md)
- [Cold start on radio links](radio-cold-start.md)
- [Recovery from a mesh-wide stall](recovery-from-a-mesh-wide-stall.md)
- [A slow removal of a locator leaked its slot](slot-release-after-failed-removal.md)
- [A stalled join waited for networks that were already admitted](stalled-join-among-networks.md)
- [A busy coordinator never handed over](starved-hand-over.md)

### Splits and identities

- [An identity never retired in favor of a costly bypass](costly-bypass.md)
- [A flapping link postpones a split's repair](flapping-link-postpones-a-repair.md)
- [A flapping bridge renumbered the larger part](holder-with-two-slots-counted-twice.md)
- [An identity left a group that it connected](identity-in-a-group-without-routes.md)
- [A loss expires before the next split is detected (open)](loss-expires-before-the-next-split.md)
- [The smallest part keeps the prefix after two cuts](majority-with-a-failed-child.md)
- [The larger part, or bystanders, renumbered](needless-renumbering.md)
- [A node kept a failed group's prefix while its own group could not commit](repair-behind-stalled-voters.md)
- [An identity retired in favor of one that became a detour](retirement-for-a-detour.md)
- [A bridge that failed twice renumbered the larger network](returned-nodes-counted-twice.md)
- [A healed split renumbered the larger part](returning-nodes-counted-as-lost.md)
- [A repair removed the only origin of a group's old network](sealed-binding-dropped-in-repair.md)
- [The smaller part of a split kept the prefix](smaller-part-keeps-prefix.md)
- [Split votes outlasted a reclaim](split-votes.md)
- [A split outlasted 60 s while daemons kept pausing](split-with-pausing-daemons.md)

### Links

- [A flapping bridge exceeded the control budget](budget-across-adjacencies.md)
- [Load raised a link's cost](cost-under-load.md)
- [Flap damping split a group](damping-splits-group.md)
- [A healed link that flapped stayed suspect](endless-defect-report.md)
- [A stopped daemon behind a marginal link stalls its group](exited-neighbor-on-marginal-link.md)
- [A cold start on a slow segment sometimes took over 30 s](founders-on-a-slow-segment.md)
- [Redundant identities stayed next to marginal links](identities-behind-marginal-links.md)
- [A silent failure ended an adjacency after up to 47 s](late-failure-detection.md)
- [Traffic stays on a marginal link inside a group](marginal-link-inside-a-group.md)
- [A link kept its loss for minutes after it had recovered](recovered-link.md)
- [Replayed hellos raised a link's cost](replayed-hellos.md)
- [One restart fills a crowded slow segment](retries-fill-a-slow-segment.md)
- [A slow station on a fast segment got the rate of its fast neighbors](slow-station-on-a-fast-segment.md)
- [A stall of 6.6 s ended an idle adjacency](stall-on-idle-link.md)
- [A marginal link went on standby while it was the only path](standby-of-only-path.md)
- [A link that delivered only control packets stayed in use](stopped-best-effort-queue.md)
- [One stopped transmit queue ended all adjacencies](stopped-transmit-queue.md)
- [Uploads ended an adjacency and renumbered a stable mesh](sudden-queue.md)

### Restarts and reboots

- [A short power cut of adjacent routers renumbers the others](adjacent-reboots.md)
- [A crash loop of one voter renumbered its group](crash-loop-of-a-voter.md)
- [A restart moved traffic back onto a defective link](defect-after-restart.md)
- [Restarted nodes founded a network late](founding-after-a-reclaim.md)
- [A home's restart during an outage reset its IPv6 connections](home-restart-in-outage.md)
- [A joint restart on fast segments left routers without a locator for 21 s](joint-restart-on-segments.md)
- [A running router was taken for a previous daemon](moved-link-blocks-router.md)
- [Queueing delay made fast stations look slow in a joint restart](queue-delay-limits-inherited-capacity.md)
- [A quick reboot of a hub renumbered its whole network](quick-hub-reboot.md)
- [A reboot renumbered both nodes of a group of two](reboot-in-a-group-of-two.md)
- [A restarted node was refused for the slot of its previous daemon](refused-after-a-restart.md)
- [A reclaim was tried only once](refused-reclaim.md)
- [A restart soon after a neighbor's dropped transit traffic](restart-after-neighbor-restart.md)
- [A clean restart at a loaded link renumbered the router](restart-at-a-loaded-link.md)
- [A node lost its locator in a restart behind an identity from another network](restart-behind-a-foreign-identity.md)
- [A clean restart renumbers a router that is alone in its network (open)](restart-in-a-fallback-network.md)
- [A restart renumbered a group of one or two](restart-in-small-groups.md)
- [A quick restart renumbered a node with a short lease](restart-with-a-short-lease.md)
- [A node that restarted in a move dropped its newer locator at once](restart-with-two-locators.md)
- [A node that restarted with all its neighbors hid a split](restarted-detour.md)
- [An earlier restart disabled a neighbor's stall tolerance](stall-after-restart.md)
- [A restarted node prefers an unrouted locator while Notify waits](unrouted-inherited-locator.md)
- [A quick upgrade of a crowded slow segment never settled](upgrade-on-a-slow-segment.md)

### Routing

- [A draining export named a neighbor that was gone](drain-through-lost-neighbor.md)
- [An export is missing after its nearest origin has moved](export-gap-after-origin-change.md)
- [A fallback route looped between two identities](fallback-route-loop.md)
- [A flapping link blocked a working path](flapping-link-route-hold.md)
- [Flows lost packets when a cut vertex returned](inherited-routes-after-long-outage.md)
- [A cost increase looped three neighbors](loop-after-cost-increase.md)
- [Packets loop for 4 s after an interface goes down](loop-after-interface-loss.md)
- [Loops after simultaneous restarts](loops-of-inherited-routes.md)
- [Packets to a removed locator looped](loops-to-removed-locators.md)
- [Computing the routes right after a neighbor loss threw an exception](report-after-neighbor-loss.md)
- [A restart looped or dropped transit traffic](restart-loops.md)
- [An identity left while its export was still in use](retirement-during-export-drain.md)
- [A leaf had no route to a network that its neighbor routed](route-hold-of-a-leaf.md)
- [A slot had a new holder while the export of its former holder was draining](slot-reused-during-export-drain.md)
- [The route to a neighbor ended after that neighbor had returned](stale-route-to-returned-neighbor.md)
- [A suspect export hid a working path](suspect-export-hides-owner.md)
- [TCP stalls after an outage](tcp-backoff.md)

### Stable addresses

- [Directory datagrams circled in a routing loop](circling-directory-datagrams.md)
- [A stable address stayed out over a path with a round trip above 3 s](late-answers-to-a-stale-locator.md)
- [A first packet was delivered after 4.6 s](late-first-packet.md)
- [A stable address stayed unreachable behind several marginal links](lookup-across-marginal-links.md)
- [A first lookup took over 12 s across slow, lossy links while many networks merged](lookup-during-merges.md)
- [A first lookup failed for a node in a cut-off group](lookup-in-a-cut-off-group.md)
- [Lookups of offline addresses starved the others](lookup-starvation.md)
- [33 lookups failed once after the loss of a group](lookups-during-an-rtnl-stall.md)
- [A node lost the datagrams of its own replica](own-replica-datagrams.md)
- [A record was never published again](record-never-republished.md)
- [First packets were dropped silently during a restart](restart-drops-first-packets.md)
- [Daemons that restarted together forgot their one-way senders](restart-forgets-senders.md)
- [A stable address lost packets while its locator was routed](stable-loss-in-moves.md)
- [The updates of a move overflowed a slow link](unpaced-move-updates.md)

### LANs, the firewall and the kernel

- [A mesh interface that was added with a restart accepted router advertisements](accept-ra-after-restart.md)
- [The edge firewall dropped bridged frames](bridged-frames.md)
- [A saved ruleset with the chain `count` does not load](chain-name-in-saved-ruleset.md)
- [`no-stable-address` left parts of the tunnel behind](disabled-tunnel-leftovers.md)
- [A firewall reload ended connections and opened the LAN](flush-ruleset.md)
- [Another address of the router became the source of mesh traffic](foreign-source-addresses.md)
- [A forged source opened connections to LAN hosts](forged-source-opens-lan.md)
- [LAN hosts kept a dead prefix for 30 minutes](former-lan-prefix.md)
- [A former LAN with a second mesh router lost its default route](former-lan-with-another-router.md)
- [A restart left the daemon's link-local address on a former mesh interface](former-mesh-interface-address.md)
- [A firewall drops the errors about untracked tunnel packets](invalid-errors-about-the-tunnel.md)
- [An address flush ended the LAN's IPv6](lan-address-flush.md)
- [An alternative name as `lan-interface` was half applied](lan-alternative-name.md)
- [A LAN that `interfaces` also matched lost its IPv6 in the upgrade](lan-that-matches-interfaces.md)
- [A stalled kernel kept a locator past the reuse margin](late-kernel-expiry.md)
- [A long `expose` or `announce` list disabled the edge firewall](long-expose-list.md)
- [`lan-interface = "all"` enabled IPv4 forwarding on the whole host](reserved-lan-interface-name.md)
- [A restore made the router forget the LAN prefix of an interim key](restored-lan-prefix-file.md)
- [An interface returned without its routes](routes-of-a-returning-interface.md)
- [A saved ruleset could not be loaded](saved-ruleset.md)
- [A LAN host with a second unique local prefix has no IPv6 Internet](second-lan-prefix.md)
- [Two routers that meshed over their shared LAN looped its packets](shared-lan-that-is-a-mesh-link.md)
- [The second source check skipped an operator's rule of priority 32762](source-check-skips-an-operators-rule.md)
- [With IPv6 disabled by default, a failed tunnel never returned](tunnel-with-ipv6-disabled.md)
- [Two routers on one LAN broke IPv6 TCP](two-routers-on-one-lan.md)
- [Datagrams without the key kept a router off another tunnel](unauthenticated-tunnel-peers.md)
- [Two records for the next daemon were not restored within 3 s](unrepaired-kernel-records.md)
- [A relay's VPN routes captured transit traffic](vpn-captures-transit.md)

### Gateways

- [An advertised site prefix was open to the mesh](advertised-site-prefix.md)
- [An announcement captured a part of another router's subnet](announcement-inside-own-subnet.md)
- [A second `no-masquerade` gateway dropped all TCP](asymmetric-unmasqueraded-tcp.md)
- [A bogon route withdrew a working gateway](bogon-route.md)
- [One gateway's offer hid another's for good](colliding-offers.md)
- [A connection from before the session was reset by the change to another gateway](connection-before-the-session.md)
- [A crash during an IPv4 failover ended the connections](crash-during-an-ipv4-failover.md)
- [A DHCP host route blocked a public address](dhcp-host-route.md)
- [An idle home renewed its session once more](echo-verification-renews-session.md)
- [A session's first connection was pinned to the wrong gateway](first-connection-slot.md)
- [A fixed prefix looped beside a default gateway](fixed-prefix-loop.md)
- [A default uplink without an address ended the masquerading of fixed prefixes](fixed-prefix-masquerading.md)
- [A flush of a home's tracked connections moves them to the former gateway](flush-erases-connection-slots.md)
- [A flush of the routing rules resets connections on a former gateway](flushed-slot-rules.md)
- [accept-gateways ignored the former gateway](former-gateway-accept-list.md)
- [A partition ended the session with a former gateway](former-gateway-in-a-partition.md)
- [A download through a former gateway ended after two hours](former-gateway-traffic.md)
- [One late forwarding probe after a pause withdrew the default routes](forwarding-probe-after-a-pause.md)
- [A home dropped its gateway's ICMP errors](gateway-error-source.md)
- [Four homes left a working IPv6 gateway](gateway-left-without-a-fault.md)
- [A gateway's restart moved its clients](gateway-restart-moves-clients.md)
- [An outage of 16 to 30 s ended TCP connections](gateway-session-in-outage.md)
- [A gateway with no-stable-address was a black hole](gateway-without-stable-address.md)
- [A TCP handshake that coincided with a failover hung](handshake-during-a-failover.md)
- [The health check took another route than the packets of clients](health-check-route.md)
- [The health checks of two prefixes interfered](health-checks-of-two-prefixes.md)
- [Traffic through one gateway hid the failure of another](inbound-stream-hides-gateway-failure.md)
- [IPv4 forwarding outlived its filter](ipv4-forwarding-after-restart.md)
- [An IPv4 address on a mesh interface opened the LAN](ipv4-subnet-on-mesh-interface.md)
- [IPv4 stayed announced when the IPv6 default route went](ipv4-without-health-check.md)
- [A former clone changed its leases at its first restart](leases-after-key-change.md)
- [An idle home lost its lease after the restart of a listed gateway](listed-gateway-without-an-offer.md)
- [A client's first packets did not always start a gateway session](lost-traffic-counts.md)
- [Packet marks rerouted the outer packets of a VXLAN mesh link](marks-in-mesh-tunnels.md)
- [A LAN that `interfaces` also matches does not stay with its IPv6 gateway](matched-lan-changes-gateway.md)
- [A gateway ignored routes that name only a next-hop object](next-hop-objects.md)
- [Public sites and a gateway's own site looped on their way to a fixed prefix](other-sites-loop.md)
- [An outage reset TCP if the next gateway had no sessions](outage-beside-gateway-without-sessions.md)
- [An upload that filled a gateway's uplink reset every client's connections](overloaded-uplink-resets-connections.md)
- [A rule that overwrote packet marks withdrew the default routes](overwritten-probe-mark.md)
- [A home's own IPv4 connection gets no error after a change of the gateway](own-ipv4-connection-hangs.md)
- [The end of a gateway's own lease removed the routes of its clients](own-lease-flushes-client-routes.md)
- [A home's own route to a fixed prefix was not masqueraded](own-route-to-fixed-prefix.md)
- [A single packet can start no session](packet-during-a-table-replacement.md)
- [The first reply behind a port forward had another port](port-forward-first-reply.md)
- [A refused closing route ended a gateway's IPv4](refused-closing-route.md)
- [A relay's accept list left the homes behind it without IPv6](relay-accept-list.md)
- [A relay that began to announce sent a flow without translation](relay-sends-untranslated-flow.md)
- [A gateway sent its clients' IPv4 replies to its own former gateway](replies-to-a-former-gateway.md)
- [A restart dropped the traffic to a fixed prefix](restart-drops-fixed-prefix.md)
- [A restart without a session forgot the slot of the connections](restart-loses-pin-slot.md)
- [A restored file made a gateway advertise a default route on its uplink (partly open)](restored-file-names-the-uplink.md)
- [A restored connection mark defeats the pinning of connections](restored-mark-replaces-the-slot.md)
- [One gateway's refusal stalled the downloads through another](return-to-former-gateway.md)
- [An uplink that returned on another network opened its site](returning-uplink-opens-site.md)
- [A connection on the port of an unanswered handshake hangs](reused-port-of-an-unanswered-handshake.md)
- [A gateway dropped its own site's packets beside another fixed prefix](reverse-path-ends-at-a-throw-route.md)
- [A connection was reset while its session route was missing](session-route-repair.md)
- [The rule of a slot overrides the owner's policy for LAN traffic](slot-rule-precedes-owner-rules.md)
- [UDP flows kept a stale translation, or none](stale-translations.md)
- [A withdrawn gateway dropped transit traffic to the healthy one](transit-to-fixed-prefix.md)
- [Only 128 prefixes of a gateway without a stable address worked](translated-prefix-limit.md)
- [A unique local site's packets looped on their way to a fixed prefix](unique-local-site-loops.md)
- [The upgrade of a gateway closed its IPv6 uplink](upgrade-closes-advertised-uplink.md)
- [Open: the upgrade of a gateway withdraws a fixed prefix until its first health check](upgrade-withdraws-checked-prefix.md)
- [Hosts on an uplink connected into the mesh](uplink-enters-mesh.md)
- [An uplink forged the sources of a site that only a routing rule reaches](uplink-forges-policy-routed-site.md)
- [An uplink on a mesh interface broke transit to fixed prefixes](uplink-on-mesh-interface.md)
- [An IPv4 redirect on a gateway's uplink blocked a destination for its clients](uplink-redirect-blocks-clients.md)
- [A restart removed the route to a former gateway on a router that is a withdrawn gateway itself](withdrawal-record-hides-former-gateway.md)
- [Flows into a site outlived the announcement of its prefix](withdrawn-site-prefix.md)

### Packet sizes

- [A bridged relay enlarged the tunnel's fragments](bridged-relay-enlarges-fragments.md)
- [Large packets are lost after the kernel has forgotten their path MTU](forgotten-path-mtu.md)
- [A change of the gateway sent segments to the wrong one on a path with a small MTU](gateway-change-beside-a-fragmented-session.md)
- [An inherited route MTU exceeded that of the interface](inherited-route-mtu.md)
- [Large IPv4 datagrams were lost for 5 s on a path with a smaller MTU](ipv4-path-mtu.md)
- [A link that dropped packets of 1,280 bytes stayed in use](link-below-minimum-mtu.md)
- [Packets of 1,225 to 1,280 bytes are lost until a path MTU is known (partly open)](minimum-mtu-packets-before-discovery.md)
- [A carrier loss made a link with a small MTU a TCP black hole](mtu-after-carrier-loss.md)
- [MTU probes exceeded the control budget](mtu-probe-pacing.md)
- [A restored connection mark sent large packets past the fragmenter](restored-mark-bypasses-the-fragmenter.md)
- [A LAN MTU below 1,280 removed the router's stable address](small-lan-mtu.md)
- [Small TCP segments needed the daemon after a failover](small-packets-after-a-failover.md)
- [Small packets needed the daemon on a path with a small MTU](small-packets-need-daemon.md)
- [A flap of `vento-stable` reset connections through the former gateway](tunnel-flap-beside-a-fragmented-session.md)

### Commands, settings and packages

- [A blocked log reader hung the daemon](blocked-log-reader.md)
- [A changed lease never applied](changed-lease.md)
- [The package upgrade stopped at a prompt](conffile-prompt.md)
- [doctor passed while a firewall blocked IPv4](doctor-blocked-ipv4.md)
- [`doctor` missed a reload that the service refused](doctor-misses-refused-reload.md)
- [`doctor` passed with an unusable LAN interface](doctor-passes-unusable-lan.md)
- [`doctor` passed while UDP 26902 and 26903 were blocked](doctor-stable-address-ports.md)
- [The documented removal left kernel state](incomplete-removal.md)
- [The state file was on storage that was mounted late](late-mount-point.md)
- [Settings were misread or refused](misread-settings.md)
- [No `renumbered` event after an expiry, and no name on a parallel link](missing-event-and-neighbor-name.md)
- [A new key waited for the write limit](new-key-write-limit.md)
- [The OpenWrt script damaged the operator's changes](openwrt-operator-changes.md)
- [A refused UCI change left an OpenWrt router without a daemon after a reboot](openwrt-reboot-with-invalid-configuration.md)
- [Service managers did not learn of a refused reload](refused-reload.md)
- [Every reload dropped first packets for about 30 ms](reload-drops-first-packets.md)
- [A run as root made the node key unreadable to the service](root-run-takes-the-state-file.md)
- [A clean stop lost the key of a deleted or damaged state file](stop-without-a-state-file.md)
- [The new tools gave obscure errors with a running 0.2.0 daemon](tools-with-older-daemon.md)
- [The topology omits healthy nodes behind a loaded slow link](topology-behind-a-slow-link.md)
- [The topology page showed a unique name of the former key](topology-label-of-a-replaced-key.md)
- [Overlapping `topology` clients failed](topology-overlapping-clients.md)
- [`topology` omitted healthy nodes while another daemon paused](topology-paused-relay.md)
- [`trace` took a rejection for the destination](trace-rejection.md)
- [A failed read replaced an intact node key](unreadable-key.md)
- [A package upgrade stopped a healthy daemon](upgrade-with-invalid-configuration.md)
- [`watch` waited without limit for a hung daemon](watch-timeout.md)

### Names and clones

- [One lost datagram gives a flow to a clone (partly open)](clone-after-a-lost-answer.md)
- [A clone deprecated the original's prefix](clone-deprecates-lan-prefix.md)
- [A clone that started during a pause of the original kept its flows](clone-during-a-pause.md)
- [A clone took a new flow from a reachable original](clone-takes-new-flow.md)
- [A clone without a tunnel took the original's key](clone-without-tunnel.md)
- [Clones in two networks share their address for over 12 s after a link joins them (open)](clones-in-a-slow-merge.md)
- [An ended name conflict returned after a downgrade and a second upgrade](conflict-after-a-downgrade.md)
- [A name conflict outlived the renaming that ended it](conflict-after-renaming.md)
- [A power loss just after an upgrade ended a true name conflict](conflict-lost-after-an-upgrade.md)
- [A restart in a partition resolved a shared name](conflict-lost-in-restart.md)
- [A name conflicted with its router's former key](conflict-with-former-key.md)
- [The DNS forwarder stayed with a failed server](dns-forwarder-failover.md)
- [A former clone hid the other clones from its neighbor](former-clone-hides-clones.md)
- [DNS answered with a name's former owner](former-name-owner.md)
- [The LAN resolver discarded queries every 2 s](lan-resolver-queue.md)
- [The original yielded to a clone that answered late](late-clone-answer.md)
- [A renaming was lost in a restart or link failure](lost-renaming.md)
- [A former name resolved for 14 s after a renaming](name-cached-after-a-slow-search.md)
- [A neighbor never learned a name](neighbor-name-sent-once.md)
- [NXDOMAIN for a reachable router after a redundant link had flapped](nxdomain-during-a-route-hold.md)
- [NXDOMAIN for a reachable router](nxdomain-for-reachable-router.md)
- [A replica answers with a name's former owner after a pause](resumed-name-replica.md)
- [SERVFAIL for an absent name after a withdrawal: open](servfail-after-withdrawal.md)
- [A reload under systemd missed a new host name](service-host-name.md)
- [`topology` showed former clones as one node](topology-former-clones.md)

### Babel beside Vento

- [Babel's IPv4 default route ended the IPv4 of a home's LAN](babel-default-route-ends-lan-ipv4.md)
- [Babel's IPv6 default route takes packets from stable addresses](babel-ipv6-default-route.md)
- [Babel redistributes a session's default route](babel-redistributes-sessions.md)
- [A Vento gateway took Babel's transit traffic](babel-unique-local-transit.md)
- [The first start beside a running babeld interrupts Babel](first-start-interrupts-babel.md)
- [A fixed prefix took Babel's transit traffic (partly open)](fixed-prefix-takes-babel-transit.md)

### The test bed and the documents

- [Two exemptions of the checker were wider than their reasons](checker-exemptions.md)
- [Fixes that exceed another documented limit](conflicting-limits.md)
- [The documents contradicted each other](contradictory-documents.md)
- [A small crowd needed no migration path](crowd-without-a-migration-path.md)
- [Triage of campaign seeds and churn storms](failure-triage.md)
- [A test's client chose the far gateway](far-gateway-in-a-test-set-up.md)
- [The simulator attributes a stopping daemon's identities to its successor](identities-of-a-stopping-daemon.md)
- [What the inconclusive campaign seeds hide](inconclusive-disconnections.md)
- [The documents gave two values for four limits](link-limits-in-the-documents.md)
- [The log omits a membership after the kernel has expired its locator](membership-after-kernel-expiry.md)
- [Overlaps that the uniqueness check missed](missed-overlaps.md)
- [Fresh seeds by cause, and the loops that the campaign did not show](fresh-seeds-by-cause.md)
- [Open failures of the fault campaign](open-campaign-seeds.md)
- [The simulator ignored the settings of a piped scenario](piped-simulator-settings.md)
- [The checker missed a renumbering that a quick return followed](return-during-a-drain.md)
- [Revocations did not approach their limit](revocation-limit.md)
- [Failing scenarios were outside `make test`](ungated-failures.md)
- [Runs that were not judged counted as passed](unjudged-runs.md)
- [Three instructions of the manual did not work](wrong-manual-commands.md)
