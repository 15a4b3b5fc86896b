// `unique_addresses`: no locator on two nodes, and no prefix in two groups, at any instant.
#pragma once

#include <map>

#include "check/check_context.hpp"

namespace vento {

class UniquenessCheck {
 public:
  using ConflictCallback =
      std::function<void(Duration start, const std::vector<NodeIndex>& nodes, const std::string& message)>;

  /// `on_conflict` is called for each violation, in addition to the verdict.
  UniquenessCheck(const CheckContext& context, ConflictCallback on_conflict);

  /// Must follow a change to the locators of `node` or to their group IDs, which happened up to `delay` ago.
  void update_node(NodeIndex node, Duration delay);
  /// Reports the overlaps that have outlasted the timestamp uncertainty.
  void check_deadlines();
  void finish_run();

 private:
  /// The owner is a node index at level 0 and a group ID above.
  using Claim = std::pair<PrefixKey, std::uint64_t>;

  struct Overlap {
    Duration start{};
    std::vector<NodeIndex> nodes;
    std::string message;
  };

  void add_claim(NodeIndex node, const Claim& claim);
  void remove_claim(const Claim& claim, Duration delay);
  [[nodiscard]] std::vector<Claim> get_claims(PrefixKey prefix) const;
  [[nodiscard]] NodeIndex find_claimant(const Claim& claim) const;
  void report_violation(const Overlap& overlap);
  void report_ended_overlap(const Overlap& overlap, Duration delay);

  CheckContext context_;
  ConflictCallback on_conflict_;
  /// Sorted for each node.
  std::vector<std::vector<Claim>> node_claims_;
  std::map<Claim, std::size_t> claimant_counts_;
  std::map<PrefixKey, Overlap> unreported_overlaps_;
};

}  // namespace vento
