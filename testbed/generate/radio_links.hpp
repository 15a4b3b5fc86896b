// Link attributes of real radio meshes, applied to a finished scenario. Nodes, events and flows stay the
// same, so that runs with and without them are comparable.
#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

/// Gives each link without a rate and a delay 1 to 6 ms and about 12 Mbit/s. Two in five lose 1% or 3%.
void apply_radio_profile(Scenario& scenario, Random& random);

/// Gives the same links the same delays, no loss, and log-uniform rates of 5 to 500 Mbit/s. With
/// `has_fast_backbone`, links between nodes of high degree tend to get the high rates.
void apply_wide_rate_profile(Scenario& scenario, bool has_fast_backbone, Random& random);

/// Adds up to `link_count` radio links with 60 to 85% loss. Their ends are not neighbors, and are connected
/// by links that no event changes.
void add_marginal_links(Scenario& scenario, std::size_t link_count, Random& random);

/// Makes up to `segment_count` segments of up to `max_size` nodes, each from a node and some of its
/// neighbors. It adds the missing links between them. Links that an event changes do not make nodes
/// neighbors.
void add_segments(Scenario& scenario, std::uint32_t segment_count, std::size_t max_size, Random& random);

}  // namespace vento::sim
