// The randomized fault campaign: many seeds in parallel, failures by class, and a replay file for each.
#pragma once

#include <filesystem>
#include <ostream>
#include <vector>

#include "campaign/process_pool.hpp"
#include "campaign/trial.hpp"

namespace vento::sim {

struct CampaignOptions {
  std::uint64_t first_seed = 1;
  std::size_t seed_count = 100;
  /// If not empty, replaces the consecutive seeds.
  std::vector<std::uint64_t> seeds;
  std::uint32_t max_node_count = 40;
  TrialKind kind = TrialKind::kMixed;
  /// See Settings::has_certificates.
  bool has_certificates = false;
  PoolLimits limits{.cpu_timeout_s = 60};
  /// The smallest failures of each class that are shrunk.
  std::size_t shrink_count = 2;
  std::size_t shrink_attempt_count = 400;
  /// Gets CLASS-SEED.json for each failure and CLASS-SEED-shrunk.json for each shrunk one.
  std::filesystem::path output_directory = "campaign-failures";

  [[nodiscard]] std::size_t count_seeds() const { return seeds.empty() ? seed_count : seeds.size(); }
  [[nodiscard]] std::uint64_t get_seed(std::size_t index) const {
    return seeds.empty() ? first_seed + index : seeds[index];
  }
};

/// Writes progress and the summary to `log`. Returns true if no seed failed.
bool run_campaign(const CampaignOptions& options, std::ostream& log);

}  // namespace vento::sim
