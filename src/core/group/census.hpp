// A census is a wave that finds the connected parts of a group and counts the nodes in each.
//
// It refers to a time in the recent past, and also crosses the nodes that have left the group since. The
// moves that repair a split therefore do not change its result. A detour, or any other identity that has
// attached since, carries the wave but connects no parts.
//
// That time is when a split was detected. The split itself is earlier, so each part also reports its size at
// *samples*: sample n is n times kCensusSampleInterval ago.
#pragma once

#include "group/group_view.hpp"

namespace vento {

/// The entry node of the nodes that left the group too early to connect anything. Each may belong to any
/// part.
inline constexpr Incarnation kUnknownEntryNode = 0;
inline constexpr std::uint64_t kAllSamples = ~0ULL;

struct CensusPart {
  /// The nodes at which the wave started or entered the part.
  std::vector<Incarnation> entry_nodes;
  /// The nodes that had a slot in or below the group at the time of the census, and those that have one now.
  std::uint32_t former_count = 0;
  std::uint32_t node_count = 0;
  /// The working children that have a node in the part.
  std::vector<Position> positions;
  /// The nodes that preferred a locator in the group, by sample. The last element stands for all further
  /// samples, and `former_count` for all if there is none.
  std::vector<std::uint32_t> sizes;
  /// Bit n is set if no link of the group failed at about sample n. The last bit covers all earlier times.
  std::uint64_t intact_samples = 0;
  /// The ends of failed links in the part, and the sum of their incarnations minus those of the other ends.
  std::uint32_t link_end_count = 0;
  std::uint64_t link_end_sum = 0;
  /// Bit n is set if a node that left before the time of the census may have connected two parts at sample n.
  std::uint64_t uncertain_samples = 0;

  [[nodiscard]] std::uint32_t get_size(std::size_t sample) const;
  bool operator==(const CensusPart&) const = default;
  [[nodiscard]] bool is_valid() const { return sizes.size() <= kCensusSampleCount; }
  VENTO_FIELDS(entry_nodes, former_count, node_count, positions, sizes, intact_samples, link_end_count,
               link_end_sum, uncertain_samples)
};

/// Adds `part` to `parts`, and unites those that share an entry node. Keeps the kMaxCensusParts largest.
void merge_part(std::vector<CensusPart>& parts, CensusPart part);

struct LargestPart {
  /// Null if no part was certainly the largest at every time at which a link may have failed.
  const CensusPart* part = nullptr;
  /// Its lowest size at those times.
  std::uint32_t min_size = 0;
};

/// Compares the sizes at the link failures of the last `max_age`, or the current ones if there was none. The
/// part of `coordinator` wins a tie.
LargestPart find_largest_part(const std::vector<CensusPart>& parts, Incarnation coordinator,
                              Duration max_age);

/// Returns whether a link may have failed at least `min_age` ago. Without that, the group was not split then.
bool has_link_failure(const std::vector<CensusPart>& parts, Duration min_age);

/// Returns whether links have failed, and the census has reached both ends of each. It has then missed no
/// part.
bool has_all_link_ends(const std::vector<CensusPart>& parts);
/// Returns the highest total size of `parts` at any sample.
std::int64_t get_peak_size(const std::vector<CensusPart>& parts);

}  // namespace vento
