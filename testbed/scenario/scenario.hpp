// A validated scenario: topology, timed operations and flows. See docs/scenarios.md.
//
// Files name nodes by ID. In memory, nodes and links are indexes into Scenario::nodes and Scenario::links.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/types.hpp"

namespace vento {

using NodeIndex = std::uint32_t;
using LinkIndex = std::uint32_t;

/// An invalid scenario or record. The message names the field. Programs exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class OperationKind : std::uint8_t {
  kStart,
  kStop,
  kKill,
  kPause,
  kResume,
  kWipeState,
  kSnapshotState,
  kRestoreState,
  kCorruptState,
  kCloneState,
  kPowerOff,
  kLinkDown,
  kLinkCut,
  kLinkUp,
};

struct ScenarioNode {
  std::int64_t id = 0;
  bool up = true;
  /// Millions of instructions per second for the daemon and its system calls. 0 for an unlimited CPU.
  double cpu_mips = 0;
  bool is_gateway = false;
};

/// The half-duplex medium that all links of the segment `id` share.
struct ScenarioSegment {
  /// The airtime of each frame besides that of its bytes.
  static constexpr Duration kFrameOverhead = 150us;

  std::uint32_t id = 0;
  double rate_kbit = 0;
  double background_percent = 0;
};

struct ScenarioLink {
  NodeIndex source = 0;
  NodeIndex target = 0;
  bool up = true;
  /// 0 for an unlimited rate.
  double rate_kbit = 0;
  double delay_ms = 0;
  double loss_percent = 0;
  double multicast_loss_percent = 0;
  double reorder_percent = 0;
  double duplicate_percent = 0;
  /// A node has one interface for all its links of a segment. 0 for a point-to-point link.
  std::uint32_t segment = 0;
  /// The share of each direction's rate that traffic outside the scenario's flows takes.
  double background_percent = 0;

  [[nodiscard]] NodeIndex get_peer(NodeIndex node) const { return node == source ? target : source; }
};

/// Returns the rate of the frames of `link`, whose segment is a shared medium of `segment_rate_kbit`.
inline double get_shared_rate_kbit(const ScenarioLink& link, double segment_rate_kbit) {
  return link.rate_kbit > 0 ? std::min(link.rate_kbit, segment_rate_kbit) : segment_rate_kbit;
}

/// One direction of a link.
struct DirectedLink {
  LinkIndex link = 0;
  NodeIndex sender = 0;
};

struct Operation {
  OperationKind kind = OperationKind::kStart;
  std::vector<NodeIndex> nodes;
  /// `sender` is the first node of the pair in the file. It matters only if `one_way` is set.
  std::vector<DirectedLink> links;
  bool one_way = false;
};

struct ScenarioEvent {
  /// Offset from time 0.
  Duration at{};
  Operation operation;
};

/// Each flow is also sent to its target's stable address, at this rate at most.
inline constexpr double kMaxStableRatePps = 100;
/// A packet to a stable address is late if its lookup takes longer.
inline constexpr Duration kMaxStableDelay = 250ms;

struct ScenarioFlow {
  NodeIndex source = 0;
  /// Equals `source` if `is_internet` is set.
  NodeIndex target = 0;
  double rate_pps = 20;
  /// Offset from time 0.
  Duration start{};
  /// The packets are round trips to the upstream of a gateway.
  bool is_internet = false;
};

struct Scenario {
  std::vector<ScenarioNode> nodes;
  std::vector<ScenarioLink> links;
  /// Sorted by time; events with equal times keep their file order.
  std::vector<ScenarioEvent> events;
  std::vector<ScenarioFlow> flows;
  /// From time 0 to the end of the run.
  Duration duration{};
  bool may_exhaust = false;
  /// The pairs whose stable addresses are probed if the last event joins two islands.
  std::size_t stable_pair_count = 4;
  /// The links of a segment that is not listed share no airtime.
  std::vector<ScenarioSegment> segments;
};

std::vector<NodeIndex> list_gateways(const Scenario& scenario);

/// Returns the name used in files, such as "link_up".
std::string_view get_operation_name(OperationKind kind);
inline bool is_link_operation(OperationKind kind) { return kind >= OperationKind::kLinkDown; }

/// Both throw InputError.
Scenario parse_scenario(std::string_view text);
Scenario load_scenario(const std::filesystem::path& path);
/// Reads `path` once, so it may be a pipe. Adds `path` to the message of an InputError from `parse_text`.
void read_scenario_file(const std::filesystem::path& path,
                        const std::function<void(std::string_view)>& parse_text);

/// Returns `scenario` as one line of JSON with every default filled in. parse_scenario accepts it.
std::string format_scenario(const Scenario& scenario);

}  // namespace vento
