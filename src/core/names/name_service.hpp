// The host names of nodes: this node's own, those of its neighbors, and lookups of any other.
#pragma once

#include "names/conflict_detector.hpp"
#include "names/name_resolver.hpp"

namespace vento {

class NameService {
 public:
  NameService(Context& context, const LinkLayer& links, const GroupSet& groups,
              const KernelTable& kernel_table, Relay& relay, const RecordSigner& signer);

  // Inputs from the host, which polls the node afterwards.
  /// `host_name` is empty or satisfies is_host_name.
  void set_host_name(const std::string& host_name);
  /// `name` is a host name or a unique name, in lowercase. The host repeats the call while the state is
  /// kPending.
  NameResolution resolve_name(Instant now, std::string_view name, const Ipv6Address& client = {});
  NameResolution resolve_owner(Instant now, StableId owner, const Ipv6Address& client = {});

  /// Sets the name that the previous daemon had. Precedes set_host_name.
  void set_former_name(std::string host_name) { former_name_ = std::move(host_name); }
  /// Sets the result of get_conflicting_owner in the previous daemon. Follows set_host_name.
  void restore_conflict(StableId owner) { publisher_.observe_name(owner, get_host_name()); }

  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  void handle_stall() { searcher_.handle_stall(); }
  /// Call in every pass.
  void poll();
  /// Call after the last pass and KernelTable::collect_changes.
  void poll_searches() { searcher_.poll(); }

  [[nodiscard]] const std::string& get_host_name() const { return publisher_.get_host_name(); }
  /// See NameRecord::conflicting_owner.
  [[nodiscard]] StableId get_conflicting_owner() const { return publisher_.get_conflicting_owner(); }
  /// Returns an empty string if `neighbor` has sent none.
  [[nodiscard]] std::string get_neighbor_name(NeighborId neighbor) const;
  [[nodiscard]] std::vector<std::string> describe_overloads() const {
    return overloads_.describe_overloads(context_.now);
  }

 private:
  Context& context_;
  const LinkLayer& links_;
  Relay& relay_;
  NamePublisher publisher_;
  OverloadLog overloads_;
  NameSearcher searcher_;
  NameResolver resolver_{context_, searcher_, overloads_};
  ConflictDetector conflict_detector_;
  std::map<NeighborId, std::string> neighbor_names_;
  std::set<NeighborId> uninformed_neighbors_;
  std::string former_name_;
};

}  // namespace vento
