"""The least time that a merge could take on the links and CPUs of a scenario. See docs/performance.md."""

import heapq
from dataclasses import dataclass

from .scenario import Link, Scenario

_FRAME_BITS = 160 * 8
# The kernel's instructions to send one packet and to receive one, measured on a MIPS router.
_SEND_INSTRUCTION_COUNT = 20_000
_RECEIVE_INSTRUCTION_COUNT = 13_000


@dataclass(frozen=True)
class MergeLimit:
    crossing_s: float
    flood_s: float

    @property
    def reachable_s(self) -> float:
        """The handshake and the first route take one and a half round trips."""
        return 3 * self.crossing_s + self.flood_s

    @property
    def settled_s(self) -> float:
        """Adds a round trip each for the slot and its confirmation, and the paths, quorums and waves."""
        return self.reachable_s + 4 * self.crossing_s + 7 * self.flood_s


def get_hop_time(scenario: Scenario, link: Link, sender: int) -> float:
    """Returns the delay, the airtime and the CPU time of one short packet on an idle link."""
    time_s = link.attributes.get("delay_ms", 0) / 1000
    rates_kbit = [link.attributes["rate_kbit"]] if "rate_kbit" in link.attributes else []
    if medium := scenario.media.get(link.segment):
        rates_kbit.append(medium.rate_kbit)
        time_s += medium.frame_overhead_s
    if rates_kbit:
        time_s += _FRAME_BITS / min(rates_kbit) / 1000
    for node in link.ends:
        if cpu_mips := scenario.cpu_mips.get(node):
            time_s += (
                (_SEND_INSTRUCTION_COUNT if node == sender else _RECEIVE_INSTRUCTION_COUNT) / cpu_mips / 1e6
            )
    return time_s


def compute_merge_limit(scenario: Scenario, bridge: Link) -> MergeLimit:
    """A flood takes the fastest paths from the ends of `bridge` to the farthest node."""
    queue = [(0.0, node) for node in sorted(bridge.ends)]
    times_s: dict[int, float] = {}
    while queue:
        time_s, node = heapq.heappop(queue)
        if node not in times_s:
            times_s[node] = time_s
            for link in scenario.node_links[node]:
                if link.is_up:
                    heapq.heappush(queue, (time_s + get_hop_time(scenario, link, node), link.get_peer(node)))
    return MergeLimit(get_hop_time(scenario, bridge, bridge.ends[0]), max(times_s.values()))
