// Sends a query to the replicas of its target in every home group, those of foreign networks included.
// Above the home level a search branches to every child, so it enters each group once.
// The networks behind one neighbor share a message, so the load on a link does not grow with their number.
#pragma once

#include "directory/lookup_forwarder.hpp"

namespace vento {

class SearchRouter {
 public:
  SearchRouter(Incarnation self, const LinkLayer& links, const GroupSet& groups, LookupForwarder& forwarder)
      : self_(self), links_(links), groups_(groups), forwarder_(forwarder) {}

  void start_search(const Query& query);
  void forward_search(const Search& search);

 private:
  bool send_to_adjacent_owner(const Query& query);
  void search_nearby_groups(const Query& query);
  void search_exporters(const Query& query, const RouteScope& scope);
  /// Sends `query` along those of the network `routes` that lead to another node.
  void search_foreign_networks(const Query& query, const std::vector<const Route*>& routes,
                               std::uint8_t hop_limit);
  void search_network(const Query& query);
  void search_group(const Query& query, const Membership& group, bool includes_own_children);

  Incarnation self_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  LookupForwarder& forwarder_;
  /// The neighbors at this version and count of the summaries. A hub compares each search with all of them.
  std::pair<std::uint64_t, std::size_t> summary_version_;
  std::vector<std::pair<StableId, Incarnation>> neighbors_;
};

}  // namespace vento
