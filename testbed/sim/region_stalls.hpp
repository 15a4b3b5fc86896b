// The times at which the links of a region hold back their frames. See Settings::stalled_regions.
#pragma once

#include "sim/settings.hpp"

namespace vento::sim {

class RegionStalls {
 public:
  RegionStalls() = default;
  RegionStalls(const RunInput& input, Duration time_zero);

  /// Returns the end of the stall of `node` that includes `time`, or else `time`.
  [[nodiscard]] Duration get_stall_end(NodeIndex node, Duration time) const;

 private:
  struct Stall {
    Duration start;
    Duration end;
  };

  /// By region, in time order.
  std::vector<std::vector<Stall>> stalls_;
  /// By node; empty without regions. A node in several regions belongs to the last.
  std::vector<std::optional<std::size_t>> region_indexes_;
};

}  // namespace vento::sim
