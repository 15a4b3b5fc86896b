#include "names/name_service.hpp"

namespace vento {

NameService::NameService(Context& context, const LinkLayer& links, const GroupSet& groups,
                         const KernelTable& kernel_table, Relay& relay, const RecordSigner& signer)
    : context_(context),
      links_(links),
      relay_(relay),
      publisher_(context, groups, relay, signer),
      searcher_(context, links, groups, kernel_table, relay, publisher_),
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
  const StoredName restored = std::exchange(restored_name_, {});
  const std::string former_name = restored.host_name.empty() ? get_host_name() : restored.host_name;
  if (!former_name.empty() && former_name != host_name) conflict_detector_.handle_renaming();
  publisher_.set_host_name(host_name);
  if (restored.conflicting_owner != 0)
    publisher_.observe_name(restored.conflicting_owner, restored.host_name);
  for (const auto& [neighbor, name] : neighbor_names_) uninformed_neighbors_.push_back(neighbor);
  context_.request_pass();
}

void NameService::restore_name(StoredName name, bool is_restarted) {
  if (is_restarted && name.was_stopped) name.conflicting_owner = 0;
  restored_name_ = std::move(name);
}

std::optional<StoredName> NameService::get_stored_name(bool is_shutting_down) const {
  if (get_host_name().empty()) return std::nullopt;
  const StableId owner = publisher_.get_conflicting_owner();
  return StoredName{get_host_name(), owner, is_shutting_down && owner != 0};
}

NameResolution NameService::resolve_name(Instant now, std::string_view name) {
  using State = NameResolution::State;
  if (!is_node_name(name)) return {State::kUnknown};
  if (const std::optional<StableId> owner = parse_unique_name(name))
    return {State::kResolved, {{*owner, std::string()}}};
  context_.now = now;
  return resolver_.resolve_query({std::string(name)});
}

NameResolution NameService::resolve_owner(Instant now, StableId owner) {
  context_.now = now;
  return resolver_.resolve_query({.owner = owner});
}

void NameService::add_neighbor(NeighborId neighbor) {
  // The NeighborName for a parallel link may take the older link, and arrive before this call.
  const auto parallel =
      std::ranges::find(neighbor_names_, links_.get_neighbor(neighbor).incarnation,
                        [this](const auto& entry) { return links_.get_neighbor(entry.first).incarnation; });
  neighbor_names_[neighbor] = parallel == neighbor_names_.end() ? std::string() : parallel->second;
  if (!get_host_name().empty()) uninformed_neighbors_.push_back(neighbor);
}

std::string NameService::get_neighbor_name(NeighborId neighbor) const {
  const auto entry = neighbor_names_.find(neighbor);
  return entry == neighbor_names_.end() ? std::string() : entry->second;
}

void NameService::poll() {
  for (const NeighborId neighbor : std::exchange(uninformed_neighbors_, {})) {
    if (neighbor_names_.contains(neighbor))
      relay_.send_message({links_.get_neighbor(neighbor).incarnation},
                          NeighborName{context_.self, get_host_name(), publisher_.get_id()});
  }
  publisher_.poll();
  searcher_.poll();
  resolver_.poll();
  conflict_detector_.poll();
}

}  // namespace vento
