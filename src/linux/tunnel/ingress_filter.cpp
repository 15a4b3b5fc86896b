#include "tunnel/ingress_filter.hpp"

#include <bit>

#include "tunnel/ingress_chains.hpp"

namespace vento {
namespace {

/// How nft(8) displays the keys of kLocatorSetName: as address families.
constexpr std::uint32_t kFamilyType = 2;
constexpr std::uint32_t kNeighborKeyType = kInterfaceNameType << 6 | kMacAddressType;

/// The element gets half of the remaining time, so that most changes of `deadline` need no write.
Duration get_element_lifetime(Instant now, Instant deadline) { return (std::max(deadline, now) - now) / 2; }

}  // namespace

std::set<IngressFilter::NeighborKey> list_neighbor_keys(const KernelNeighborCache& cache,
                                                        const std::map<InterfaceIndex, LinkEntry>& links) {
  std::set<IngressFilter::NeighborKey> keys;
  for (const auto& [index, mac_address] : cache.list_mac_addresses()) {
    if (const auto link = links.find(index); link != links.end())
      keys.insert({pad_name(link->second.name), mac_address});
  }
  return keys;
}

IngressFilter::IngressFilter(const IngressPolicy& policy, std::set<std::string> mesh_interfaces,
                             std::set<NeighborKey> neighbors, bool accepts_ipv4, Instant now,
                             Instant locator_deadline)
    : table_("vento", "cannot install the ingress filter (needs CONFIG_NFT_CT and _FIB_INET)"),
      interfaces_(std::move(mesh_interfaces)),
      neighbors_(std::move(neighbors)) {
  const bool is_present = table_.is_present();
  table_.begin_transaction();
  if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
  table_.queue_creation();
  table_.queue_set(kInterfaceSetName, kInterfaceNameType, sizeof(PaddedName), true);
  queue_interfaces(interfaces_);
  table_.queue_set(kNeighborSetName, kNeighborKeyType, sizeof(NeighborKey), false);
  for (const NeighborKey& key : neighbors_) table_.queue_element(NFT_MSG_NEWSETELEM, kNeighborSetName, key);
  put_attribute(table_.queue_set(kLocatorSetName, kFamilyType, 1, false), NFTA_SET_FLAGS,
                htonl(NFT_SET_TIMEOUT));
  queue_locator_element(now, get_element_lifetime(now, locator_deadline));
  queue_ingress_chains(table_, policy, accepts_ipv4);
  table_.commit_transaction();
  table_.record_content({kInterfaceSetName});
}

void IngressFilter::set_interfaces(std::set<std::string> mesh_interfaces) {
  if (interfaces_ == mesh_interfaces) return;
  const bool is_intact = !table_.has_changed();
  table_.begin_transaction();
  table_.queue_set_flush(kInterfaceSetName);
  queue_interfaces(mesh_interfaces);
  table_.commit_transaction();
  if (is_intact) table_.record_content({kInterfaceSetName});
  interfaces_ = std::move(mesh_interfaces);
}

void IngressFilter::set_neighbors(std::set<NeighborKey> neighbors) {
  if (neighbors_ == neighbors) return;
  table_.begin_transaction();
  for (const NeighborKey& key : neighbors) {
    if (!neighbors_.contains(key)) table_.queue_element(NFT_MSG_NEWSETELEM, kNeighborSetName, key);
  }
  for (const NeighborKey& key : neighbors_) {
    if (!neighbors.contains(key)) table_.queue_element(NFT_MSG_DELSETELEM, kNeighborSetName, key);
  }
  table_.commit_transaction();
  neighbors_ = std::move(neighbors);
}

bool IngressFilter::is_installed() {
  const std::uint32_t generation = table_.read_generation();
  if (generation == verified_generation_) return true;
  if (table_.has_changed()) return false;
  std::set<NeighborKey> installed;
  for (const Bytes& bytes : table_.read_elements(kNeighborSetName)) {
    std::array<std::uint8_t, sizeof(NeighborKey)> key{};
    std::copy_n(bytes.begin(), std::min(bytes.size(), key.size()), key.begin());
    installed.insert(std::bit_cast<NeighborKey>(key));
  }
  if (installed == neighbors_) verified_generation_ = generation;
  return installed == neighbors_;
}

void IngressFilter::queue_interfaces(const std::set<std::string>& names) {
  for (const std::string& name : names)
    table_.queue_element(NFT_MSG_NEWSETELEM, kInterfaceSetName, pad_name(name));
}

void IngressFilter::set_locator_deadline(Instant now, Instant deadline) {
  const Duration lifetime = get_element_lifetime(now, deadline);
  const Duration remaining_time = std::max(locator_expiry_, now) - now;
  if (remaining_time >= lifetime / 2 && remaining_time <= 2 * lifetime) return;
  table_.begin_transaction();
  queue_locator_element(now, lifetime);
  table_.commit_transaction();
}

void IngressFilter::queue_locator_element(Instant now, Duration lifetime) {
  locator_expiry_ = now + lifetime;
  table_.queue_set_flush(kLocatorSetName);
  if (lifetime >= 1ms)
    table_.queue_element(NFT_MSG_NEWSETELEM, kLocatorSetName, std::uint8_t{NFPROTO_IPV6}, lifetime);
}

}  // namespace vento
