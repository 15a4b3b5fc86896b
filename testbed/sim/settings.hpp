// Everything besides the scenario that determines a simulated run.
#pragma once

#include "address/prefix.hpp"
#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

inline constexpr std::int64_t kMinLeaseSeconds = 5;
inline constexpr std::int64_t kMaxLeaseSeconds = 86400;
inline constexpr std::int64_t kMaxGroupSize = 256;

/// The `node_count` nodes nearest to `center`, which stall together from `start` to `end` after time 0.
struct StalledRegion {
  NodeIndex center = 0;
  std::size_t node_count = 0;
  Duration start{};
  Duration end{};
  /// Each stall lasts from a quarter of this time to all of it.
  Duration max_stall_time{};
  std::int64_t stalled_percent = 0;
};

struct Settings {
  std::uint64_t seed = 1;
  GroupSizes group_sizes = kDefaultGroupSizes;
  Duration lease_duration = 300s;
  /// Each kernel removes expired addresses late by its own constant delay, of at most this much.
  Duration max_expiry_delay{};
  /// A kernel activates each new locator after a random delay of at most this much.
  Duration max_activation_delay{};
  /// A quarter of the removals of a locator fail, for a random time of at most this much.
  Duration max_removal_delay{};
  /// If not 0, each host waits about this long, and then briefly drops the control packets and echo replies
  /// that it receives on one link. User packets still pass, so the resulting suspicion is false.
  Duration false_suspicion_interval{};
  /// Every 10 s, a third of the links deliver no control packet or echo for this long, and then all at once.
  Duration link_stall_time{};
  /// A stalled node gets no frame, delivers none, and sends its flows' packets together when the stall ends.
  std::vector<StalledRegion> stalled_regions;
  /// The merge probes start with the last event up to this time. A replay excludes the aimed faults, which
  /// the original run did not know of in advance.
  std::optional<Duration> max_merge_time;
  /// The run fails if the initial topology has not settled by then.
  Duration settle_timeout = 120s;
  /// The nodes get their `cpu_mips` only at time 0, so that a mesh which cannot start on them can be tested.
  bool has_unlimited_cold_start = false;
  /// Each node has a certificate instead of the mesh key.
  bool has_certificates = false;
  /// Tells each daemon the rates of its links, as an operator can. The default configuration has none.
  bool configures_rates = false;
  /// If set, each host reports its neighbors' rates as nl80211 does, with a random error of up to this much.
  std::optional<double> station_rate_error_percent;
  /// See LinkConfig::idle_interval_scale.
  std::uint32_t idle_interval_scale = 1;
  /// See Executor.
  std::uint32_t thread_count = 1;
};

/// The complete input of a run. Its file form is a scenario with the additional key `simulator`.
struct RunInput {
  Scenario scenario;
  Settings settings;
};

/// Both throw InputError.
RunInput parse_run_input(std::string_view text);
RunInput load_run_input(const std::filesystem::path& path);
std::string format_run_input(const RunInput& input);

enum class RandomStream : std::uint8_t {
  kHost,
  kStartTime,
  kLink,
  kTraffic,
  kFaults,
  kLinkStall,
  kSegment,
  kRegionStall
};

/// Returns an independent generator. Hosts and links pass scenario node IDs, so that removing one node from
/// a scenario leaves the random choices of all others unchanged.
Random derive_random(std::uint64_t seed, RandomStream stream, std::int64_t first_id = 0,
                     std::int64_t second_id = 0);

}  // namespace vento::sim
