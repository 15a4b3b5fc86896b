#include "names/name_service.hpp"

namespace vento {

NameService::NameService(Context& context, const LinkLayer& links, const GroupSet& groups,
                         const KernelTable& kernel_table, Relay& relay, const RecordSigner& signer)
    : context_(context),
      links_(links),
      relay_(relay),
      publisher_(context, groups, relay, signer),
      searcher_(context, links, groups, kernel_table, relay, publisher_, overloads_),
      conflict_detector_(context, groups, publisher_, searcher_) {
  relay.set_handler<NeighborName>([this](const NeighborName& message, const Path&) {
    publisher_.observe_name(message.owner, message.host_name);
    for (auto& [neighbor, name] : neighbor_names_) {
      if (links_.get_neighbor(neighbor).incarnation == message.sender) name = message.host_name;
    }
  });
}

void NameService::set_host_name(const std::string& host_name) {
  if (host_name == get_host_name()) return;
  if (!former_name_.empty() && former_name_ != host_name) conflict_detector_.handle_renaming();
  former_name_ = host_name;
  publisher_.set_host_name(host_name);
  for (const auto& [neighbor, name] : neighbor_names_) uninformed_neighbors_.insert(neighbor);
  context_.request_pass();
}

NameResolution NameService::resolve_name(Instant now, std::string_view name, const Ipv6Address& client) {
  using State = NameResolution::State;
  if (!is_node_name(name)) return {State::kUnknown};
  if (const std::optional<StableId> owner = parse_unique_name(name))
    return {State::kResolved, {{*owner, std::string()}}};
  context_.now = now;
  return resolver_.resolve_query({std::string(name)}, client);
}

NameResolution NameService::resolve_owner(Instant now, StableId owner, const Ipv6Address& client) {
  context_.now = now;
  return resolver_.resolve_query({.owner = owner}, client);
}

void NameService::add_neighbor(NeighborId neighbor) {
  // The NeighborName for a parallel link may take the older link, and arrive before this call.
  const auto parallel =
      std::ranges::find(neighbor_names_, links_.get_neighbor(neighbor).incarnation,
                        [this](const auto& entry) { return links_.get_neighbor(entry.first).incarnation; });
  neighbor_names_[neighbor] = parallel == neighbor_names_.end() ? std::string() : parallel->second;
  if (!get_host_name().empty()) uninformed_neighbors_.insert(neighbor);
}

void NameService::remove_neighbor(NeighborId neighbor) {
  neighbor_names_.erase(neighbor);
  uninformed_neighbors_.erase(neighbor);
  // The NeighborName for a parallel link may have been queued on this one.
  for (const auto& [other, name] : neighbor_names_) {
    if (links_.get_neighbor(other).incarnation == links_.get_neighbor(neighbor).incarnation)
      uninformed_neighbors_.insert(other);
  }
}

std::string NameService::get_neighbor_name(NeighborId neighbor) const {
  const auto entry = neighbor_names_.find(neighbor);
  return entry == neighbor_names_.end() ? std::string() : entry->second;
}

void NameService::poll() {
  std::erase_if(uninformed_neighbors_, [this](NeighborId neighbor) {
    // The relay would drop the message, which is not repeated.
    if (links_.get_queue_delay(neighbor, Priority::kControl) > kMaxQueueDelay) {
      context_.schedule_pass(kMaxQueueDelay);
      return false;
    }
    relay_.send_message({links_.get_neighbor(neighbor).incarnation},
                        NeighborName{context_.self, get_host_name(), publisher_.get_id()});
    return true;
  });
  publisher_.poll();
  resolver_.poll();
  conflict_detector_.poll();
}

}  // namespace vento
